# How does a large valley get out of a full backhaul?

At 1,000 real nodes, `full-backhauls` never recovered: 25 s after the links were wide again, they were still offered two to three times what they carry. And the throttle that should have cured this did harm of its own.
In `backhauls`, the hellos of the start filled the links for a moment, and 86% of the nodes were then throttled until 21 s into the load. That doubled the bytes, and dismissed two correct authors. Jitter and pauses throttled over half of the nodes with no cap anywhere.

## The trace

We printed each second's bytes by kind, and the share of throttled nodes, for 1,000 simulated nodes whose backhauls narrow from 25 to 3 Mbit/s for 10 s.

- **The throttle was on at random.** A node with no lane made one wide survey in 30 s. So 60% held their rounds and believed in a round trip of 600 ms, and the others believed in 40. Each half timed out on the other's authors.
- **New authors came from the half that knew nothing.** They wrote the whole backlog at once. Their lanes had looked empty, so offers took 32 Mbit/s as well. The links filled again, and the next authors did the same.
- Retries offered 90 Mbit/s in the first seconds. [The budgets](a-budget-for-each-site.md) cure that, and all figures below include them. They were not enough by themselves.

## What was tried

Switches came before any design. These are 400 simulated nodes, one run each, with the links wide again from 13 s on. The figures are thousands of readings that wait.

| Throttle | At 16 s | 20 s | 22 s | Dismissals |
|---|--:|--:|--:|--:|
| As it was | 26 | 30 | 27 | 27 |
| None | 26 | 32 | 34 | 25 |
| Only authors measure, and they only shrink their vertices | 26 | 22 | 12 | 20 |
| **All nodes, all the time** | 23 | 12 | **1** | 15 |

So the throttle works if all nodes agree on it. We had expected to need a better measurement, and what we needed was a common one.

| Design | Verdict |
|---|---|
| Every node surveys often | Not built. One survey by each is 50 Mbit across the middle |
| Authors tell of a queue in their vertices | Not built. It changes the wire, and three lying authors could hold the valley for their whole terms |
| A few members of each site tell the rest | Not built. Liars are most of nine such members in one site of seven |
| **A stall is the signal,** as a timeout is in TCP | Built. Every node sees the same seals, and it costs no datagram |

After 3 s with no seal, a valley of over 48 nodes in sites *resumes*: one round at a time, with vertices of half their earlier size that grow by a quarter in each round. That ends 3 s after the last round whose vertices were mostly full, or once they are nearly as large as they may be.
All nodes read both from certified vertices. A second stall within 30 s shows that the rounds alone are too much, and resuming then lasts 30 s. A node that finds that the stall was its own alone does not resume.

Above 128 nodes only authors survey. A queue that they find limits their vertices, and holds no round. With no sites, such a valley looks for none.
In `ambush` at 1,000 real nodes, one stall had let any single late reply count. The liars answered after three of their own round trips, which raised everyone's, and 77% of the nodes were throttled.

| 300 simulated nodes, one run each | Thousands waiting at 18 s | 20 s | 22 s | Dismissals |
|---|--:|--:|--:|--:|
| The budgets alone | 30 | 22 | 13 | 18 |
| Resuming, with timers as they were | 14 | 6 | 0 | 18 |
| **Resuming, with timers that follow the panel's median up to 600 ms** | 15 | **1** | 1 | **8** |
| That, from a stall of 2 s | 18 | 14 | 1 | 8 |

At 150 nodes the old throttle recovered about as soon as the new, since a node there surveys every 4.5 s. Offering authors less while throttled gained nothing in one seed and lost 4 s in the other, so it was dropped.

**What liars gain.** If they can stall the log for 3 s, they can have it run one round at a time for 30 s, and keep the timers at a round trip of 600 ms where they are most of a panel. On wide links, 400 nodes that were throttled throughout still saved within 0.7 s.

## Jitter and pauses

A site's first reply to a survey stood for the site. With 300 ms of jitter, the first of five is still about 200 ms late. After a pause of the surveyor's machine, every far reply is.

Probes that leave together wait alike in a queue, and a queue that matters is still there half a second later. So above 48 nodes a queue counts once two surveys in a row have found it, each with a site's first two replies within an eighth of their wait.
A lone reply counts too, since a full queue drops the rest. In `rough-sites` at 150 simulated nodes, that alone took the throttled nodes from 6% to none, and the dismissals from six to none. It costs a true queue half a second.

## On 1,000 real nodes

These are single runs on 40 machines. The second column has the budgets too, and its hosts withheld 13 to 23% of the time where the first's withheld 3 to 7%.

