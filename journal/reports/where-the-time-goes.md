# Where the time goes among 1,000 nodes

## The questions

One machine of 32 cores holds about 300 nodes, and with 1,000 it is itself the limit. So these need 40 machines of eight cores, or 24 for a fifth of a core a node.

1. Where does a reading's time go at full size, in a calm valley, on rough links between sites, under lying authors and in a flood on cheap processors?
2. Do the drill's backhauls add anything of their own at that size?
3. Does each cure that works on 100 to 300 nodes still work on 1,000, with the old and the new program in turn on the same machines?

## The first table

These are single runs of `d3f29e16`, whose protocol is that of `48088cfe` but for [the throttle](../decisions/who-the-quorum-needs.md), built without link-time optimisation. Each had 1,000 real nodes and 4,000 gauges on virtual machines with AVX-512, whose clocks agree within tens of milliseconds.
`tidewatch judge --timing` printed the figures, and [the reports](../../benchmarks/reports/trouble) have each run second by second. In every run each reading was saved, and no log forked.

`valley` ran for 30 s, with 20 gauges at five readings a second and a quarter of the nodes killed after 10 s. `ambush` ran for 45 s, and its liars began after 10. In `full-backhauls`, links of 25 Mbit/s narrow to 3 for 10 s.

| | `valley` | `ten-sites` | `backhauls` | `dark-sites` | `rough-sites` | `full-backhauls` | `ambush` | `moving-flood` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cores a node | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.19 |
| Time that the hosts withheld: all, the worst, % | 6, 45 | 4, 47 | 4, 44 | 3, 27 | 4, 42 | 7, 44 | 5, 49 | 4, 19 |
| A typical reading, ms | 390 | 356 | 482 | 709 | 424 | 11,888 | 30,572 | 1,088 |
| The slowest 1%, ms | 619 | 554 | 1,341 | 1,511 | **3,326** | **22,325** | **55,596** | 2,860 |
| Echoed: half, 90%, last | 74, 101, 240 | 66, 98, 143 | 85, 130, 186 | 134, 187, 250 | 114, 136, 187 | 628, 687, 981 | 76, 120, 391 | 271, 343, 526 |
| Closed | 165, 177, 254 | 141, 151, 179 | 192, 201, 234 | 254, 274, 424 | 184, 193, 232 | 1,405, 1,463, 1,511 | 163, 177, 282 | 417, 458, 677 |
| Ordered | 172, 186, 323 | 148, 161, 214 | 200, 214, 274 | 261, 281, 360 | 191, 204, 269 | 1,434, 1,729, 2,019 | 168, 184, 376 | 458, 503, 710 |
| Sealed | 255, 268, 438 | 217, 227, 272 | 283, 292, 319 | 351, 387, 540 | 261, 271, 319 | 1,917, 1,960, 2,225 | 248, 264, 479 | 586, 628, 986 |
| The slowest tenth of rounds: closed, sealed | 191, 284 | 164, 243 | 638, 771 | 620, 762 | 1,085, 1,455 | 3,536, 11,494 | 4,432, 24,932 | 911, 1,168 |
| Computing, % | 8.2 | 7.2 | 7.1 | 8.2 | 7.1 | 4.5 | 5.9 | 6.0 |
| Sending, % | 0.5 | 0.5 | 0.5 | 0.7 | 0.5 | 0.4 | 0.4 | 0.6 |
| Waiting for a core, % | 5.4 | 6.6 | 4.6 | 15.5 | 6.1 | 4.9 | 6.5 | 28.6 |
| Waiting for peers, % | 85.9 | 85.7 | 87.8 | 75.6 | 86.3 | 90.2 | 87.2 | 64.8 |
| In syncs, on other threads, % | 8.9 | 7.0 | 6.1 | 7.0 | 5.5 | 2.0 | 2.0 | 9.4 |
| A typical reading's way | 8, 115, 166, 7, 94 | 6, 119, 143, 8, 81 | 17, 155, 204, 8, 101 | 13, 135, 412, 20, 129 | 7, 142, 185, 8, 83 | 6,202, 3,800, 1,024, 744, 147 | 7,514, 17,761, 2,349, 3,630, 618 | 56, 213, 524, 51, 240 |
| The slowest 1%'s way | 73, 160, 205, 7, 251 | 33, 299, 146, 7, 131 | 25, 342, 831, 143, 111 | 29, 992, 772, 8, 105 | 44, 548, 1,273, 1,314, 384 | 20,526, 1,852, 408, 12, 120 | 47,263, 4,838, 3,410, 1,942, 1,373 | 398, 1,452, 808, 47, 468 |
| Rounds that gave up a slot | 0 of 174 | 0 of 180 | 6 of 182 | 0 of 190 | 11 of 299 | 15 of 48 | 23 of 96 | 8 of 145 |
| Correct authors dismissed | 0 | 0 | 2 | 0 | 6 | 22 | 19 | 0 |
| A node's CPU, ms/s | 91 | 80 | 80 | 113 | 84 | 60 | 82 | 96 |
| Its kB/s | 373 | 358 | 343 | 693 | 357 | 184 | 542 | 727 |
| The worst 2 s across the middle, over the calm rate | 1.0 | 1.0 | 1.7 | 7.2 | 4.2 | 4.2 | 4.0 | 3.0 |

