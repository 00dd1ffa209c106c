# When the machines are full

## The problem

On 12 machines of 8 cores, 1,000 nodes need about 85% of the processors. One run of `valley.toml` there reached a p99 of
1.4 s. The next fell behind in its first seconds and never recovered, though its load was the same. A valley with two
stable states, one of them useless, is a fault of the design and not of the machines.

The simulator did not show it, even with processors 20 times as slow: its nodes do not share cores. So we reproduced it
on real machines, with a profiler and a count of datagrams by kind. Four machines with 440 nodes did it at a third of the price.

## What fed it

A healthy round is cheap, and everything that a slow round does is dear. So slowness made work, and work made slowness.

| In the collapse | Why |
|---|---|
| Pairings took about 45% of all processor time | A gatherer checked its sum again whenever a late vote came. Late votes widen the sample, until every node gathers, for each lane alone. |
| Without those, a node sent 1,200 to 1,800 datagrams a second, against 550. Up to 1,000 were sums and 640 votes. | Each was repeated every retry, and a grown sum four times as often, to twelve receivers. But the topic was stuck on a split or a slow node, which repeats do not cure. |
| Two correct authors were dismissed each second | Their vertices came after the timers. |

## What we tried

Machines differ from one start to the next, and some lose a third of their time to neighbours. So each comparison was
made on one set of machines, but only once: read these as signs, not as measurements.

| Change | Result | Kept |
|---|---|---|
| Gatherers send unchecked drafts until a sum fails | Pairings leave the top of the profile. Alone, it still collapsed in two runs of three. | yes |
| Repeats double their pause from the sixth on, and a grown sum waits a whole retry from the third | Sums fall to 20-250 a second in the collapse. With drafts, 1,000 nodes on the 12 machines kept up through the kill, at a p99 of 1.2 to 1.4 s. | yes |
| No cap on the measured round trip, and a pace of at least four of them | No better. Probes are light, so they came back in 50-180 ms while rounds took 2 s. | no |
| Timers grow with how late the node's own steps begin | Held 440 nodes for 10 to 20 s longer, then failed worse | no |
| That, and timers grow with each dismissal of a live author | On the same 12 machines as two rows up: fell behind at the kill, p99 13 s and rising | no |

The losers are in commit `4b75181`.

**Longer timers were our wrong guess,** and we were sure of it: correct authors were being dismissed, so surely the nodes
should wait longer. But machines are not equally full. Nodes on a quick one gave up on a slot after 0.7 s, and those on
a slow one after 5 s. Once a quarter of the valley is dead, the quorum needs both kinds, so every split slot cost the
longest timer in the valley. Timers are better wrong and alike than right and different. Removing the work was the cure.

## Why drafts are safe

A certificate is checked by whoever finishes it and by everyone who receives it, so a gatherer's check never protected
anything but time. One forged vote spoils a draft, and the collector cannot tell whose fault it is. It does not search. It
turns wary, and warns each gatherer that sends it a draft, and within a few rounds the valley works as it did before. A
liar can thus bring the pairings back whenever it likes. The gain is for a valley that is full, not for one that is full and attacked.

A warning carries the time that is left, not a fresh ten minutes. Otherwise nodes would pass it around for ever.

## Since then

The collapse ended once [timers only complained](complaints.md). Longer timers then helped after all, as they no longer made splits.

A valley that is short of processors now falls behind evenly, and goes on sealing. On 24 machines of 8 cores, 1,000 nodes saved 6,300 of a surge's 10,000 readings
a second, with no stall over 0.6 s. The machines were a tenth to a fifth idle and rounds came four times a second, so we guessed that the rule for a
vertex's size held them back. Commit `0aab16f` has the trial, one run each:

| Variant | Readings a second | Authors dismissed |
|---|--:|--:|
| Vertices twice as large, and a round counts as slow at 1 s, not 0.6 | 6,700 | 10 |
| That, and fewer rounds while they are slow | 6,100 | 12 |
| Larger and slower still, with half the spare shards | 6,300 | 19 |

**The guess was wrong.** The machines filled up and saved no more, so we kept none of it. A reading costs each node about 12 µs, and its datagrams cost
the machine about half as much again. For the surge that is about 180 cores before any round is paid for. On 42 machines it passes at 1.0 to 1.3 s.
