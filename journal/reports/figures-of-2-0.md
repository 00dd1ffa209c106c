# The figures of 2.0 on one machine

`8bd0aed1`, the old program, and `fa25e972`, the new one, took turns three times on an otherwise idle AMD EPYC of 32 virtual cores without AVX-512. Both were release builds, and kept their files on ext4 unless a section says otherwise.
Each cell has every run, in order, and misses are bold. The drills' seeds, 7101 to 7103, were chosen before any run. The gauges share the cores that a drill's nodes are said to have. [Another report](many-machines-for-2-0.md) has the runs on many machines.

Every drill that ended saved every reading and kept every promise of safety. Three drills of 1,000 nodes and one of 700 [did not end](#1000-nodes-on-one-machine), and so have no verdict.

## A node's cost

This is the drill of `benchmarks/rates cost`: 100 nodes of 0.32 cores for 45 s, with 2,000 readings a second, 15% loss and a pace of 200 ms. Nobody is killed. Both programs were built with `--cfg no_avx512`, which we patched into the old one.

| | Old | New | Aim | Roofline |
|---|---|---|--:|--:|
| CPU, ms/s | 116, 104, 110 | **102, 100, 113** | half | 26 |
| Sent, kB/s | 370, 370, 370 | **310, 313, 309** | 280 | 176 |
| Datagrams a second | 724, 725, 725 | 528, 532, 524 | | |
| Written, kB/s | 404, 402, 403 | 390, 391, 390 | | 196 |
| Most memory, MB | 37, 37, 37 | 41, 41, 43 | | |
| p50, ms | 270, 261, 262 | 264, 265, 313 | | |
| p99, ms | 387, 369, 373 | 372, 375, **809** | no worse | |

The host withheld 12% of the processor time in the new program's third run, and at most 1% in the other five. The CPU's roofline is 4.5 µs for each reading and 3.3 ms for each of five rounds a second, by estimate.

**The CPU is 0.93 of the old by the medians, and the ranges overlap.** That is four times the roofline. What is left is [the kernel's waking, the datagrams and the pairings](../decisions/skimming.md#what-did-not-pay). Only a slower pace cuts those, and [we found no time to pay for one](../decisions/fewer-ways.md#the-trade-between-time-and-processors).

**The bytes are 16% fewer, and 1.8 times the roofline.** [A quarter of them are spare parity](../decisions/leaner-wire.md#why-the-rest-stays) for small vertices. The aim was set against 401 kB/s among 1,000 nodes of which a quarter die, so this row is the easier case. The 4 MB more of memory are not traced.

## Between sites

Only the new program ran these files of `scenarios/mesh`, unchanged. The first four have 100 nodes of 0.32 cores. The last three ran side by side, on cores of their own. **Every aim is met at this size.**

| Scenario | Cores a node | The busiest backhaul, Mbit/s | p50, s | p99, s | Aim |
|---|--:|---|---|---|--:|
| `ten-sites` | 0.32 | 11.7, 10.6, 12.3 | 0.26, 0.25, 0.27 | 0.42, 0.41, 0.42 | 14 Mbit/s |
| `backhauls` | 0.32 | 10.9, 9.9, 12.0 | 0.28, 0.27, 0.28 | 0.52, 0.50, 0.49 | 1 s |
| `dark-sites` | 0.32 | 28, 31, 30 | 0.48, 0.59, 0.46 | 0.90, 1.30, 0.88 | 3 s |
| `lying-sites` | 0.32 | 50, 45, 48 | 0.37, 0.36, 0.35 | 0.78, 0.87, 0.73 | 3 s |
| `thin-backhaul` | 0.6 | 0.4, 0.4, 0.4 | 0.25, 0.26, 0.25 | 0.46, 0.73, 0.63 | 3 s |
| `chain` | 0.86 | | 0.13, 0.13, 0.13 | 0.20, 0.19, 0.21 | 3 s |
| `swallowers` | 0.65 | | 0.26, 0.26, 0.25 | 0.53, 0.52, 0.43 | 3 s |

The backhaul of `ten-sites` carries about twice [the 5.5 Mbit/s of a design that sends everything once](../decisions/gossip-between-sites.md#the-roofline), since shards cross in three reaches. We did not run `returning-site`, or `thin-backhaul` with a queue of 1 s.

## 1,000 nodes on one machine

This is the drill of `benchmarks/rates crowd --nodes 1000`: 30 s with files in memory, a quarter killed at 20 s, and 0.032 cores a node. **The aim of 3 s is missed by far.**

| | p50, s | p99, s | Cores busy, % |
|---|---|---|---|
| Old | 40, 18, 25 | 55, 31, 37 | 98, 97, 98 |
| New | | **failed, three times** | |
| `62293508`, one run | 25 | **38** | 98 |

The new drill ended with "Too many open files" just after the load, under a limit of 20,000. Its last lines of progress gave a p99 of 24, 25 and 23 s, with 16,000 to 29,000 readings still waiting, so the whole p99 would not compare.
One run of 700 nodes failed in the same way, after a line with 1.9 s.
The drill had been given [a thread of gauges for each eight nodes](../decisions/fewer-ways.md#the-drills-gauges-starved), each with connections of its own, and that had never run above 132 nodes on a machine. `62293508` bounds those threads by the limit.
Its one run was on a third machine, with 32 code units and no link-time optimisation. It ended, saved every reading, and lies within the old program's range.

A node has 32 ms/s here, the drill's share included. At the measured 9.7 µs each, the readings alone take 20, and at the roofline 9. The 14 s that the aim was set against came from a machine with AVX-512.

## Lying and frozen authors

These have 64 nodes of half a core, and 4,000 gauges. The shipped files count their liars for 1,000 nodes, so we scaled them:

- `ambush` lasts 45 s, and `next:21` turn at 30 s.
- `sniper` lasts 30 s. From 5 s on, `key:2` are frozen for 2 s, four times a second. That is 16 nodes at a time, or a quarter, where the shipped file freezes 4%.
- `siege` is that with `key:1` and 13 liars. Together they are exactly f, so every certificate needs every other node. The shipped file has 20 to spare.

| p99, s | Old | New | The new one's p50 | Aim |
|---|---|---|---|--:|
| `ambush` | 1.94, 1.99, 1.58 | 1.90, 2.14, 1.96 | 0.22, 0.21, 0.22 | 3 |
| Its longest wait | 7.6, 9.2, 6.3 | 4.3, 9.5, 7.4 | | |
| `sniper` | | 2.87, 2.90, **3.24** | 0.71, 0.74, 0.76 | 3 |
| `siege` | | **13.2, 14.2, 13.2** | 3.7, 3.9, 3.9 | 3 |
| `sniper`, striking about half as often | 0.85, 0.87, 0.87 | 1.34, 1.50, 1.38 | 0.39, 0.47, 0.42 | 3 |
| `siege`, likewise | 3.9, 1.6, 2.2 | 1.66, 1.83, 1.86 | 0.56, 0.57, 0.60 | 3 |

**`ambush` is no quicker than it was.** The old program keeps 3 s at this size too, so these runs say nothing of its miss among 1,000 nodes.

The old drill cannot strike as often as its file says, so it has no figure in the third and fourth rows. The new drill's strikes were at most 0.11 s late.
We feared that the 13 s were a regression, so we struck the new program every 0.5 s, on a second machine of the same kind. `siege` is then no slower than the old one, so the rate of strikes makes the 13 s.
**`sniper` is then slower than the old one,** which is not traced. The two drills' strikes are alike only in their mean rate.
[An earlier trace of a simulated siege](../decisions/lying-homes.md#the-siege) found that most of the tail is dismissals, that a passed slot waits for kept vertices, and that certificates wait for the last node. We traced none of these runs.

## The highest rate of four nodes

These are `benchmarks/rates steady` and `six-cores` with other `--rates`, on the second machine. Rates are in thousands a second. "Never" means that over 1% were unsaved 2 s after the 5 s that were measured, and the generator does not wait for those.
It verified every receipt and one node's log in every run.

| Cores a node | Program | Offered | Saved | p99, s | Most memory, MB |
|--:|---|--:|---|---|--:|
| 2 | Old | 100 | 103, 102, 105 | 0.50, 0.48, 0.92 | 106 |
| | | 130 | 138, 145, 135 | never, 3.2, never | 147 |
| | New | 160 | 160, 160, 159 | 0.40, 0.33, 0.48 | 120 |
| | | 190 | 188, 199, 192 | **1.10**, 0.72, 0.68 | 145 |
| | | 220 | 206, 202, 217 | **1.16, never, 1.09** | 225 |
| 6, behind gateways | Old | 100 | 60, 66, 67 | never, never, never | 114 |
| | | 130 | 59, 75, 57 | never, never, never | 123 |
| | New | 200 | 192, 200, 200 | **never**, 0.27, 0.28 | 136 |
| | | 230 | 227, 230, 232 | 0.37, 0.44, 0.68 | 134 |
| | | 260 | 234, 245, 250 | **1.9, 2.0, 1.2** | 182 |

**Two cores keep 160 within 1 s in every run, where they kept 100. Six keep 230. The aims of 250 and 500 are missed.** The run that failed at 200 had a median of 0.2 s, and is not traced.
At 4.5 µs a reading, the rooflines are about 440 and 1,300. [The limits](../decisions/heavy-valleys.md#where-the-bottleneck-is-now) are processor time on two cores, and the protocol's thread on six. These runs agree: a node used up to 1.8 of two cores, and 2.3 of six.

## Beside Simplex

Simplex and the new program took turns in `benchmarks/peers`, with the settings of `benchmarks/rates peers-16` and `peers-64`. The nodes and the client shared the 32 cores. [Its page](../../benchmarks/peers/README.md#the-highest-rates) has the runs. The old program was not run.

| | Simplex | New | Ratio | Aim |
|---|---|---|--:|--:|
| 16 nodes: thousands a second within 1 s | 105, 105, 90 | at least 105, in each run | **1.0** | 2 |
| The same, second series | under 105, under 105, 105 | under 120, 120, under 120 | 1.1, of the best runs | 2 |
| 64 nodes | 18, 21, 15 | at least 24, in each run | **1.3** | 2 |
| The same, second series | under 18, under 18, 18 | under 28, in each run | none | 2 |
| 16 nodes with 25 ms of delay: p50, ms | 137, 134, 139 | 254, 253, 256 | **1.9** | 1 |
| Their p99, ms | 151, 154, 181 | 407, 398, 387 | | |

**The first series did not reach our higher rates, since the benchmark failed.** In all six climbs the second trial's valley did not start, and its nodes asked for an operator. The trials of one call share their keys, so we guessed that the nodes found the first trial's stamps and took their journals for lost.
`24b26346` gives each trial its own folder for stamps. With it a second trial started and passed its checks, at 16 nodes. That is one case, since the other five climbs ended at their first rate, and we did not run the commit before it.

**The second series, with `24b26346`, shows that we missed twice Simplex at both sizes.** It ran on 32 AMD EPYC cores without AVX-512. Our climbs were to be 120, 135, 150 and 180 thousand at 16 nodes, and 28, 32 and 38 at 64, but a climb ends at its first miss. We held 120 in one run, where 135 failed, and never held 28.
The host was unsteady, and withheld up to 18% of the processor time. Simplex too did worse than before. But we also missed 28 with only 0.1% withheld, at a p99 of 1,145 ms, and with 0.5%, when over 1% of the readings stayed unsaved.
Neither system was run below its first rate, so the medians of this series give no ratio. The ratios in bold are of the first series' medians.

**The direct ways gained nothing here.** [The simulator](../decisions/skimming.md#a-small-valley-with-delay) had promised 156 ms, for 474 kB/s. These nodes sent 273 to 316 kB/s, so they seem not to have taken them, though the cores were only 15% busy. That is not traced. Seven hops of 25 ms are 175 ms, and the direct ways' four are 100.

We did not retake the manual's other rows of throughput, or its table of overload.
