# Where the slowest readings wait

**Partly replaced by [hedged-requests](hedged-requests.md).**

With liars, a few readings took over 10 s though the log never stalled for 2. And 200 real nodes on one full machine had a p99 of 5.3 s at a median of 0.5.
We suspected the hot sensors, whose readings wait for each other. All figures here are simulated, with shifts cut to 15 s so that short runs meet many authors.

## The trace

We timed each reading in four parts, in two runs of `bare-quorum.toml` with 168 nodes on 12 slow machines. This is the longest part of each:

| Longest part | Slowest 1% | Slowest 0.1% |
|---|--:|--:|
| Until a correct node has it, or a vertex does | 625 | 123 |
| From there into a vertex that is kept | 126 | 0 |
| From that vertex to its seal | 488 | 0 |
| The receipt's way back | 3 | 1 |

**The guess was wrong:** hot sensors had 5% of the slowest readings, as they have of all. The long waits were those of a sensor at a lying node, while rounds took about a second.

- The liar was **trusted**, since it was first with each receipt, whoever had earned it. A trusted node is spared copies: each 1.8 s, one more node got one entry.
- Any lag above the usual excused it, even of 0.8 s for a wait of 9. And the liars that were asked first outvoted the correct node that ended the wait.
- Each receipt began the timer afresh for the next entry, which had been waiting as long. So a sensor fell behind by a search for each reading.

In the second part, a reading sat in the lane of a failing author until the slot was given up. By then three more rounds had begun, and it missed the seal that ended the stall.

## What we changed

- Trust is earned by an entry that no other node had in time to help, or by a wait that every witness explains. It is kept only while the *newest* witnesses explain the *whole* wait.
- A helper counts as the cure if the receipt came when its own word said that it would.
- What an untrusted node sat on during one search gets 825 ms more, not 1.8 s.
- A node leaves a lane whose vertex is a round behind most of the others, unless those are crowded.
- The trace also showed a sensor that stayed with a *dead* node, because only its barred home had answered. It now goes home.

| 168 nodes, 30 s: p99, p99.9 and longest, in s | Before | After |
|---|--:|--:|
| Seed 2 | 3.5, 5.5, 11.0 | 2.4, 3.5, 7.0 |
| Seed 3 | 2.0, 3.8, 7.8 | 2.2, 2.9, 6.3 |
| Seed 4 | 3.9, 6.4, 11.7 | 3.7, 4.5, 6.5 |
| Seed 9 | 2.7, 5.5, 10.5 | 2.4, 3.4, 5.6 |

Any change reshuffles the stalls, and they decide most of the p99. So we chose by the parts, in valleys of 40 nodes with five lanes, a pace of 200 ms and 480 sensors:

| Before → after | Seeds | Over 1.5 s to a correct node | Over 1 s from there to a kept vertex | Requests a reading | Offers a reading |
|---|--:|--:|--:|--:|--:|
| Liars of every kind, links of 40 to 120 ms | 11 | 0.87 → 0.49% | 2.54 → 2.01% | 2.59 → 2.50 | 1.09 → 1.09 |
| All `late` | 11 | 0.14 → 0.11% | 0.26 → 0.05% | 2.07 → 1.94 | 0.96 → 1.04 |
| `late`, `censor` and `withhold` | 11 | 0.12 → 0.05% | 0.14 → 0.01% | 1.72 → 1.61 | 1.02 → 1.04 |
| No liars, links of 150 to 400 ms | 4 | 0.42 → 0.45% | 11.5 → 10.6% | 3.31 → 3.50 | 1.18 → 1.24 |
| No liars, a surge of 40 times on 10 Mbit/s | 4 | 0.72 → 0.58% | 78 → 77% | 0.83 → 0.86 | 4.05 → 4.00 |

`valley.toml` at 100 nodes had a p99 of 392 and 579 ms in two seeds, and now 401 and 528, for the same bytes.

## What failed

Whatever is harder on liars is harder on correct nodes in a slow log. We saw that only once we added the last two rows, and our best policy until then lost there.

| Tried | Result |
|---|---|
| The short timer for the second step and for every untrusted node, which earns trust only if its helpers had the entry for less than a round | Shorter tails with liars. Without, on slow links, 5.95 requests a reading in place of 3.31. |
| A helper costs the node its trust as soon as it is asked | On slow links most had not even answered yet. It must have taken the entry. |
| The shorter wait after a search, for trusted nodes too | 15% more requests on slow links. |
| Two more nodes, not one, at the second step | Broke the test's limit on requests in a stall. |
| Trust without a receipt from the node itself | Swarm seed 7104486 and three more in 10,000: a node that had fallen behind kept its sensor, at two receipts a second. |
| Leave a lane as soon as *one* other has a vertex | No gain, and more readings carried twice. |

Commit `c69ea38` has the traces, and the commits before it the switches.

## What is left

With only `late` liars the p99 did not move. It is about 0.3 s above what the log's own rounds allow, and a sensor cannot tell a hold of 1 s from rounds that vary by as much.

A trusted node that begins to drop readings still costs one timer for each lying witness in a row, so a wait of 6 or 7 s remains among 60,000 readings.