The phases are milliseconds from a round's first shard, in the median round. The shares are those of the protocol's thread, among the first 90% of the nodes to seal each round.
A reading's way has five parts, in milliseconds: until a node has it, until the round of its vertex begins, until that closes, until it is ordered, and until the gauge has the receipt.

**The limit.** A hop takes 18 ms on average here. Any protocol that gives a quorum's receipt needs three, or about 55 ms. This design has about eleven hops, two syncs and half a pace, which makes about 290 ms.
A calm valley takes 1.2 to 1.3 times that for a typical reading, and about twice for the slowest 1%. The flood's signatures and rounds should take 0.055 of a core by [the roofline](../../docs/performance.md#what-a-node-costs), and a node used 0.096.

**Why the last were last.** In the calm runs, the four machines that most often held the last tenth had lost 19 to 47% of their time to their hosts. In sites, the two ends of the valley come next. A quorum waits for neither, and from 90% to the last node is under 0.4 s in every median round.
So the slow runs are not slow in their tails. The median node waits, for peers in all but the flood.

**What it shows.**

1. With routers that add nothing, `ten-sites` and `dark-sites` meet their aims as they are. Earlier figures of 4.3 and 12.7 s were mostly the drill's own. But the two sites that came back needed 54 s to catch up.
2. In `backhauls`, 86% of the nodes were throttled before the load began. They cast timeout votes all the while, which doubled the bytes and cost two correct authors their lanes.
3. Under jitter, the slowest readings spend a third of their wait on an open slot, and another third until an anchor has decided it. Both follow from dismissals of correct authors.
4. `ambush` has two ways to go. Two further runs on these machines, with the same seed, took 3.3 and 4.1 s, the second with some trial cures. This one fell into a cascade, in which 19 correct authors were dismissed and nothing was saved for 31 s.
5. The flood depends on the hosts. On these it just met the aim, and on hosts that withheld 6 to 21% of their time `48088cfe` had taken 6 to 18 s. So only runs in turn on the same machines can be compared.

## After the cures

The cures are [a budget for each site](../decisions/a-budget-for-each-site.md), [resuming after a stall](../decisions/resuming-after-a-stall.md), [patience with slow authors](../decisions/slow-is-not-dead.md) and [cheaper readings](../decisions/cheaper-readings.md).
Each of those entries has the gains of its own changes, and what failed. `48470260` has them all, and its protocol is the one that was kept.
`d961253d` also has [cures for liars](../decisions/bare-quorum-among-liars.md) and [new retries for gauges](../decisions/smaller-valleys.md), which were taken out again.

These are all runs of the three programs, on seeds from 1 up. **Only some took turns on the same machines:** `d3f29e16` did with `48470260` in `ambush` and the flood, and with `d961253d` in the others.
The figures in brackets are the first table's. The hosts withheld 1 to 7% of the time. Every reading was saved, and no log forked.

