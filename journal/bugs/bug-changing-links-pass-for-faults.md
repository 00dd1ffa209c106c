# Links that turned long, or recovered, passed for slow authors and queues

Status: mostly fixed.

## How it showed

The outside check found that readings were late when [all links turned slow](bug-o20-sudden-satellite.md), and [after a short slow spell](bug-o19-short-slow-spell.md). An expected failure showed a node that served nothing for 3 s after its own path had turned long.

## The causes and the fixes

- **Correct authors were dismissed as stragglers.** We had suspected the timeouts, but the trace shows those held back as they should be. Three vertices of each author are on their way at any time, and three slow ones cost a lane. A vertex now counts as slow without excuse only if a probe that left since its round began has had a quick reply.
- **The longer delay passed for a queue,** which cut every rate to under a third for a second. But a queue on a node's uplink delays only the probe, and a longer path delays the reply just as much. If that holds to within a sixteenth for every delayed peer of a survey, the rate is left alone. Paths with much jitter are still cut, and restored by the second survey.
- **A spell of under 4 s left its low rates behind.** That least length was there so that a node's own draining queue would not pass for the end of a spell. It is gone, since such a node is only cut again. In 18 seeds each, `thin-backlog` and `full-false-clock` had the same medians and misses without it.
- **A fetch had no parity on a path that had turned long,** since that passes for a queue on the downlink for 4 s. A piece of 85 entries took three round trips. The first piece now has parity while the uplink has shown no queue. Without that condition, the median of `flapping` rose from 2.4 to 2.6 s.

| Simulated | Seeds that miss, and the mean, before | After |
|---|--:|--:|
| `sudden-satellite`, the first fix alone | 3 of 4 | 0 of 6; 2.2 s |
| The same with the second | | 0 of 6; 1.8 s |
| `thaw`, to resume | 2 of 12; 2.6 s | 0 of 12; 1.4 s |
| A path that turns long, to be seen, by the last fix | 2 of 24; 1.7 s | 0 of 24; 1.2 s |

## The tests

The simulator's `changing_links` has two former expected failures with all their seeds, and `links_that_turn_long_cost_no_node_its_rate_or_its_lane`. A path that turns long still misses in one seed of 255, where a request is lost twice.
