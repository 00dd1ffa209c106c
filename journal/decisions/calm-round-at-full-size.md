# What a calm round costs on 1,000 nodes

## The question

[On 1,000 real nodes](../reports/marks-at-full-size.md) `valley` had become slower and dearer than in 0.1.0, and on 100 nodes it had not. Where does the processor time go at that size, in each program,
in a calm second and in the load's first two? One machine holds 300 nodes, whose votes and relays take other paths, so this needs the 24 machines again, with a profiler on some of them.

## The profile

`perf` sampled three of the machines, which hold 125 nodes, from second 4 to 18 of `valley`. The figures are a node's ms a second, in one run of each program.

| | 0.1.0 | `a5c118f0` |
|---|--:|--:|
| The kernel and the machines' tunnel | 29.3 | 33.0 |
| BLS | 17.7 | 18.2 |
| The protocol's own code | 9.9 | 11.6 |
| Ed25519 | 8.1 | 7.8 |
| The allocator | 5.7 | 7.2 |
| BLAKE3 | 3.1 | 3.0 |
| SHA-256 and the tree of states | 0.9 | 2.7 |
| Saved in a calm second: p50 and p99, in ms | 350, 480 | 405, 620 |

By symbols, the tree of states costs about 2.6 ms/s with its copies and allocations, and the epoch's wrapper about 1.2. The rest is spread thinly. Ticks cost nothing that shows, since they make one certificate in 5 s.

The memory had not grown either. Under load a node held 42.9 MB, and the 57 MB came only after the load had ended.

**The processor time does not explain the wait.** The machines were 55% busy, a round came every 204 ms against 200, and its bursts of signatures and certificates were about as far apart as before.
Nor does the simulator show it: on 260 nodes both programs had a p99 of 343 to 351 ms in three seeds. So readings had to be missing rounds, by a rule that only real machines set off.

## The cause

A node that has waited 25 ms for the processor calls itself overloaded for 2 s, and leaves out copies. That happens all the time when 42 nodes get a vertex at one moment on eight cores.
`2d5f9e5d` has each suspect behind a switch. Each row had two runs of 15 s without the kill, in turns, on another set of machines. The p99 is the median of the calm seconds.

| | p99, ms | CPU, ms/s | kB/s | Datagrams/s |
|---|--:|--:|--:|--:|
| 0.1.0 | 658, 516 | 78, 74 | 479, 446 | 653, 637 |
| `a5c118f0` | 668, 568 | 83, 81 | 446, 435 | 628, 633 |
| **An offer keeps its copy** | 575, 530 | 82, 81 | 444, 441 | 631, 634 |
| No rule heeds the wait for the processor | 588, 561 | 82, 82 | 464, 470 | 657, 656 |
| The same with `mimalloc` | 552, 622 | 83, 84 | 472, 459 | 672, 646 |
| The same with 5 ms between steps, and not 2 | 650, 602 | 74, 73 | 434, 456 | 616, 633 |

With 15% lost, an offer that goes once is repeated too late for its round. Its copy costs a node two datagrams a second, so leaving it out saved nothing.
The first runs of all were on busier machines than the second, and the gap between two runs of one row is as large as that between rows. So this is the likely cause, and the copy is right in any case.

`mimalloc` gained nothing and took 9 MB more. Longer rests between steps save a tenth of the processor time, and cost about 50 ms.

## The flood

In `moving-flood` the log stayed near 7,000 readings a second, which is five full vertices at the slowed pace. Averaged over the three machines, a third of the cores were idle, so we took the vertices' size for the limit.

**That was wrong.** One of the three machines had been killed by the scenario, and the others were 85 to 92% busy. With vertices and the cap on bytes three times as large, the p99 went from 14.5 to 25.5 s,
and a node sent 1,620 kB/s for 1,200. Ignoring the wait for the processor as well changed nothing. Each is one run.

On a live machine in the flood, a node's ms a second went to datagrams in the kernel and the tunnel (45), Ed25519 (23), HTTP and the gauges themselves (12 to 26), the protocol (11), BLS (9), BLAKE3 (9), the allocator (8) and the journal (6).
So a flood needs fewer datagrams and requests for each reading before it needs more room.

## After the redesigns

Bare shards, the door and the two waits were then run at full size. That left two questions for the same kind of machines. Does `survivors` always stall for 4 s, as it did in its one run,
or is that the fault that `pause-then-death` showed? And did the gauges' larger budget of copies make the flood worse, or did the machines slow down?

Three sets of machines ran these, so compare only within a set. Each figure is one run's p99 in seconds. [The manual](../../docs/performance.md) has the rest of set B.

| Program | Set | `valley` | `moving-flood` | Others |
|---|---|--:|--:|---|
| Bare shards and the door, with a budget of 11 copies and the old timers | A | 0.59 | 4.7 | `rolling-reboot` 1.3 |
| The two waits, without the door | A | | | `sniper` 2.3, `foresight` 3.0, `ambush` 7.4, `siege` 11.4 |
| All three, `27992548` | B | 0.60 | 3.1 | `ambush` 9.5 |
| 0.1.0 | B | 0.55, 0.59, 0.57 | 5.4 | |
| A budget of 48 and later pleas, `6c204aba` | B | 0.70, 0.68, 0.62 | 7.9, 8.6 | `ambush` 13.2, `survivors` 3.9 |
| `27992548` | C | | 4.3 | |
| `6c204aba` | C | | 6.5 | |
| The same with both trial fixes for `pause-then-death`, of which only one has landed | C | | | `survivors` for 25 s: 1.7 and 1.4, against 1.02 for 0.1.0 |