| Scenario | Before | After | Aim |
|---|--:|--:|--:|
| `full-backhauls`: p99 from 10 s after the links are wide again | 22.3 s | **0.75 s** | 3 s |
| `backhauls`: p99 | 1.34 s | **0.95 s** | 1 s |
| Its busiest backhaul, and the nodes that were throttled at first | 19.2 Mbit/s, 86% | 12.0 Mbit/s, none | |
| `dark-sites`: p99 | 1.5 s | **4.9 s** | 3 s |
| Its last node was level after | 54 s | 42 s | |

The backlog of `full-backhauls` was gone 9 s after the links had widened, so that aim is met with little to spare.
`dark-sites` got slower in the surge, in which no node was throttled. The busiest machine was 92% busy against 74%, and nodes waited for a core for 45% of the time against 30%. That points to the hosts, but one pair on different machines cannot show it.

Later runs took turns on the same machines. The new program was `d961253d`, which has the other cures too, and [some that were then taken out](bare-quorum-among-liars.md#why-they-were-taken-out).

| p99, s | Before | After |
|---|--:|--:|
| `full-backhauls` | 21.8 | 1.2, **6.9**, 0.6 |
| `backhauls` | 3.6 | 0.73, 0.66, 0.90 |
| `dark-sites` | 1.7, 1.7 | 1.2, 1.1, 1.3 |
| Its last node was level after | 36, 41 | 30, 40, **57** |

So the slow `dark-sites` did not recur, and **the last node catches up no sooner than before.** In the run of `full-backhauls` that missed, headers of dismissed authors and then offers took 20 and 90 Mbit/s, and the backlog lasted 17 s.

## Long paths pay for it

An independent test of the finished change found a regression. All our trials had paths of 5 to 25 ms, where a round takes a third of a second. We had reckoned the cost of a needless resumption in rounds, and long paths make each of those take seconds.

| A cut of 4 s between sites, with no cap. One run each | Before | After |
|---|--:|--:|
| 49 real nodes, 300 to 400 ms each way: p99 | 10.2 s | **16.4 s** |
| Until readings took their usual time again | 7 s | **27 s** |
| 52 simulated nodes, 40 to 120 ms, two cuts: p99 | 6.2 s | **9.2 s** |

On paths of 5 to 25 ms it costs 1.5 s. By the code, a stall alone holds the rounds and shrinks the vertices, and those grow by the round, not by the second.
The likely cure is to keep the common start and to end it on evidence. Authors survey meanwhile, so one that finds no queue in two surveys could write at full size at once, and large vertices already end the resumption for all.
A backlog too small for those would need a further sign, and the held rounds of long paths might overlap as far as the least round trip explains. Neither is tried, and both must still pass `full-backhauls`, which has 1 s to spare.

## Late replies on long paths

We took another way, which leaves short paths as they were. Where most sites are 60 ms away or more, a stall counts only if replies from other sites came late in it, for half a second or longer. A cut loses replies and delays none, and those that a pause holds up all come at once.

| Option | Verdict |
|---|---|
| End the resumption once authors find no queue | A backhaul that has just widened has none either, and that is when the backlog fills it again |
| No resumption after a stall in which no quorum was heard | Among 1,000 nodes, one node seldom hears every site in 2 s even with no cut |
| Count a stall only after a dozen round trips | Cures a cut of 4 s, and not one of 20 s |
| Ask for late replies on all paths | Nodes that get few replies would disagree, and a needless resumption costs short paths only 1.5 s |

| Simulated, one run each | `48088cfe` | A stall alone | With late replies |
|---|--:|--:|--:|
| 49 nodes, 300 to 400 ms each way, a cut of 4 s: p99 | 10.4 s | 15.2 s | **8.9 s** |
| The same with 550 to 650 ms | 18.3 s | 31.2 s | **17.2 s** |
| 52 nodes, 40 to 120 ms, two cuts | 6.2 s | 11.4 s | **5.8 s** |
| `full-backhauls` on 130 nodes, 40 to 80 ms: p99 from 10 s after the links are wide | 2.8 s | 1.4 s | **1.4 s** |

It has not been run on 1,000 nodes with long paths.

## What is left

- **While the links are narrow, nothing is saved.** With 400 nodes that need 12 Mbit/s, 14 is harmless and 9 stops the log, with any throttle. In the first two seconds, repeated offers take 8 to 10 Mbit/s by themselves. And the least vertices make a burst that overflows a queue of 250 ms.
- Up to 48 nodes the stamps are unchanged, and so are their false alarms from a few full downlinks.
- The start of 1,000 nodes still sends 300 Mbit of hellos and answers across the middle, since each needs a quorum's own answers.