| p99, s | Before | Kept | Aim | | With what was taken out |
|---|--:|--:|--:|---|--:|
| `valley` | (0.62), 0.61, 0.65 | 0.73, 0.60, 0.65 | no worse | met in the median | 0.64, 0.63, 0.62 |
| `ten-sites` | (0.55) | 0.55, 0.56 | 1 | met | 0.53, 0.55, 0.55 |
| Its busiest backhaul, Mbit/s | (12.3) | 11.2, 11.0 | 14 | met | 12.4, 10.6, 12.3 |
| `backhauls` | (1.3), 3.6 | 0.70, 0.70, 0.75 | 1 | met | 0.73, 0.66, 0.90 |
| `dark-sites` | (1.5), 1.7, 1.7 | 1.3, 1.4, 1.2 | 3 | met | 1.2, 1.1, 1.3 |
| Until the sites that came back were level, s | (54), 36, 41 | 44, 31, 38 | | no gain | 30, 40, 57 |
| `rough-sites` | (3.3), 2.3, 5.6 | 2.2, 2.3, 2.2 | 3 | met | 2.3, 2.2, 2.3 |
| Its worst 2 s of traffic, over the calm rate | (4.2), 5.1, 3.7 | 1.8, 1.8, 1.7 | 2 | met | 1.9, 1.8, 1.6 |
| `full-backhauls`, from 10 s after the links are wide again | (22), 22 | 1.9, 2.2, 0.69 | 3 | met | 1.2, 6.9, 0.64 |
| `moving-flood`, at 0.19 of a core | 3.1, 3.0, 4.9 | 2.1, 2.1, **4.1** | 3 | missed in one run | 2.0, 2.1, 2.7 |
| `ambush` | 26, 110, 12 | **6.6, 8.4, 7.2, 15.8** | 3 | missed | 3.7, 3.6, 5.0 |

This is seed 1 of each, for `48470260`.

| | `valley` | `ten-sites` | `backhauls` | `dark-sites` | `rough-sites` | `full-backhauls` | `ambush` | `moving-flood` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cores a node | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.32 | 0.19 |
| Time that the hosts withheld: all, the worst, % | 4, 60 | 2, 36 | 2, 27 | 4, 29 | 3, 26 | 6, 43 | 7, 44 | 4, 30 |
| A typical reading, ms | 386 | 361 | 392 | 718 | 400 | 469 | 1,629 | 931 |
| The slowest 1%, ms | 728 | 549 | 698 | 1,269 | 2,187 | 1,916 | **6,640** | 2,082 |
| Echoed: half, 90%, last | 68, 95, 278 | 70, 101, 145 | 82, 112, 161 | 136, 199, 270 | 69, 101, 144 | 109, 144, 197 | 419, 509, 760 | 237, 318, 473 |
| Closed | 157, 171, 310 | 146, 156, 173 | 170, 180, 196 | 261, 290, 529 | 144, 154, 174 | 191, 204, 278 | 851, 869, 938 | 394, 428, 660 |
| Ordered | 162, 178, 380 | 154, 166, 208 | 176, 188, 220 | 271, 292, 368 | 152, 164, 206 | 203, 222, 320 | 878, 918, 1,059 | 426, 477, 640 |
| Sealed | 246, 261, 503 | 225, 235, 260 | 258, 267, 284 | 373, 403, 655 | 221, 231, 260 | 287, 299, 397 | 1,128, 1,144, 1,200 | 565, 591, 869 |
| The slowest tenth of rounds: closed, sealed | 196, 292 | 165, 245 | 213, 309 | 513, 662 | 956, 1,295 | 3,777, 6,094 | 1,372, 2,301 | 689, 958 |
| Computing, % | 8.4 | 7.8 | 7.5 | 8.6 | 7.0 | 6.0 | 8.4 | 6.1 |
| Sending, % | 0.5 | 0.5 | 0.5 | 0.7 | 0.5 | 0.4 | 0.8 | 0.6 |
| Waiting for a core, % | 5.5 | 7.6 | 4.3 | 16.9 | 6.3 | 7.1 | 12.8 | 26.2 |
| Waiting for peers, % | 85.6 | 84.1 | 87.7 | 73.8 | 86.2 | 86.5 | 78.0 | 67.1 |
| In syncs, on other threads, % | 7.5 | 6.6 | 5.9 | 8.0 | 5.3 | 4.0 | 6.2 | 8.6 |
| A typical reading's way | 8, 117, 161, 5, 96 | 6, 115, 147, 8, 84 | 8, 114, 173, 7, 90 | 15, 121, 424, 21, 138 | 10, 152, 144, 8, 86 | 17, 140, 195, 11, 104 | 25, 334, 939, 19, 335 | 34, 174, 482, 33, 203 |
| The slowest 1%'s way | 63, 210, 295, 7, 265 | 17, 331, 149, 8, 98 | 46, 240, 413, 8, 124 | 130, 284, 616, 25, 333 | 261, 801, 959, 17, 412 | 960, 604, 446, 18, 123 | 5,434, 680, 1,095, 19, 326 | 279, 725, 733, 38, 624 |
| Rounds that gave up a slot | 3 of 177 | 0 of 180 | 3 of 235 | 0 of 196 | 0 of 312 | 9 of 124 | 4 of 147 | 6 of 160 |
| Correct authors dismissed | 0 | 0 | 0 | 0 | 0 | 14 | 1 | 0 |
| A node's CPU, ms/s | 91 | 86 | 81 | 118 | 82 | 79 | 103 | 90 |
| Its kB/s | 411 | 359 | 357 | 703 | 368 | 294 | 896 | 742 |
| The worst 2 s across the middle, over the calm rate | 1.1 | 1.1 | 1.3 | 4.1 | 1.8 | 2.2 | 4.5 | 3.2 |

