# Hedged requests

## The problem

A gauge whose own node lies lost 0.75 s at p99, whatever the ordering, and single readings waited 12 s. The client had 1,315 lines for
judging nodes: cures, trials, excuses, witnesses and two kinds of doubt, each added for one trace. No other client could have copied them.
They are replaced by [one paragraph](../../docs/retries.md) and 757 lines. We had aimed at 657. The judgement is 150 of them. The rest
repeats what was lost, keeps the window over a backlog, and checks answers. The rules as they stand are [the last that we tried](#votes).

Figures are simulated unless marked. `lying-homes.toml` is cut to 61 nodes and 600 gauges, with five lanes and a pace of 200 ms as in a
valley of 1,000. The first two tables were taken before authors were elected by ticket.

## Why the plain rule is not enough

The plain rule is to ask others once the wait is longer than usual, and to stay with whoever answers first. It fails in two ways.

**A censor answers first.** It drops the reading, sees the copy come into the log, and is nearest with a true receipt. So it keeps its gauge,
which pays a timeout for every reading. Something must still tell whether the copy did the work. The nodes that get a copy say how long a round takes,
and no copy is saved sooner than that, so one comparison does it.

**The first reading decides the p99.** In a minute a gauge signs 30 readings. If a third of the gauges lose a whole timeout once, that is already 1.1%
of all readings. So a node that has not yet proved itself is hedged *before* its receipt is due, after 0.3 s. This also makes mistakes cheap: a liar that
is not found out costs 0.3 s a reading, and a correct node that is doubted costs two requests.

## What we tried

Each row builds on the last. The p99 is in ms, for seeds 1 and 2.

| Policy | p99 | Longest | Requests a reading | What the trace showed |
|---|--:|--:|--:|---|
| The old one | 1,317, 1,129 | 5,020 | 1.5 | |
| The old one, with every gauge wired to a correct node | 681, 717 | 1,501 | 1.0 | |
| One early copy, and trust after one timely receipt | 1,322, 1,250 | 5,974 | 1.9 | Liars won trust with entries that another node already had, or by a fellow's false lag |
| Trust after two | 1,322, 1,181 | 4,554 | 2.0 | The one copy went to a liar a third of the time, and that alone was 1% of the readings |
| Two early copies | 1,077, 843 | 2,233 | 2.3 | Gauges hopped between correct nodes, since who answers first is chance, and one lag of zero could convict |
| Trust and blame need both lags to agree; being second is no reason to move | 1,293, 835 | 3,433 | 2.1 | A timeout of four lags grew in fair weather, until a node that held readings for 1 s was never late |
| **The timeout grows only toward waits that were seen** | 1,066, 877 | 3,259 | 2.0 | |

Three more things failed.

- **Early copies on thin links.** In `hamlet` a quarter of the readings were hedged early, most of them just as a node had died, and three seeds of eight
  missed 3 s. So we sent no early copies once the timeout had nearly doubled, a rule that we [later removed](#what-1000-real-nodes-showed). Over 24 seeds the median p99 is 2,323 ms against the old policy's 2,322, and two seeds miss with either.
- **A timeout that grows by a quarter at a time** took a seventh of `hamlet`'s readings to learn the link. It grows by a half.
- **Keeping a trusted node while the log is slow, though another answered first.** A node that had been cut off kept its gauges, and the timeout grew
  besides. The test of laggards caught it, with a wait of 1.8 s against its limit of 1.5. It is 0.94 s now.

The node needed one change. Its lag used to fade to nothing between quick rounds, which would have made correct nodes look late. It now stays at the last round's time.

## What it measures

Seeds 1 to 3, in ms.

| | Old | New |
|---|--:|--:|
| `lying-homes`: p99 | 1,317, 1,129, 1,159 | 1,066, 877, 1,023 |
| above that of the gauges at correct nodes in the same run | 545, 439, 182 | 149, 176, 94 |
| above a run with every gauge at a correct node, under the old policy | 636, 412, 122 | **385**, 160, −14 |
| the longest wait | 2,451, 5,020, 2,974 | 3,259, 1,857, 2,228 |
| `valley` at 60 nodes: p99 | 424, 432, 414 | 436, 439, 427 |
| requests a reading | 1.33, 1.33, 1.23 | 1.28, 1.28, 1.19 |
| `survivors` at 61 nodes: p99 | 591, 593, 593 | 566, 607, 592 |

`valley` lost 10 ms, which we put down to asking later for a receipt that may have been lost. That request now goes sooner.

With that, and with authors elected by ticket:

| | p99 | Added by lying homes | Longest | Requests a reading |
|---|--:|--:|--:|--:|
| `lying-homes` at 61 nodes, two seeds | 622, 633 | 158, 172 | 1,616, 2,158 | 1.7, 1.8 |
| On 10 real nodes with 200 gauges, three seeds | 829, 847, 897 | 112, 92, 139 | 2,082, 1,858, 1,883 | 1.7, 1.6, 1.7 |
| `valley` at 60 nodes, two seeds | 422, 434 | | 722, 751 | 1.37, 1.38 |

Three real runs of 16 nodes at once, just before that election, filled their four cores, and two of them missed: p99s of 6.5 and 4.2 s, and longest waits of 11.6 and 7.1 s.

## What 1,000 real nodes showed

With every lying author gone and a median of 0.6 to 0.8 s, the p99 stayed at 1.9 s under `lurk`. In `ambush` it stayed at 3 to 4 s for
15 s after a slow spell, and one reading waited 14.5 s.

**Our first guess was wrong, at least in the simulator.** We thought that liars, being first with receipts, lured gauges from correct nodes. But 24 to 35%
of the readings went first to a liar, which is no more than their share of the nodes. The slow readings had other things in common:

- The timeout had grown to 1.8 s, in a slow spell or from waits that the liar itself caused, and took two minutes to shrink.
- With so long a timeout, even an unproven node got all of it, and then only one other node was asked. A third of the time that was a liar: 1.8 + 1.8 s.
- Early copies went to new nodes each time, so a gauge ran the risk of two liars, one in nine, with every reading.

Now the timeout grows only if a hedge proves needless, as in TCP's Eifel algorithm, and one quick receipt or low lag cuts it back. An unproven node is
always hedged early, and the copies go to the nodes that had the last ones.

The table is simulated, with 46 nodes, 600 gauges, five lanes and a pace of 200 ms. The stall is `ambush` with half the nodes paused for 3 s,
measured from 3 s after it ends. Times are in ms, for seeds 1 to 3.

| | Before | After |
|---|--:|--:|
| `lurking-authors`: p99 | 1,009, 1,709, 1,683 | 1,075, 1,574, 1,440 |
| requests a reading | 3.2, 3.1, 4.0 | **4.2, 3.8, 4.7** |
| `lying-homes`: p99 | 952, 2,302, 618 | 925, 1,350, 644 |
| added by lying homes | 283, 1,105, 99 | 244, 198, 110 |
| the longest wait | 2,098, 5,828, 1,998 | 2,374, 4,279, 1,449 |
| After a stall: p99 | 2,198, 3,321, 1,693 | 1,134, 1,880, 1,356 |
| the longest wait | 6,013, 8,969, 7,885 | **5,460, 5,533, 5,534** |
| `valley` at 60 nodes: requests a reading, two seeds | 1.23, 1.23 | 1.24, 1.24 |
| `hamlet`, 24 seeds: the median p99 | 2,740 | 2,770 |
| seeds over 3 s, and over 8 s | 6, 2 | **9, 3** |

`hamlet` collapses in about one seed of ten with either policy, and we have not traced why. So few seeds cannot tell the two apart, but the new one may be worse there.

We also tried these.

| Option | Result |
|---|---|
| A timeout that grows with any wait that a lag excuses | A node that holds readings for 1 s was soon never late. The p99 under `lurk` was 1,633 for seed 2 |
| Two early copies in `hamlet` too | 2.8 requests a reading against 2.1. With one liar at most, one copy is enough |
| Asking the same lone node each time | A liar that calls the log stalled excused a censor for good. Its gauge fell behind, to 7.6 s |
| No early copies once the timeout has nearly doubled, as before | Lying homes added 337 ms for seed 2, not 198. Six seeds of `hamlet` missed |
| Hedging a reading at once if it grew late behind another | The longest wait after a stall was still 9 s |

## Votes

The rules above had four findings, each with its own bounds on the lowest and the highest lag, and a wait that doubled with each hedge. Nobody could have copied them,
and the doubling was what kept the longest wait over 5 s. Now each helper casts one vote, and the timeout simply follows the helpers' lag.
`stalled-homes.toml` is new, and failed with the old rules.

The valleys are as in the last table, and `valley` has 60 nodes. `worst` is 61 nodes and 1,600 gauges for 30 s, of which 20 nodes turn `worst` after 4 s.
Times are in ms, for seeds 1, 2 and so on.

| | Before | After |
|---|--:|--:|
| `stalled-homes`: the longest wait | **5,585**, 3,924, 2,690, **9,304**, 3,799, 4,609 | 2,270, 3,430, 2,547, 2,905, 3,261, 3,076 |
| added by lying homes, which had earned trust | 402, 910, 77, 691, 442, 746 | 255, 907, 20, 662, 810, 500 |
| `lying-homes`: added by lying homes | 87, 279, 164, 201, 158, 204 | 141, 256, 159, 224, 120, 232 |
| p99 | 677, 1,557, 586, 700, 598, 594 | 806, 1,312, 562, 886, 751, 609 |
| the longest wait | 2,108, 4,438, 2,183, 3,752, 2,115, 1,850 | 4,051, 3,050, 2,212, 2,372, 2,454, 2,148 |
| `worst`: p99 | 2,591, 2,589, 2,367, 2,226 | 2,393, 2,335, 2,077, 1,949 |
| added by lying homes | 916, 1,046, 937, 857 | 851, 436, 644, 652 |
| the longest wait | 12,679, 6,431, 10,053, 5,939 | **7,504, 7,501**, 4,921, **6,547** |
| requests a reading | 3.8, 3.5, 3.7, 3.2 | 3.0, 2.6, 2.9, 2.6 |
| `valley`: requests a reading | 1.37, 1.37, 1.25 | 1.38, 1.38, 1.25 |
| p99 | 424, 422, 442 | 430, 437, 449 |
| `hamlet`, 36 seeds: the median p99; seeds over 3 s | 2,716; 9 | 2,626; 9 |
| requests a reading | 2.5 | **2.8** |

That table is from before one last rule, the first of the options below, and before changes to the protocol. With both, the gain under `worst` is gone but for the longest wait.

| | Before | After |
|---|--:|--:|
| `stalled-homes`: the longest wait | 4,309, 4,005, 2,343, **9,158**, 4,483, 4,699 | 1,603, 2,104, 2,631, 3,059, 1,870, 2,649 |
| `lying-homes`: added by lying homes | 80, 107, 118, 145, 114, 202 | 104, 104, 87, 174, 103, 223 |
| the longest wait | 2,169, 3,793, 1,662, 2,158, 3,140, 2,339 | 3,648, 2,452, 2,177, 2,180, 2,822, 2,144 |
| `worst`: p99 | 1,674, 1,850, 2,391, 2,311 | 1,971, 1,847, 2,268, 2,306 |
| added by lying homes | 852, 1,031, 977, 1,031 | **1,080, 1,068, 898, 847** |
| the longest wait | 14,245, 7,626, 7,293, 9,198 | **6,039, 7,620, 6,648, 5,959** |
| `valley`: requests a reading | 1.37, 1.38, 1.25 | 1.38, 1.38, 1.26 |
| p99 | 431, 427, 442 | 426, 437, 442 |
| `hamlet`, 36 seeds: the median p99; seeds over 3 s; requests a reading | 2,407; 8; 2.3 | 2,362; 2; 2.5 |

On 13 real nodes with 300 gauges, seeds 1 to 3 of both scenarios passed. In `lying-homes`, lying homes added 137, 186 and 165 ms, and the longest waits were 2.1, 2.0 and 1.5 s.
In `stalled-homes` those were 3.1, 2.5 and 1.9 s. Neither has been run with these rules on 1,000 nodes.

Traces of the slowest readings gave four of the rules.

- **Who is first with the receipt is the wrong node to move to.** Under `worst` it was often a liar that had been asked a moment before, so gauges went from liar to liar.
  A gauge now moves to the helper whose lag best foretold the receipt. A liar can still win by telling the truth, but only as often as a correct node.
- **A reading that grew late behind another** got a whole new timeout, and the one behind it another.
- **A helper that gave a short lag keeps its vote** through later hedges. Otherwise the last word went to a liar who called the log stalled.
- **A censor at home won its gauge back** after 16 s whenever a helper had happened to be first with the receipt.

| Option | Result |
|---|---|
| A vote against that counts as much as one in favour | One correct helper and one liar cancel out, and over a tenth of the censors kept their gauges |
| Letting votes excuse a trusted node though a helper brought the receipt first | A node that was cut off kept its gauges, and the test of laggards failed again: 2.6 s against its limit of 1.5. It is 1.3 s now |
| A fixed head start | 2.9 requests a reading against 2.4 in the scripted test of a slow log, and 4 to 8 in `hamlet` |
| A vote against for any wait that is not in favour, unless the node is trusted | No better under `worst`, and 2.6 requests against 2.4 |
| Walking the nodes in a random stride, to save firmware a table | Liars at every other place were met in step. Drawing each node afresh needs no table either |
| Asking helpers again for a receipt that may have been lost | 2.6 requests against 2.4, for 0.2 s at p99.9. The next hedge fetches it |

## What is left

- **5 s is likely, and not certain.** A gauge cannot tell liars who call the log stalled from a real stall, and the test of stalls allows it three copies in 5 s.
  So a node that has earned trust and then drops a reading wins if the next three nodes lie too: one time in 27 if all liars call the log stalled, and about one in 100 with the
  drills' liars, of whom half do. When 1,300 gauges are betrayed at once, a few will wait longer. Ruling that out takes about nine copies in 4 s, in real stalls too.
- A node that has earned trust costs a whole timeout once, which is why lying homes add more than 0.3 s to a short run in which they all turn at once.
  While the log takes a second, the head start is 0.7 s and not 0.3.
- Every gauge sends its first two readings three times. In a valley whose gauges all start at once, on full machines, that is load at a bad moment.
- No act of the drills refuses readings. Only the client's scripted tests cover a node that does.

## The rules in full

[The manual](../../docs/retries.md#what-a-gauge-does) gives what a new client needs. Both of our clients go by these exact rules.

- **When a receipt is late.** The timeout lies between 0.4 s plus two of the roster's paces and 1.8 s. After a copy it is 2.5 times the lowest lag. Otherwise each receipt takes 1/64 off it, and cuts it to three times the wait.
  Until you trust your node, give it only a *head start* of 3/8 of the timeout.
- **How many helpers.** Ask one if you trust your node, and else two. After 0.8 s ask two more, and again after each 0.4 s or quarter of the reading's age, whichever is longer.
  With f = 1, ask one at a time. While the reading is under 2 s old, stop once more than f nodes have it.
- **The budget.** You have 2f + 1 copies, and 7 at most. A copy counts unless its helper takes it and names no share. A reading's first two may overdraw the budget by two.
  Beyond that, wait 24 s divided by the budget for each. After such a wait, earlier readings' copies no longer count.
- **Refilling it.** The budget is whole again if the receipt came within the least timeout, or a helper votes against your node. Otherwise copies come back at that same slow rate, while none is sent. So only a slow log uses it up.
- **Votes on your node.** A helper's is +1 if the wait was under the head start plus its lag, of which 1.8 s count at most, and −2 if it was over twice its lag. The lag of a helper that holds the copy is void after half its own length. A timely receipt that needed no helper is +2.
  If a helper is first with the receipt, votes in favour are void and −1 is added, unless they favour a node that you do not trust yet.
- **Trust.** At +3 you trust the node, until the votes go against it and the count starts again from them. At −3, or if it falls silent, move to the helper whose lag best foretold the receipt.
