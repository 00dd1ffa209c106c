# Can a round take fewer datagrams, and what is the work when cores are full?

The aims were half of a node's processor time in `valley` at no worse a p99, and no cliff when processors fill. **Both are missed.** A node now sends a quarter fewer datagrams at the same wait, and one cause of the cliff was in the drill.

All real runs are without AVX-512, on a machine whose load average was 100 to 250. So their counts hold, their processor times are rough, and their waits show only large differences. Each figure is one run. `4ee90389` has the switches and the counters. Its drill was built with little optimisation.

## Fewer ways for votes and certificates

Among 100 simulated nodes, votes and certificates were 517 of the 1,029 datagrams that a node sent in a second. A vote went twice to each of eight aggregators. Each of those could send the certificate to everyone, and everyone forwarded it to eight more.

A busy valley's echoes and heads now go to half the sample at first. Their certificates are forwarded to a quarter of the neighbours up to 128 nodes, and to half above. Repeats, timeout votes, readies, bare quorums, sites and valleys of under 32 nodes keep every way.
The trial's switches thinned all statements. These are simulated, with 15% loss and a quarter killed after 3 of 8 or 10 s.

| Nodes | Aggregators, forwards | Datagrams a second | kB/s | p50, ms | p99 | Each second's p99 once the dead are known |
|--:|---|--:|--:|--:|--:|---|
| 100 | 8, 8 | 1,025 | 478 | 205 | 471 | 336 to 390 |
| | **4, 2** | 773 | 432 | 206 | 478 | 324 to 362 |
| 256, with 1,000 gauges | 10, 10 | 524 | 209 | 278 | 453 | 403 to 425 |
| | 10, 5 | 469 | 196 | 280 | 478 | 425 to 450 |
| | **5, 5** | 394 | 182 | 282 | 453 | 435 to 454 |

With two levels votes have no copies, and the best of five aggregators has fewer of them than the best of ten. That cost about 25 ms after the deaths, and nothing before. So such a valley is thrifty only while it can spare a fifth of its voters, or is short of processor time.

Among 40 real nodes, datagrams fell from 975 a second to 833, and processor time from 153 ms/s to 150, which is within the noise. **We had expected a tenth.** The second run had more room, and woke 624 times a second for 476.
Under `foresight`'s strikes on 64 simulated nodes, the p99 rose from 0.97 to 1.06 s. That attack aims at timeout votes, which the trial thinned and the product does not.

## The trade between time and processors

These are the 100 simulated nodes, and 40 real ones at the same pace and lanes. All have the fewer ways.

| Change | Simulated p50, ms | p99 | Real CPU, ms/s |
|---|--:|--:|--:|
| None | 206 | 478 | 150 |
| A pace of 140 ms, not 100 | 228 | 502 | 131 |
| Rests of 4 ms, not 1 | 226 | 486, and 35 more in usual seconds | 147 |
| Rests of 8 ms, with three aggregators and one forward | | | 133 |
| Shards straight to every group's relay, and three copies of an offer | 205 | 475 | |

The slower pace's real run had the three copies too. It is the cheapest way to spend time: an eighth of a node for about 25 ms. By extrapolation, half a node would take a pace of over 300 ms, and so about 130 ms saved elsewhere.
**We found no time to spend.** A hop less for shards gained nothing, and we did not trace why. The tail is a dismissal's, which took 186 of its 424 ms. So the pace and the rests stay.

A head's vote on the next echo was not built. It costs 70 ms, for which a slower pace saves about a quarter of a node. Sharing datagrams and a third of a pairing would save less, now that a wave has half as many.

## The work when cores are full

132 real nodes ran `one-machine` on three cores with 590 readings a second. That leaves about as much time for rounds as 1,000 nodes have on 32 cores. These are counts for each node and second.

| | In usual seconds | In the two after a quarter died |
|---|--:|--:|
| Rounds | 1.0 | 3.0 |
| Pairings | 2.5 | 7.2 |
| Entries checked, for each that a vertex carried | 1.0 | 1.0 |
| Requests for shards | 0.5 | 17 |
| Probes and their replies | 17 | 11 |
| Turns, and steps | 31, 19 | 19, 17 |

**We looked for work that is done twice, and in usual seconds there is none.** No author was dismissed and no vote was repeated for the shortage. Only deaths make work: the rounds that a dismissal needs, and the shards of dead relays.
Among 200 nodes on eight cores at the full 2,090 a second, the deaths also brought readies and 50 requests for shards a second, for about ten seconds. We changed nothing for that.

| 132 nodes | Seed 1: p99, s | Seed 2 |
|---|--:|--:|
| As it was | 4.2, 4.7 | 9.9 |
| Four aggregators, and three or four forwards | 3.7, 4.0 | 4.7 |
| Those, and rounds put off by 2 paces, not 4 | 5.1 | |
| By 7 paces | | 6.2, 6.0 |
| Rests of 48 ms, not 20 | 4.3 | |
| The kernel's batch policy, and no checkers | 6.4 | |

Seed 1's thrifty runs also had longer retries and batches, and all but its first two runs had the nodes at a lower priority. Only the fewer ways were kept. The next section casts doubt on all these waits.

## The drill's gauges starved

At 1,090 readings a second the same valley fell off the cliff, to a p99 of 32 s. Yet rounds were sealed in 0.65 s, no vertex was full, and they carried only half of the load. The rest had not left the drill.
A full machine gives each thread an equal share, and the gauges of 44 nodes had one thread. In a second run each such thread ran for 91 ms a second and waited for 853, even with the nodes at a lower priority.

A drill now has a thread of gauges for each eight nodes, where it had one for each core and 16 at most. The same run then had a p99 of 15 s, and the one at 590 a second 4.4 s. What is left is three cores that are too few.
**That mends the measure, and makes no node quicker.** It may be what [held 700 nodes back](slowing-down.md#why-700-miss) on cores that were 83% busy, and a part of the 14 s of 1,000.
