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

## What the simulator then showed

All figures here are simulated, in ten sites with 15% loss, and each is one run. Bytes are what the busiest backhaul is offered. The table of kinds had left out pings and frames, and now has them.

**A calm valley does not grow, and the 22 Mbit/s was not reproduced.** On links with no cap, 100, 200, 400 and 1,000 nodes offer 12.2, 13.3, 12.1 and 12.2 Mbit/s. The last ran on 40 modelled machines at half speed.
We had expected slow votes to go straight to the root aggregators, but none did, even among 400 nodes at under a quarter of the speed.
The real nodes sent 42 more datagrams a second than the simulated ones, and a search of the mesh that never ends would send about 30, and 9 Mbit/s across the middle. They had also been through a flooded start, which leaves peers missing. That fits, and proves nothing.

**The start made `backhauls` slow, and the deaths did not.** Batches of hellos that grow with every answer grow until the backhaul overflows. The slow readings came before the kill, and waited for their authors, as they do under the throttle.

| Each row adds a change | `backhauls` with 400 nodes for 12 s, p99 | Pings and frames in its start, Mbit | Probes in the second of the kill, Mbit | 300 nodes restart behind 8 Mbit/s, p99 |
|---|--:|--:|--:|--:|
| Hellos paced by all answers | 2.67 s | | | 18.5 s |
| Only by answers that met no queue, while others start too | 0.73 s | 19 | 4.2 | |
| In a dense mesh, a peer that was never heard has the benefit of the doubt | 0.90 s | 8.6 | 4.5 | 18.2 s |
| That is judged at the second datagram, searches there ask one neighbour at a time, and a node greets its own site first | | 0.03 | | 10.9 s |
| A large site's probes stay at home in trouble too, and its surveys are brief | | | 1.4 | **18.2 s** |

The 0.03 was measured with the fifth change too. That change seemed to cost the restart 7 s, so we ran `87115f27` and `2d2c3fa2` on more seeds, with 20 s between the start and the load.
The one seed had misled us, and the last column above says little. `backhauls` ran for 10 s here, with the kill after 4.

| | Seeds | Without the probes' change | With it |
|---|--:|--:|--:|
| The restart of 300, p99 in s: median and range | 12 | 15.5, 12.8 to 17.2 | 11.5, 10.3 to 17.2 |
| `backhauls` with 400 nodes, p99 in s | 6 | 0.68 to 1.00 | 0.52 to 0.78 |
| With 1,000 nodes, p99 in s | 3 | 1.08, 1.29, and one that outlasted our limit of 90 s | **1.09, 1.49, 1.43** |
| Their backhaul, Mbit/s | | 25.8, 17.7 | 17.8, 14.0, 18.4 |
| Of that, probes | | 7.7, 4.6 | 2.0, 1.7, 2.3 |

So 1,000 simulated nodes still miss the 1 s, and the probes' change saves them bytes but no time. Timeout votes still leave their sites one by one, which takes 0.6 to 1.7 Mbit/s.

- **Hellos.** A fixed budget for the valley would have suited only one width of backhaul, and would have made a lone restart take 20 s. A node knows that it is not alone from the hellos that it gets.
- **The mesh.** A peer that had never been heard was missing after two datagrams. That began a search of the whole valley, which gave a route to every other such peer without trying it directly. That would explain the real nodes' 33 relayed peers.
  A node with a route also searches whenever its status is read, so a monitor could have kept this going. A node that has heard 32 peers or fewer, or under two thirds of those that it has tried, behaves as before.
- **Probes.** When an author died, every node asked its whole panel twice at the same moment.

**A large valley can collapse, and that is open.** With the first two changes, 1,000 nodes behind 50 Mbit/s were given their load 6 s after their start, before the hellos had ended. For the 16 s that we let it run, the backhaul stayed full.
In their worst seconds repairs offered 71 Mbit/s, certificates 48, votes 18 and sums 18. Each is a retry that a node makes for itself: scouts double until a whole site asks, a vote's third attempt leaves its site, and a late vote or a probe is answered with certificates.
So a full backhaul makes every node late, and late nodes keep it full. The cure would be a budget for each site's retries. But those retries are what frees a correct node in a site that liars own, so it needs trials against both.

## The question again

Do the cures above bring `ten-sites` and `backhauls` within their aims on 1,000 real nodes? And since the same machines can say so, have fewer ways and a leaner wire moved the cliff of `moving-flood` at a fifth of a core, beside `8bd0aed1`?

**No.** These are single runs of `933b90de` on 40 machines, with about 35 s to settle. Every reading was saved, and no log forked.

| Scenario | Saved, p99 | Seen, p99 | The busiest backhaul, Mbit/s | Datagrams that a router of the drill dropped |
|---|--:|--:|--:|--:|
| `ten-sites` | 4.6 s | 19.6 s | 59 | 136,000 |
| `backhauls` | 16.9 s | 16.8 s | 27 | 72,000 |

Both are worse than before the cures, where the simulator says that they are better. Neither run can tell the product's share from the drill's: in each, one router dropped far more than in any earlier run, on machines that were up to 88% busy.
A router is one thread beside 25 nodes and their gauges. The next run should give the routers machines of their own. It should also take turns with the earlier program, since these were other machines.

`moving-flood` ran once with each program on the same 24 machines, at 0.19 of a core a node and with no sites.

| | p50 | p99 | kB/s | Datagrams a second | CPU, ms/s |
|---|--:|--:|--:|--:|--:|
| `8bd0aed1` | 3.5 s | 10.0 s | 861 | 1,028 | 111 |
| `933b90de` | 4.5 s | **15.0 s** | 786 | 938 | 113 |

**The cliff stands, and may have grown.** One pair cannot say, since earlier runs of one program gave 6.3 to 12 s. Fewer bytes and datagrams bought no processor time here. That is not traced.

[Later runs](many-machines-for-2-0.md) found no such regression in three pairs, and repeated the sites with the routers on machines of their own.
