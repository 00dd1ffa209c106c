# K9: a node dropped its saved reading for a rival log's, in silence

Status: fixed as far as anyone remembers the first log. The rest is in the fault model.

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
[what to do](../../docs/operating.md#if-the-log-forks). It stops in the same way at every later start on that folder.

## The test

`forks.rs` of the executions has each kind of rival, a restart and a slow disk, and four planted bugs named `fork-…` fail it. `a_node_that_meets_another_log_stops_and_keeps_its_own` does it with real processes and two old disks.

In the first reproduction, run again, the node kept its reading. Its seal was of the later round, so it was the other three that met a rival, and stopped. It then waited in `rejoining`, and did not itself say why.

## Attempts to break it

Only a seal that verifies can stop a node, and within the bound all seals are of one log. `no_seal_that_a_liar_can_show_stops_a_node` shows true seals out of order, and false ones, whose senders are banned.
A damaged disk cannot pass for a shorter rival, since the node's own proof is checked first. The swarm and the fuzzer of liars fail on any correct node that stops, and none did, in 8,000 and 360 seeds.

A second reader (a model) tried for a false stop, and got none. `no_order_of_seals_pieces_and_power_cuts_strands_a_fetch_or_shows_a_fork` races true seals in any order, wrong guesses, pieces and stops, and ran with 400 seeds.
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

Half of that cure was built next, as `c424bb5`, and taken back too. Readers did not wait, but a submission got its receipt only after the sync of its seal, or the checkpoint of a fetch, and otherwise `overloaded`.
The hope was that every gauge leaves a slow node in time. A third reader tried that on four real nodes with no loss, where the syncs of the gauges' own node were slow. Each kind of client sent one reading after another for 20 s.

| The longest wait for a receipt, in seconds | Syncs of 0.8 s | 2 s | 10 s | Any of them, with receipts not held |
|---|--:|--:|--:|--:|
| `tidewatch gauge` | 0.19 | 0.17 | 0.17 | 0.06 |
| `tidewatch submit` | 0.24 | 0.27 | 0.22 | 0.14 |
| The firmware, with four addresses | 0.62 | 0.62 | 0.61 | 0.07 |
| Python, with one client for all readings | 1.32 | **4.12** | **4.12** | 0.06 |
| Python, with a new client for each | 1.32 | **4.11** | **4.13** | 0.07 |
| The firmware, with that node's address alone | 1.32 | **4.03** | **20.99** | 0.06 |
| Plain HTTP to that node, with retries | 1.31 | **4.02** | **20.02** | 0.06 |

In the last three rows, every reading took over 3 s once the syncs took 2 s. Python with one client was late once in 49 readings, and then kept to another node.
So one slow disk broke the limit of 3 s within the fault bound, and P36, by which a slow disk delays that node's votes and nothing else. Quicker clients would not mend that, since a client that reaches one node has no other to ask.
`a_node_whose_syncs_hang_still_gives_receipts_for_new_readings` now guards it with real processes. Held receipts were not tried with fetches on thin links, a full disk or a restart, since this was reason enough.
The simulator never held receipts, so it matches the node again, and its figures for slow disks stand.

To wait for the sync only briefly would narrow the gap on quick disks, and leave it on slow ones. That was not tried.

A node whose log was salvaged without any seal appends nothing of a rival, but has no seal of its own to name, and stays in `catching_up`.

## Asking whoever has the receipt

The node cannot tell the two histories apart, but the holder of the receipt can. `tidewatch audit --receipt FILE` takes a kept receipt's seal as one more claim on the log,
and fails if a copy contradicts it or none reaches it. That also shows a reading that was lost on [the way out of lost journals](bug-s6-way-out-of-lost-journals.md).
`a_kept_receipt_shows_a_fork_or_a_loss_that_no_node_remembers` tests both. Nothing runs it unasked.

The brief wait was reasoned about again, and not built. In a busy valley a seal's sync rides on the next votes, so to wait for it adds a sync to every reading's wait.
That would buy only that a quick disk notices a fork which takes more than f faults. So what is left is now part of [the fault model](../../docs/storage.md#the-fault-model).

## The readers

All of the above asked what a *node* can know. But a gate acts on its follower, and nobody had asked what that does. So all four real nodes were put back from backups, under a gauge and a follower that had both seen two later readings.

| | What it did |
|---|---|
| The nodes | Nothing, as none remembered the first log |
| The gauge | It waited for good, saying that its receipt was overdue. The log lacked the numbers before its next |
| The follower | **It went on in the other log from its old index,** having skipped that log's entries before there. Each page was checked against its own seal alone |

The rule is now that a reader holds one sealed head, and the log must pass through it. A page's proof gives the tree before it, so the root at any size within the page needs no further request.
Once the log has passed the head, the page's own is held, and so each seal is tied to all before it. The bookmark keeps the head, which is 49 bytes.

A follower that meets a fork stays stale, with that reason, where a node exits. Its gates then show the reason, and systemd does not restart it in a loop.
`readers_that_meet_another_log_say_so_and_pass_none_of_it_on` has a running follower, a restarted one and `tail`, and two planted bugs fail it.

A follower then noticed only once the other log had reached the size of its head, and the Python package never did. That [gave a wrong answer](../decisions/fresh-on-a-lost-log.md), and is mended.