Set B slowed as the runs went on: under 0.1.0's `valley` its busiest machine went from 67 to 77%. That explains some of the gap between the two commits, but set C shows it too.

**So the last two changes seem to have cost the flood half as much again, or more, and `ambush` gained nothing at p99.** They are the larger budget of copies and a longer wait before a plea, and we did not run them apart.
We suspect the budget, since a flood is short of processor time for requests. It stays for now, because with 11 copies a gauge behind a lying node waited 25 s in the simulator.
A budget that tells a slow valley from a lying home is what is needed.

`survivors` did not stall again, but two runs cannot show that the fixes are why. The one that names the oldest missing slot, in `95a429e6`, is the likelier, and it has not landed because it fails `deep-queue`. It is slower than in 0.1.0 in any case, and `valley` still takes 11% more processor time.

## After the first speed work

The questions for 1,000 real nodes, none of which 100 nodes show:

- Do the vector pairings bring `valley` below 0.1.0, and is a quicker pace worth its processor time?
- Do the new budget of copies and the new parity keep a flood within 3 s?
- What do 4,000 light followers cost?
- Is the stall of `survivors` made by dismissing living authors?

Each row below is one set of 24 machines, and each figure one run's p99 in seconds.

| Build | `valley` | 0.1.0's | `moving-flood` | 0.1.0's |
|---|--:|--:|--:|--:|
| `79f2c95c`: vector pairings | 0.69 | 0.69 | 4.1, with `c60f9124`'s budget and parity | |
| The same at a pace of 160 ms, on the same set | 0.60 | | | |
| `24300814`: that pace, a 3 ms wake gap, a second sync, no false verdicts, longer waits for authors | 0.68 | 0.76 | 2.8, 2.7 | |
| `d714b169`: without those waits | 0.99, 0.66 | 0.56, 0.57 | 2.97 | 13.8 |

So the flood keeps 3 s, with nothing to spare. The calm valley is no quicker than 0.1.0, and on the last set it was slower and took 8% more processor time. One pair of runs on the second set had suggested a gain: 0.1.0 alone ranges from 0.56 to 0.76.
The wake gap, the lower parity and the second sync have not been run apart.

## The suspects, run apart

The seconds of the last set show more than its totals. Before the kill 0.1.0 had a p99 of about 490 ms and `d714b169` 600, and after it both had 575. So something slows the new node while all the machines are at work.
The question for 1,000 real nodes is which of these it is: slowing down under pressure, the longer rest, the lower parity, the second sync, or seals that lengthen the pace. The simulator has neither the first nor a real scheduler, and gives 405 ms.

Commit `aee76863` has a switch for each. Every row is `valley` for 22 s with the kill at 13 s, on one set of machines. The last six rows are each one change to the row that does not slow down.

| Build | p99, ms | Median and p99 before the kill | Also |
|---|--:|--:|---|
| 0.1.0 | 666, 573 | 359, 488 | 74 ms/s |
| As it was | 682, 684 | 382, 500 | 78 ms/s |
| No slowing down | 651, 706 | 360, 468 and 374, 508 | |
| A rest of 2 ms | 733 | | 82 ms/s |
| Three deviations of parity | 648 | | 30 kB/s more |
| No second sync | 678 | | writes 569 kB/s, not 435 |
| Seals do not lengthen the pace | 725 | | |
| Lateness is ignored | 682 | | |
| Aggregators wait less | 762 | | |

**None of the five suspects was the cause.** On this set the calm seconds were nearly those of 0.1.0, and the whole loss lay in the two seconds after the kill: about 970 and 880 ms at p99, against 600 and 676.
That led to the headers that bare shards do not bring.

One node in five did slow down a little in a calm valley, which cost 15 to 30 ms. A dead band, which a brief shortage must use up first, gave 634 ms against 698 on another set, where 0.1.0 had 632. But `moving-flood` took 3.30 s with it and 2.93 without, in one run each.
The next questions for 1,000 nodes are whether that cost is real, and whether the cures for a bare quorum and the new fetch hold on real processors.

Commit `d8c8e2fa` has those cures, and a switch for the dead band. Each figure is one run's p99 in seconds, on one set of machines.

| | 0.1.0 | Without the band | With it |
|---|--:|--:|--:|
| `valley`, 22 s | 0.66 | 0.62 | 0.67, and 0.65 when traced |
| `survivors`, 25 s | 1.00 | 1.18 when traced | 0.75 |
| `moving-flood` | | 3.32 | 2.43 |

So the flood's cost was noise, and so may be the valley's gain. We kept the band, since it is one line, and no calm node should slow down.

**The comparison itself was unfair, and nobody saw it for many runs.** The pace is part of a network's identity, which deals the first authors. So one seed gives other authors at 160 ms than at the 200 ms of 0.1.0.
On seeds 1, 2, 3 and 5, `valley`'s kill takes no author of 0.1.0, and one to three of ours. That may be all of the two seconds after the kill. The final figures use the first seeds on which both versions lose equally many.

In `storm`'s surge on that set, nearly every round logged five full vertices. The next question for 1,000 nodes is whether larger ones keep 3 s, and what liars gain by them.
With 96 KiB in place of 60, in `dccde749`, the surge took 3.2 s at p99 against 7.2 on the same machines, and a node held 92 MB against 83. `ambush` took 6.1 s, so liars gained nothing that we could see. `moving-flood` took 3.5 s, with the busiest machine at 89%.
**We had blamed that surge on laggards for want of processor time, and redesigned their fetch for it.** Counting the entries of each round would have shown the cap at once.