### What the cures for liars would add

These ran in turn on two sets of 40 machines, whose hosts withheld 3 to 10% of the time. A cell has the p99 in seconds, and the correct authors that were dismissed.

| `ambush` | Seed 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Before | 26; 13 | 110; 14 | 12; 6 | |
| As kept | 6.6; 1 | 8.4; 12 | 7.2; 6 | 15.8; 7 |
| With the cures for liars | 7.4; 4 | 5.9; 1 | 7.0; 1 | 6.6; 4 |

So most of the gain comes with what was kept, which ends the false throttle. The cures for liars cut the wrong dismissals from 26 to 10. The runs of `d961253d` were quicker still, but they had steadier hosts as well as the gauges' new retries, and we cannot say which did it.

### What stands in the way

- **`ambush`.** In three runs of four, about half or more of the slowest readings' wait, or 4 to 8 s, passed before a correct node had taken them. Up to 3 s more went to anchors, after dismissals. So the next gains lie in how soon a gauge leaves a lying node, and in the patch that keeps correct authors in office.
- **`full-backhauls`.** Nothing is saved while the links are narrow, and 10 to 14 correct authors are dismissed. Repeated offers have no budget, and took 90 Mbit/s in the one run that missed.
- **The flood.** Nodes still wait for a core for a quarter of the time. The run that missed had a stall of 3.3 s, and two correct authors were dismissed in it. At 0.14 of a core with no AVX-512, the flood took 31 s before, and 23 to 26 s with single cures. We did not meet hosts as poor as those on which it had taken 6 to 18 s.
- **Returning sites** take as long to catch up as before.
- **Not run again:** 4,000 voters, and `storm`, `survivors`, `siege` and `sniper` at full size.

The machines took about 810 core-hours. Five runs of the flood were made twice, since we gave their machines back before we had seen that the records were too large to fetch together. And we measured `d961253d` in full before its tests had run.

## Two cures for the flood that failed before

These ran in turn with `48088cfe`, on 24 unsteady machines.

| Seeds 1 and 2 | p99, s | Rounds that gave up a slot |
|---|--:|--:|
| Unchanged | 17.8, 6.2 | 8, 5 |
| Vertices of up to 2,507 entries, and not 1,003 | 9.9, 7.0 | 18, 15 |
| That, with rounds put off by one pace at most, and not four | 28.1, 26.1 | 42, 37 |

A larger vertex takes longer to spread and to check, so more of them were given up.
