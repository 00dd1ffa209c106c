# The figures of 2.0 on many machines

## The questions

One machine of 32 cores cannot answer any of these, since each needs 1,000 nodes or more with a stated share of a core.

1. One pair of runs gave `moving-flood` 15.0 s against 10.0 for `8bd0aed1`, at 0.19 of a core a node. Is that a regression, and if so, of which change? And what do the other scenarios take there now? That needs 24 machines of eight cores.
2. Do `ambush`, `siege` and `sniper` keep 3 s at half a core? And do `ten-sites`, `backhauls` and `dark-sites` meet their aims once the drill's routers have processor time to spare? That needs 63 such machines.
3. Do 4,000 voters keep `valley` within 1 s, and `moving-flood` within 3 s, at a fifth of a core? That needs 100.

The programs were release builds of `fa25e972` and `8bd0aed1`, on virtual AMD EPYC machines whose network costs processor time for each datagram. Every run is here, and [the reports](../../benchmarks/reports/2.0) give the seeds.
In all of them every reading was saved, and no promise of safety broke. The three sets of machines took about 290 core-hours.

Some scenarios were cut short. `valley` ran for 30 s, with 20 gauges at five readings a second and the kill after 10 s. `survivors` ran for 30 s, with the kill after 8. `ambush`, `siege` and `sniper` ran for 45 s, and the liars of `ambush` began after 10.

## The flood did not get slower

The 24 machines had no AVX-512. The programs took turns, on the same seeds.

| 1,000 nodes at 0.19 of a core | `8bd0aed1` | `fa25e972` |
|---|--:|--:|
| `moving-flood`, p99 in s | 8.6, 15.2, 7.6 | **6.5, 4.1, 3.2**, and 3.7 later |
| Its median | 2.9, 5.9, 2.5 | 2.4, 1.7, 1.5, and 1.7 |
| A node's kB/s | 938, 896, 914 | 779, 729, 714, and 750 |
| Its datagrams a second | 1,117, 1,118, 1,108 | 945, 884, 872, and 919 |
| Its CPU, ms/s | 118, 111, 111 | 113, 109, 111, and 110 |
| `valley`, p99 in s | 0.90, 0.89, 0.90 | 0.84, 0.78, 0.79 |
| A node's kB/s | 403, 426, 389 | 396, 357, 356 |
| Its CPU, ms/s | 102, 103, 101 | 100, 97, 98 |

The new program won all three pairs of the flood, and its median p99 is half the old one's. It still misses 3 s in every run.
So [the one pair](sites-on-1000-nodes.md#the-question-again) did not repeat. That was of `933b90de`, without link-time optimisation and on other machines, and the old program alone spreads from 7.6 to 15.2 s.

The gain is that of all changes together. The nodes' own processor time hardly moved, while they sent a fifth fewer datagrams, which these machines charge for outside the nodes. That would explain it, but no run had one change alone.
A profile of one machine in the flood gave the nodes and the drill about 47% of the cores, the tunnel and the virtual network card 8%, and idleness 42%. The busiest machine was at 81% over the whole run. So the load is uneven, and we did not trace whether the tail follows the fullest machine.

The other scenarios ran with the new program alone.

| Scenario | p99, s | Remark |
|---|--:|---|
| `survivors` | 1.1, **4.3**, 2.2 | As [before](figures-of-1-0.md#the-stall-of-survivors), one run in three stalls, since the quorum needs every node that is left |
| `rolling-reboot` | **3.4** | |
| `succession` | 2.8 | Readers saw readings after **3.4 s**, and the log paused for up to 1.8 s |
| `storm` | **12.7** | Its surge of 10,000 a second is the slow part. It holds that rate for 20 s, where `moving-flood` holds it for 4 s at a time |
| `ambush` | **10.4** | |

## Half a core

The 63 machines had AVX-512. **Their hosts withheld about a third of the processor time that they wanted,** and up to 62% on the worst machine. We read that counter only after the last run. So these nodes had an unsteady half of a core, and the figures are worse than steady machines would give.

| 1,000 nodes | p99, s | Earlier, on steadier machines with `8bd0aed1` |
|---|--:|--:|
| `moving-flood` | 0.90 | 0.77 |
| `sniper` | 2.1 | not validly measured |
| `ambush` | **6.1, 6.4, 12.5** | 3.7, 4.6, 8.9 |
| `siege` | **16.2** | not validly measured |

The drill failed its own check in `siege`, since some strikes came 4.6 s late. In `sniper` they came up to 1 s late.
We did not run the old program here, so these runs cannot say whether `ambush` got slower. On 64 nodes of one steady machine [it did not](figures-of-2-0.md). In the worst run, gauges whose own node lied added 4.5 s, and the log once stalled for 8.5 s.

## Sites

The drill ran as 100 hosts of ten nodes. Each of the ten hosts with a router had a machine to itself, and the others shared one between two, which gave a node 0.4 of a core. A report's `cores_per_node` does not know of that sharing.

| Scenario | Seconds from the start to the load | p50, s | p99, s | The busiest backhaul, Mbit/s | Aim |
|---|--:|--:|--:|--:|--:|
| `ten-sites` | 45 | 1.0 | **5.4** | **31** | 14 Mbit/s |
| | 100 | 0.9 | 2.3 | **25** | |
| `backhauls` | 45 | 0.9 | **3.6** | 22 | 1 s |
| `dark-sites` | 45 | 4.3 | **12.7** | 47 | 3 s |

**All three aims are missed again.** The routers now dropped 1,300 to 5,600 datagrams in a run, where they had dropped up to 136,000. That still fails the drill's own check, and makes the backhauls' figures a little too low.

In the second run of `ten-sites` we read two nodes' metrics every 7 s, which also wakes a resting valley.

- **Our earlier guess was wrong for these nodes.** We had blamed the extra bytes on a search of the mesh that never ends. Neither node had a relayed peer or forwarded a byte.
- **One node was throttled for a minute on links with no cap.** It measured queues of 170 and 380 ms while the valley rested. A paused machine looks like that. The throttle was off under load, but after a settling of 45 s it may still have been on. That would fit the first 5 s of `ten-sites` and `backhauls`, which were their slowest.
- **Under load the valley sealed 2 to 4 rounds a second,** where its pace allows 5. The probes' round trips were 35 to 95 ms.
- **The router was not the limit.** Its thread took a third of a core, and the tunnel beside it over half.

So we know that the bytes are twice the simulator's 12.2 Mbit/s, and that neither relays nor an overloaded router made them. We do not know what did. Retries for nodes whose machine has paused are the likeliest cause.
The simulator's machines are slow but never pause, so the next step is to give it pauses, and to count a real router's bytes by kind.

## 4,000 voters

The 100 machines had AVX-512, and their hosts withheld 23% of the time that they wanted. Each figure is one run at 0.2 of a core a node.

| Scenario | p50, s | p99, s | Aim | kB/s | CPU, ms/s | Most memory, MB | The busiest machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| `valley`, with a quarter killed | 0.82 | **1.8** | 1 | 407 | 81 | 68 | 92% |
| `moving-flood` | 3.8 | **12.8** | 3 | 893 | 101 | 98 | 95% |

So 4,000 voters keep the 3 s under the usual load, and come through the flood with nothing lost, but late. The flood's p99 passed 3 s in its sixth second and rose to 15 s, which is a backlog on machines that were full.
A node costs no more among 4,000 than among 1,000. The target of 4,000 voters in a surge on cheap processors is missed by a factor of four, and the cure is still [a cheaper round](../decisions/fewer-ways.md).
