# T16. A node that lost most of its links or bandwidth served readings late

Status: partly fixed.

## How it showed

On 13 simulated nodes a stretch is cut off every 4 s, and the two busiest nodes fall to 1 Mbit/s for 6 s at a time. Readings were saved in time, but seen late. Slow disks did no such harm.

| The busiest nodes lose: seeds that missed; median p99, seen; worst | `65501da` | Now |
|---|--:|--:|
| Their bandwidth | 18 of 18; 5.5 s; 5.9 s | **1** of 31; 2.4 s; 3.4 s |
| The same in three real runs, side by side on a busy machine | 5.3, 4.5 and 1.5 s | 2.7, 2.3 and 2.2 s |
| 70% of their links | 3 of 18; 1.2 s; 4.5 s | 2 of 18; 0.9 s; 4.5 s |

We traced one of those last two seeds. Its node heard of no seal while the links were cut, so it had probably lost them all.

## The cause

Peers push shards, votes and certificates at their own rates, about 200 kB/s here for 30 kB/s of log. That overran the node's link, so its fetch got no more through than they did. Its own requests for repair added to the flood,
and its relaying filled its uplink. With links cut, it asked one unreachable peer after another for a piece, since a peer counts as active while it signs certificates.

## The fix

A node that is fetching, and whose whole panel fails to answer promptly, [*hushes*](../../docs/protocol.md#gossip). It asks its peers to pass over it, leaves the rounds, and only fetches the log, for as long as the valley seals without it.
A fetch also prefers peers whose own datagrams arrive.

## The test

`a_node_that_loses_its_bandwidth_usually_serves_readings_in_time`, `a_piece_is_asked_first_of_a_peer_whose_own_datagrams_arrive`, and `a_slow_fetch_hushes_no_node_that_one_peer_answers_promptly_or_that_the_quorum_may_need`.
`mutants/timing.toml` takes out each part.

## Attempts to break it

A hushed author is dismissed, so liars must not be able to hush a node by keeping vertices from it. Any correct peer's prompt reply prevents that.

The first form took a link that had just turned far for an overrun one, and such nodes then served readings 4 to 7 s late. A delay that nearly the whole panel shows alike now counts as the path's, and so does one that outlasts a second of hush.
A far link with much jitter can still be hushed for that second. A hush that went on for 2 s after the fetches had turned quick gained nothing.

A second reader (a model) found that **liars could feign a queue by asking to be passed over.** A survey took its majority of the active peers only, but counted the replies of hushed ones. While a vertex was overdue, five liars of sixteen nodes sufficed to cut a node's rate, if they replied first.
A peer that has replied now counts either way. The test is `liars_that_ask_to_be_passed_over_cannot_feign_a_queue`. By reading, the other uses of being active give such a liar no more than dropping what it gets would.

That reader also compared 18 seeds with `65501da`. With a thin node that the quorum comes to need, all miss in both, and are seen sooner now. With two thin nodes and two fickle liars, 6 miss against 5.
When two nodes of seven turn far, with 60 ms of jitter, 2 miss against 4, though the worst was seen after 4.0 s against 3.4 s. Those two were not traced.

A third reader found that **a hush can be replayed.** The link lets any datagram be replayed, and `Hush` had nothing in it to tell its age. A trial build took some peers as asking all the time, on seven nodes with round trips of 60 to 140 ms and a fifth lost.
With two, three, five or all such peers, the median p99 of five seeds rose from 0.5 s to between 1.2 and 1.9 s. When two authors also died it rose from 1.0 s to between 2.1 and 2.6 s, and 6 of those 20 runs missed, at up to 5.1 s. Nothing but time was lost.
A `Hush` now names the sender's newest seal, and is honoured only if that is newer than in its last one. A node stays hushed only while a seal comes every 0.5 s, so true requests still follow each other in time.
The test is `a_replayed_hush_keeps_no_node_out_of_the_rounds`. In 15 seeds each of `flapping` and of three other valleys with thin or far nodes, the same seeds missed as before. A fourth reader read this mend and found no fault: it only honours fewer requests, and a liar's round counts against that liar alone. That reader ran the swarm's 17,000 seeds on it, and built no attack.

A fifth reader **broke it with a whole series.** Each request of a long hush is newer than the one before. So a peer that had missed them, or had restarted since, honoured them all if they were replayed in order, for 0.7 s each and however old they were.
A request now counts only if its seal is at most 4 s of rounds behind the receiver's. The test is `an_old_hush_that_is_replayed_in_order_keeps_no_node_out_of_the_rounds`.

A later reader sent one node series of 15 requests, with seals from 1,000 rounds ahead to 50 behind. Those up to 40 rounds behind, which is 4 s, were honoured, and the older ones were not. One that named the last round of all wore off, and another peer was served no less for any.

## What it cost

Version 1 of the wire has one more message, `Hush`. A quorum that suddenly needs a hushed node waits up to 0.5 s for it, and for its fetch.

## What is left

[`flapping`](../../scenarios/known-issues/flapping.toml) still misses in about one seed of thirty, and in every seed at half that bandwidth, which is [its expected failure](../decisions/expected-misses.md). Valleys of over 128 nodes have neither part of the fix, since a node there hears from few peers, and would have to ask a thousand.
[`large-and-thin`](../../scenarios/known-issues/large-and-thin.toml) is the expected failure for that. Among 129 nodes, one that had 0.5 Mbit/s for 11 s served readings 9.3 and 10.0 s late, in two seeds.
Among 128 it took 9.6 s in both, so the hush is no cure at that size either, which was not traced. At 1 Mbit/s and twice the load, both seeds missed among 129, at 7.8 s, and one among 128, at 5.8 s.
Requests that a peer has missed, or has forgotten in a restart, can still be replayed to it once each, until the valley has sealed 4 s of rounds more.
At 0.5 Mbit/s a trace showed the uplink still full for 1.3 s after the node had hushed, since it believed in 740 kB/s. In a trial it learned its rate anew on hushing, and asked its panel before it began to fetch.
That took the median p99 of ten seeds from 5.1 to 4.3 s, and all still missed. It was part of [a set that was not kept](bug-t8-backlogs-on-thin-links.md#what-else-was-tried).
At 0.5 Mbit/s the link brings about 52 kB/s of fragments, and the log grows by 29. In the trace the hush began 1.9 s after the link shrank, and a whole piece takes another second. The first piece also waited for a peer that was cut off.
Three more trials, of six seeds each, left every seed over the limit: a hushed node serves no history (4.9 s); it asks for ten fragments of one piece at a time (4.5 to 4.6 s); it gives up a silent peer once others reply promptly (4.8 s).
A follower asks several nodes, so one late node does not delay a gate.

[Sync-only mode](../decisions/laggards.md) has since replaced the hush, at every size. The median of three seeds of `large-and-thin` fell from 9.7 to 3.6 s, and two of them still miss. `flapping` is as it was, with one miss in ten seeds.

## Six more trials

We traced seed 11 of `flapping`, at 4.9 s. The node's downlink overflowed, and its retry stayed at 47 ms for 2.5 s more. So it gave each piece to another peer every tenth of a second, dropped the late answers, and filled its own link.

No cure for that gained anything in 18 seeds, where the mean p99 is 2.66 s. Release 0.1.0 has 2.46 s in the first 12, and misses in one of them, as we do.

| Trial | Mean p99 | Seeds that miss |
|---|--:|--:|
| None | 2.66 s | 1 |
| Take fragments from peers that have timed out | 2.63 s | 1 |
| Shrink the window on leaving the rounds | 2.61 s | 2 |
| Add no target while the first piece is failing | 2.61 s | 2 |
| Double a piece's wait at each failure | 2.65 s | 3 |
| Lengthen all waits at the first late answer | 2.62 s | 1 |
| Give the first piece parity only on long paths | 2.79 s | 5 |
