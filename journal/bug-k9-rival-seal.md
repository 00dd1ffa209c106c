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

`machine/fork.rs` holds each seal against the node's own. Rounds and sizes settle some cases. For a shorter log, the node reads the root of its own log at that size, out of the budget for peers' reads, and checks that proof
against its own seal. For a longer one, each piece's proof shows the root of all before it (`merkle::prefix_root`), which must be the log's.

At a contradiction the node falls silent, journals both seals, takes a checkpoint so that `tidewatch audit` can read its log, and stops. Its message has both seals as JSON, and points to
[what to do](../docs/operating.md#if-the-log-forks). It stops in the same way at every later start on that folder.

## The test

`forks.rs` of the executions has each kind of rival, a restart and a slow disk, and four planted bugs named `fork-…` fail it. `a_node_that_meets_another_log_stops_and_keeps_its_own` does it with real processes and two old disks.

In the first reproduction, run again, the node kept its reading. Its seal was of the later round, so it was the other three that met a rival, and stopped. It then waited in `rejoining`, and did not itself say why.

## Attempts to break it

Only a seal that verifies can stop a node, and within the bound all seals are of one log. `no_seal_that_a_liar_can_show_stops_a_node` shows true seals out of order, and false ones, whose senders are banned.
A damaged disk cannot pass for a shorter rival, since the node's own proof is checked first. The swarm and the fuzzer of liars fail on any correct node that stops, and none did, in 8,000 and 360 seeds.

A second reader tried for a false stop, and got none. `no_order_of_seals_pieces_and_power_cuts_strands_a_fetch_or_shows_a_fork` races true seals in any order, wrong guesses, pieces and stops, and ran with 400 seeds.
The fuzzer of liars ran 595 seeds in which one node's power cuts also flipped bits in its log, and in most of them ruined both checkpoints, so that the log was salvaged. Five stalled, all among the 188 that did this beside f liars:
a salvaged node that has pruned its journal is lost, so they were beyond the bound. The test with real processes passed twelve times, six at once on four cores.

## What it cost

- A quiet valley has one more sync for each round with entries, which no receipt waits for.
- The journal has a new kind of record, which is written only at a fork.
- Once two such seals exist, whoever holds one can stop any node that has the other log. That includes a valley that was made again with its old name and keys.

## What is left

A receipt does not wait for the sync of its seal. A node that loses power in that moment has only its own vote for the head, which may be a wrong guess and so proves nothing, and it follows the rival.
`known_issue_a_node_that_lost_its_seal_in_a_power_cut_stops_at_a_rival` shows it.

Nothing that the node does after the power cut can cure this. Take two histories, in both of which it has synced its vote for a head. In the first that head is sealed, the node gives a receipt, and the power fails before the next sync.
In the second the head was a wrong guess, and the power fails at the same point. The disks are alike, and then the same seal of another head arrives. The first node must stop. The second is in a valley within its bound, and must go on.

So the only cure is to sync a seal before its entries are shown. That was built, and taken back. A node with a slow disk then shows its log late, though the quorum does not need it:

| Simulated, seed 1: p99 until a follower sees a reading | Now | With the cure |
|---|--:|--:|
| Two of seven nodes with syncs of 2 s, and 10% loss. The limit is 1 s | 189 ms | 9,882 ms |
| `slow-quorum`. The limit is 4.8 s | 4,553 ms | 5,326 ms |

That makes gates late within the fault bound, which is worse than a fork beyond it that one node fails to notice. Every node that kept the seal still stops, and the receipt proves the fork.
To wait for the sync only briefly would narrow the gap on quick disks, and leave it on slow ones. That was not tried.

A node whose log was salvaged without any seal appends nothing of a rival, but has no seal of its own to name, and stays in `catching_up`.
