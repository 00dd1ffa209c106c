# Resuming after an outage

**Partly replaced by [one-restore](one-restore.md) and [who-may-vote-at-a-start](who-may-vote-at-a-start.md).**

## The problem

[The audit](../reports/independent-check.md) left two thin margins, and no cause for either.

- **A stale quorum.** After a blackout at 20% loss, five nodes of seven started, two of them 21 s behind. A new reading was saved after 4.96 s, of 5 allowed.
- **A relief.** Two paused nodes woke just as two authors were cut off. The stage's p99 was 2.7 s, of 3 allowed.

We suspected the fence, the timers' first guess, and dismissals. Both cases fit a scenario file, and the simulator did worse on the first than the
real run had: 6.6 s at the median of 40 seeds. One trace was enough. The three nodes that were level lifted their fences at 2.1 s, and then
waited until 4.9 s for the other two to fetch 2 MB each.

**Both margins were the slow start of history.** It lets a node serve 310 kB/s at first, so that [a return does not drown the live votes](thin-links.md).
In a stall it rose to twice that, and then by 7% a step. But a stall has no live traffic to protect, and here the quorum was waiting for those very bytes.

## The choice

While no seals come, the rate leaps fourfold at each step, up to the whole budget. As in TCP, it remembers the rate that last filled the link, and
leaps only to half of that. So a liar that floods a thin link in a stall gets one overshoot, and not one after another. Above 128 nodes it
leaps no further than before, since [their stalls may come from too much work](collapse-on-full-machines.md).

| Until a new reading is saved | Before | After (`c1818ca`) |
|---|--:|--:|
| Stale quorum, 40 simulated seeds: median, worst | 6.6, 9.2 s | 2.9, 3.3 s |
| Relief, 16 simulated seeds: median, worst | 2.0, 2.6 s | 1.0, 1.3 s |
| `stale-quorum.toml` on real processes, one run | 8 to 9 s | 2 to 3 s |
| The audit on one machine, one run: the worst stage's p99 | 2.7 s | 1.3 s |

The two real runs after the change also had [the later changes for long backlogs](backlogs.md#a-second-look). On eight machines, the audit's stale quorum then [took 3.5 s](../reports/independent-check.md#the-way-out-and-the-state-told).

## What lost

The asker's side looked guilty too. A refusal is silent, so it takes a busy peer for a dead one, drops it, and throws away half-fetched pieces.
These trials are at `e5f9e74`. The figures are the median time of the stale quorum, over 16 or 24 seeds.

| Tried | With, without |
|---|---|
| Ask only peers that were heard lately | 4.1 s, 2.9 s |
| A piece pays for its repeats in advance, so that they are never refused | 3.2 s, 3.0 s |
| Keep a peer that has served another piece meanwhile, and time a piece from its first fragment | 2.97 s, 3.03 s |
| During the fence, dismiss authors that have not been heard since the start | 2.97 s, 2.99 s |

## What is left

Of the 2.9 s, 2.2 are the asking and the fence, which guards against an unseen rollback and stays. Most of the rest goes to the rounds that the blackout left
half voted. Catching up now just fits behind the fence, so a quorum that needs a node much further behind still waits for all of its fetch.

## Too many lost journals

An audit run had once lost four journals of seven, and nobody had watched [the way out](../../docs/operating.md#lost-journals) bring its last readings back.
We tried the worst case, on real processes with the audit's clients at 2,000 readings a second. Two nodes are down. A third goes deaf, and then all
die. The other four lose their disks, so the newest readings are on one disk alone.

No reading was lost. But in two runs of the first six, that disk lacked the last seal, and the audit's `catches-up` **failed**. A node with a sound but old
journal had counted the four emptied nodes toward its quorum of answers, and served a log without the newest receipts. Four lost journals are beyond
the fault model, but such nodes say that they have forgotten, and only a lost node had been listening. Now every starting node counts sound answers only (`286e1c4`).
That also makes a trusted node wait for each remaining disk, which had been left to the operator.

Eight more runs passed every check. In four of them the last seal was on no disk, and its readings came back at the indices in their receipts.
`four_lost_journals_of_seven_cost_no_reading_that_one_disk_still_holds` follows the procedure step by step.
