# K8. A clean stop left saved readings only in the journal, and an error advised throwing it away

Status: fixed.

## How it showed

A valley of `69403ed` saved five readings, and each node in turn was upgraded to `01c2cc0`, which cannot read that journal. Its error advised moving the data folder aside. After the second
node the valley had stalled, and after the third too many journals were lost. A stopped folder's log held two of the five readings, and with `01c2cc0` none. The rest were only in the journals that had been moved aside.
Datagrams had no version either, so nodes that could not understand each other had no way to say so.

## The cause

The log is durable only as of its last checkpoint, which comes every few seconds, or each minute in a quiet valley. A stop was treated as a crash. That is safe only while the next program reads the same journal.

## The fix

- **A clean stop takes a checkpoint** (`Engine::close`). The API has ended by then, so the log holds all that the node has called saved. If the checkpoint does not end in 30 s, the node exits with an error.
- **The error says to keep the folder** and to start the old program again. No other error advised moving or deleting one.
- **Datagrams have a version,** in the four bits of the sender's field that were always 0. So `01c2cc0` counts as version 0, and all changes of the wire since are version 1. Each version has its own link key, and version 0
  has the old one. A node can therefore authenticate a datagram of any version, takes nothing from it, and names its sender as older or newer.
- **[operating.md](../../docs/operating.md#upgrades-and-changes) gives the steps,** from `01c2cc0` and from before delta coding.

A stranger cannot make such a datagram, nor give a true one another version. It can replay one. That changes no state of the protocol, and a peer that is heard from is never named.

## The test

- `cli/upgrades.rs` has three. The first stops four real nodes and audits their folders. The second starts the four folders in `fixtures/valley-01c2cc0.tar.gz`, which the real `01c2cc0` wrote and stopped: their logs hold 10 readings, and their journals
  5 more, whose receipts must all hold. The third sends a datagram that `01c2cc0` made. The first and the third failed with the fix taken out. The second guards the format, and passes either way.
- `a_clean_stop_leaves_every_saved_reading_in_the_log` stops a puppet in the middle of an earlier checkpoint. It failed without the fix.
- `only_a_peer_can_say_that_it_runs_another_version` tries all 256 pairs of true and claimed versions, and `the_journal_of_another_version_is_to_be_kept` reads the advice.

## Attempts to break it

These were run by the fix's author, with the real old programs and four nodes.

| Run | Result |
|---|---|
| From `01c2cc0`, all nodes at once, while an old gauge sent 6,000 readings | A stopped folder held 672 entries of 729 saved. All were ready 2.3 s after the start, and all 6,000 receipts held. An old follower became fresh again |
| The same, one node every 7 s | The valley stood still while two nodes were old and two new. The new ones named the old. All 6,000 receipts held |
| Back to `01c2cc0` after a clean stop | All four served the 6,000 entries |
| The new program on a folder of `69403ed` | It refused with the new advice, and changed no byte. The old program then started again |
| The documented steps from `69403ed` | All five readings were kept, and a sixth was saved |

A second reader ran four real nodes, and found nothing:

- A node on an emptied folder was stopped 14 times, twice in the middle of its fetch with its journal still lost, and another 6 times under load. Each stop took under 0.1 s, and each sealed folder held all that its node had reported.
- With its syncs failing for want of room, a node's stop ended in the error, and it started again with a sound journal. With syncs of 10 s, the stop ended in its error after 39 s.
- A valley of `01c2cc0` was killed and started in the new program, then in the old, then in the new. It lost no journal and no entry.
- `a_clean_stop_neither_forgets_a_fork_nor_hides_it` orders a stop while the fork's record, or the halt's checkpoint, is on its way to the disk. It passed as written.

## What it cost

The wire changed, with no more bytes. An upgrade across it stops the valley until a quorum has been restarted. A stop takes one checkpoint longer.

## What is left

`01c2cc0` cannot be taught to name newer peers: it only says that it hears too few. A replay can make a peer that is down look as if it ran the old program.
A journal from before delta coding stays unreadable, so that upgrade needs `trust_lost_journal`.
