# Sites on 1,000 real nodes

## The question

With 100 nodes on one machine, the busiest backhaul carries 11 to 12 Mbit/s, and a quarter's death or two dark sites cost under 1.3 s. The design says that neither figure grows with the number of nodes.
Only the simulator has tried 1,000, where a site has 100 nodes, each reading travels alone, and a node seldom speaks to any one peer. One machine of 32 cores cannot carry that many: it gave `valley` a p99 of 14 s.

So: do `ten-sites`, `backhauls` and `dark-sites` meet their aims on 1,000 real nodes? Forty machines of eight cores give each node the 0.32 of a core that the hundred had.

## The answer is no

The machines were AMD EPYCs whose network costs processor time for each datagram, and the builds had no AVX-512 and no link-time optimisation. Each figure is one run. Wherever the valley started, every reading was saved and no log forked.

**At `ead3df92` the valley never started,** in three runs of 170 s. Without sites it started in seconds, and so did 200 nodes with them. After 20 s a node had 120 of the 666 answers that it needs, which is little more than its own site.
Each node greeted 160 peers at every retry, whatever came back. So about a million datagrams a second were offered to the routers of the backhauls, and almost none got there and back. The simulator had never started a large valley behind a limit.

Hellos to other sites are now paced by their answers: a batch has 8, and two more for each far answer since the last. In the simulator, 300 nodes that all restart behind 8 Mbit/s show its own gain.

| | p99, s | Offered to the busiest backhaul, Mbit/s | A node's datagrams a second |
|---|--:|--:|--:|
| Before | 51 | 36 | 1,820 |
| Paced | 19 | 13 | 423 |

The start still takes time that grows with the square of the nodes, since every node needs a quorum's own answers. Across the middle of 1,000 nodes that is about 400 Mbit each way, by arithmetic.

With that change the real nodes started, and missed every aim. The second row of each pair gave them about 40 s between their start and the load.

| Scenario | p99, s | Aim | The busiest backhaul, Mbit/s | The busiest machine |
|---|--:|--:|--:|--:|
| `ten-sites` | 3.8 | | 25 | 82% |
| | 0.77 | 14 Mbit/s | **22** | 86% |
| `backhauls` | 25 | | 36 | 73% |
| | **9.6** | 1 s | 32 | 81% |
| `dark-sites` | 54 | | 65 | 93% |
| | **9.9** | 3 s | 66 | 82% |

In four of the six runs the drill's own routers were too slow for some datagrams, so those figures are partly the drill's. The 22 Mbit/s is not: that run's routers dropped nothing.
