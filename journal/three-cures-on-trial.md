# Three cures for late readings, which are not in the product yet

We traced several misses of the 3 s, and built a cure for each kind. Together they turned one sound test red: `radio_gauges_let_slow_processors_recover_from_a_pause` had a p99 of 6.9 s in seed 9. That is not traced, and a third of the simulator's tests had not run, so none was taken.

| Miss | Traced cause | Trial | Result in the simulator |
|---|---|---|---|
| [Links that turn long](bug-o20-sudden-satellite.md) | Correct authors were dismissed as stragglers, and the longer delay passed for a queue. We had wrongly suspected the timeouts | Blame a vertex only after a newer probe, and keep the rate if replies are delayed as much as probes | From 3 misses in 4 seeds to none in 6 |
| [A short slow spell](bug-o19-short-slow-spell.md) | A spell of under 4 s left its low rates behind | Drop that least length | From 2 in 12 to none |
| One node's path turns long | Its fetch had no parity for 4 s | Give the first piece parity while the uplink shows no queue | From 2 in 24 to none |
| A bare quorum stalls, as in [`survivors`](figures-of-1-0.md#the-stall-of-survivors) | In four traced runs, the nodes had echoed two authors in a term's first round. Those that did not know it sat out the whole wait for a certificate | End that wait early | Not run on 1,000 nodes |
| An author dies on long paths | One shard counts as life for a whole round | Time it out by its silence, in valleys of up to 16 nodes | The mean p99 of `all-far` went from 4.89 to 4.73 s, where 0.1.0 has 4.39 |

On real nodes only the first was tried. Its p99 went from 2.5 and 2.6 s to 1.9 and 1.8 s, so the old program did not miss there.

Seed 14 of `full-false-clock` was traced too. Two rates are cut to 75 of 125 kB/s and climb back slowly, and correct authors are then dismissed. Counting no grievances on a full uplink only took it from 6.4 to 5.3 s.
