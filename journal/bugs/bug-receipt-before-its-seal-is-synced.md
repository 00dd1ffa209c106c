# A node could forget the seal of a receipt that it had given

## How it showed

An expected failure showed it, and a review of the documents' caveats judged that it could be mended. A node gave a receipt, lost power, and then followed a rival log in silence. The rival takes more faults than the valley bears.

## The cause

A seal reached the disk with the next votes, up to four paces after the receipt. [The cure](bug-k9-rival-seal.md#what-is-left) had been built and taken back, since a node with a slow disk then kept its gauges waiting for up to 21 s.

## The fix

A gauge's receipt, over HTTP or CoAP, waits until its seal is *kept* (`machine/kept.rs`). Either of two things shows that:

- The node's own journal has synced it, which a waiting receipt asks for at once. Entries that were fetched need a checkpoint.
- A vertex is certified that builds on that seal or a later one. A node echoes a vertex only if it holds such a seal, which then precedes the echo in its journal. So a quorum has synced it.

The second is new, and is what the first try lacked. It takes three rounds, so a node whose receipt has waited for a pace calls those in a resting valley. If the request's wait ends first, the answer is `waiting`.

To wait briefly and then give the receipt anyway was weighed. It would have left the bug on just the disks that are likeliest to lose a write.

## The tests

`an_entry_has_no_receipt_until_its_seal_is_synced` covers the API. `a_node_that_could_give_a_receipt_stops_at_a_rival_after_a_power_cut` replaces the expected failure, and cuts the power at each sync.
`a_node_whose_syncs_hang_gives_a_receipt_once_a_quorum_has_synced_the_seal` covers the second way. `a_node_whose_syncs_hang_still_gives_receipts_for_new_readings`, which guarded against the first try, passes unchanged.

## What it costs

A receipt waits for one more batch of the journal, which is two syncs, or for three rounds if that is sooner. A busy node writes up to one more batch a round. The simulator's receipts do not wait, so its figures leave that out.

## What is left

Readers are still shown a seal before it is synced, since gates must not wait for a disk. A follower keeps the head that it has seen, and notices a fork itself.
