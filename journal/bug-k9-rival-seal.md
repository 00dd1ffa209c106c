# K9: a node dropped its saved reading for a rival log's, in silence

Status: partly fixed.

## How it showed

Two real nodes of four came back with old disks, which is one more than f. Two receipts for index 1 then verified, which no protocol can prevent. But the node that held the first reading took the other log without a word, and all four said `healthy`.

## The cause

There were three.

- Nothing synced a seal until the next vote, so the node had forgotten its own seal in the crash.
- A seal was taken if its round was newer, and ignored if not. It was never held against the node's own.
- A fetched piece was checked against the seal that it was fetched for, and not against the log that it was appended to. By reading, a longer rival would have been joined to the node's own beginning.

## The fix

A seal that adds entries is now synced: at once in a quiet valley, and within four paces in a busy one, where the next votes usually do it.

A submission is answered with a receipt only once the node would still have the entry after a power cut (`machine/kept.rs`, `Run::once_kept`). That takes the journal's sync, which a waiting receipt asks for at once.
For entries that were fetched it takes the checkpoint. If the disk is too late, the answer is `overloaded`, as for an old receipt. So a node at whose word a gauge deleted its reading has that reading and its seal.

`machine/fork.rs` holds each seal against the node's own. Rounds and sizes settle some cases. For a shorter log, the node reads the root of its own log at that size, out of the budget for peers' reads, and checks that proof
against its own seal. For a longer one, each piece's proof shows the root of all before it (`merkle::prefix_root`), which must be the log's.

At a contradiction the node falls silent, journals both seals, takes a checkpoint so that `tidewatch audit` can read its log, and stops. Its message has both seals as JSON, and points to
[what to do](../docs/operating.md#if-the-log-forks). It stops in the same way at every later start on that folder.

## The test

`forks.rs` of the executions has each kind of rival, a restart and a slow disk, and four planted bugs named `fork-…` fail it. `a_node_that_meets_another_log_stops_and_keeps_its_own` does it with real processes and two old disks.

`a_node_that_could_give_a_receipt_stops_at_a_rival_after_a_power_cut` and `fetched_entries_have_no_receipt_before_their_checkpoint` are there too, and the node's API has `an_entry_that_the_node_could_still_forget_has_no_receipt`.

In the first reproduction, run again, the node kept its reading. Its seal was of the later round, so it was the other three that met a rival, and stopped. It then waited in `rejoining`, and did not itself say why.

## Attempts to break it

Only a seal that verifies can stop a node, and within the bound all seals are of one log. `no_seal_that_a_liar_can_show_stops_a_node` shows true seals out of order, and false ones, whose senders are banned.
A damaged disk cannot pass for a shorter rival, since the node's own proof is checked first. The swarm and the fuzzer of liars fail on any correct node that stops, and none did, in 8,000 and 360 seeds.

A second reader tried for a false stop, and got none. `no_order_of_seals_pieces_and_power_cuts_strands_a_fetch_or_shows_a_fork` races true seals in any order, wrong guesses, pieces and stops, and ran with 400 seeds.
The fuzzer of liars ran 595 seeds in which one node's power cuts also flipped bits in its log, and in most of them ruined both checkpoints, so that the log was salvaged. Five stalled, all among the 188 that did this beside f liars:
a salvaged node that has pruned its journal is lost, so they were beyond the bound. The test with real processes passed twelve times, six at once on four cores.

Only its author has tried the holding of receipts. On four real nodes, `audit/run -power` with 600 sensors passed with it, and so did the outside check's plans `hung`, and `disks` with `-slow`.
With the authors' disks slow, the audit's p99 was 1,040 ms, and 46 ms before. With f syncs hung, that of `hung` was 543 ms, and 44 ms before. The later runs shared their cores with other tests, so not all of that is the fix's.
The three new tests fail with the waits taken out. One run of `lull` with `-slow`, four nodes and seed 1 broke `true-refusals`, and was not repeated. A node that had shown no new seal for 8 s, and lacked ten entries,
said `not_ready` for about 0.1 s and then showed them. The record shows that refusal to be true, and a held receipt is never answered with it.

## What it cost

- A quiet valley has one more sync for each round with entries, and so has a busy one at each node where a submission waits.
- A receipt for a new entry waits for that sync, and for one that is under way. So a slow disk now delays its node's receipts as well as its votes, and a node whose sync hangs gives none for new entries. Its gauges ask another node.
  The table has what that cost in a trial in the simulator, with seed 1. The simulator as it stands does not hold receipts, so its figures for slow disks are better than the truth by this much.

| p99 until the gauge has its receipt | Not held | Held |
|---|--:|--:|
| Seven nodes with sound disks, and 10% loss | 132 ms | 136 ms |
| Two of them with syncs of 2 s. Followers have 189 ms either way | 191 ms | 404 ms |
| `slow-disks` | 200 ms | 561 ms |
| `slow-quorum` with syncs of 0.25 s | 1,486 ms | 1,772 ms |
| The same with 0.4 s | 2,126 ms | 2,124 ms |
| `slow-quorum` | 4,564 ms | 4,496 ms |

- The journal has a new kind of record, which is written only at a fork.
- Once two such seals exist, whoever holds one can stop any node that has the other log. That includes a valley that was made again with its old name and keys.

## What is left

Readers are shown an entry before the sync of its seal, in pages, streams and the receipts that they ask for by index or by sensor. A node that loses power in that moment has only its own vote for the head, which may be a wrong guess and so proves nothing, and it follows the rival.
`known_issue_a_node_that_lost_its_seal_in_a_power_cut_stops_at_a_rival` shows it.

Nothing that the node does after the power cut can cure this. Take two histories, in both of which it has synced its vote for a head. In the first that head is sealed, the node shows the entry, and the power fails before the next sync.
In the second the head was a wrong guess, and the power fails at the same point. The disks are alike, and then the same seal of another head arrives. The first node must stop. The second is in a valley within its bound, and must go on.

So the only cure is to sync a seal before its entries are shown. That was built, and taken back. A node with a slow disk then shows its log late, though the quorum does not need it:

| Simulated, seed 1: p99 until a follower sees a reading | Now | With the cure |
|---|--:|--:|
| Two of seven nodes with syncs of 2 s, and 10% loss. The limit is 1 s | 189 ms | 9,882 ms |
| `slow-quorum`. The limit is 4.8 s | 4,553 ms | 5,326 ms |

A second reader judged that choice again. A fix is kept if it only costs speed, and undone if it causes a worse bug that cannot be mended. This one does more than cost speed: a gate hears of a flood seconds late
in a valley within its fault bound, which fails `a_slow_disk_that_the_quorum_can_spare_delays_no_reader` and `slow-quorum`. The bug that it would cure needs more than f faults and a power cut within one sync, and the cure would not prevent the fork.
So it stays out. Its cost can be avoided for gauges, since they turn to another node by themselves, and that half is now in, with its cost recorded above.

What remains loses no reading at that node's word. Every node that kept the seal still stops, and so does the one that gave the gauge its receipt.

A node whose log was salvaged without any seal appends nothing of a rival, but has no seal of its own to name, and stays in `catching_up`.
