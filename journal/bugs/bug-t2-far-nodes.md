# T2. A few far nodes turned one author's restart into 5 to 40 s without a seal

Status: partly fixed.

## How it showed

Some nodes were behind a satellite, 300 ms each way, and the rest near each other. One author restarted every 10 s. The simulated figures are of 18 seeds: those with a p99 over 3 s, the median, and the worst.

| Far nodes | `01c2cc0` | Now |
|---|--:|--:|
| Two of seven | 18; 7.1 s; 7.9 s | none; 2.0 s; 2.4 s |
| The same in three real runs, side by side on a busy machine | 7.3, 7.6 and 7.4 s | 2.1 s in each |
| One of five, 120 ms away | 14; 5.5 s; 5.8 s | none; 1.3 s; 1.4 s |
| One of four | 18; 6.9 s; 7.6 s | **10**; 3.0 s; 5.9 s |
| Three of seven, so that every quorum needs one | 18; 15 s; 40 s | **18**; 3.7 s; 7.3 s |

## The cause

Every timer followed the node's own round trip, so a far node's were ten to fifteen times those of the others. Its better ticket arrived after the near nodes had begun to echo another's vertex, and split the echoes.
Only a timeout certificate ends a split, and that waited for the far node's certificate timeout, which was 7.7 s.

## The fix

The reply to a probe carries the sender's own round trip. A node whose round trip has for 4 s been over twice its peers' median, plus 50 ms, is *far*. It stands in no election, and takes their round trip for its timeouts.

While the quorum needs its echoes, it still gives an author the time of its own round trip, if it has had a sign of life from that author within two round trips. The next section but one says why.

## The test

`nodes_behind_a_satellite_do_not_hold_up_a_change_of_author` and `far_nodes_do_not_help_liars_to_dismiss_correct_authors`. `mutants/timing.toml` takes out each part.

## Attempts to break it

**The first form of the fix let liars dismiss correct authors.** Two new liars tried: `oust` votes against every correct author and for nothing else, and `false-trip` also claims a round trip of zero.
With two such liars and three far nodes among seven, rounds go at the far nodes' speed. On the near nodes' timers they timed out, and their votes and the liars' made certificates.
These are 12 seeds of a minute, at 200 ms each way and 20% loss:

| | Dismissals: median; most | Worst p99 |
|---|--:|--:|
| No node counts as far | 0; 1 | 3.4 s |
| The first form | 3; 13 | 8.7 s |
| A longer certificate timeout at far nodes (9 seeds) | not counted | 8.8 s |
| More time for an author that was heard within one round trip | 0; 4 | 11.8 s |
| Within two | 0; 1 | 3.9 s |
| **The same, but only while the quorum needs the far node** | 0; 1 | 3.9 s |

The last row spares two far nodes of seven the 0.7 s that the row above it cost them. A liar that votes in spells, `fickle`, gained nothing from that in eight seeds.

The false claim itself added little to `oust`, on 4, 7 and 13 nodes with even, uneven and satellite links. The median lies among the correct nodes' claims unless liars are most of a node's samples, which in a large valley
they are for about one node in eleven. Such a node stands in no election and times out early, but so few make no timeout certificate with the liars. On 61 nodes with 20 such liars, three seeds took 1.6 s with the fix and without.
Liars that claim a long round trip can keep a node from counting as far, which by reading brings back the old waits and no worse.

A second reader (a model) had `oust` liars switch their votes on and off, in cycles of 1, 2.5 and 5 s, with far nodes at 200 ms and 20% loss. With three far nodes of seven, none of 30 runs missed, against five without the time for living authors.
With two far nodes and the longest cycle, 2 of 40 missed, at up to 6.1 s, against 4 without that time, and 4 where no node counts as far. With one far node of four, 5 of 30 missed, against 4 and 5, which is [T9](bug-t9-liars-oust-authors.md). One real run with three far nodes and the longest cycle took 2.5 s.
The planted bug `author-gets-three-strikes` was re-aimed at the changed line, and still triples both timeouts.

## What it cost

The reply to a probe has two more bytes, in version 1 of the wire. Far nodes are never authors, so near liars win a larger share of elections. The time for living authors took the median with three far nodes of seven from 3.2 to 3.7 s.

## The second fix

That left the last two rows of the first table, and far nodes that served readings late. Traces showed three causes beside [the slow change of author](bug-t5-long-round-trips.md), which is now shorter too.

- **A far node was nearly always fetching.** Peers kept 16 rounds, which in a small valley last less than its round trip, so one lost shard could not be repaired. The first fix had also put its wait for repair on the near nodes' timers.
  A node that fetches votes for no seal. Peers now also keep the rounds that they saw sealed in the last 3 s, while those are small, and a far node gives repair its own round trips.
- **A far node timed out on a term before its ticket could come,** when it had made the certificate and so began the term first. It now gives a term with no author the time of a living one.
- **A node that had just turned far stood in elections** for the 4 s that it takes to be sure. It now stands last meanwhile.

Earlier tries kept 64 rounds, by count. A node that returned to [five nodes on radio modems](bug-t10-radio-modems.md) then tried to repair rounds that it should have fetched. Rounds that are kept by the clock change nothing where rounds are slow.

| Far nodes: seeds that missed; median p99, saved; worst | `65501da` | Now |
|---|--:|--:|
| One of four | 9 of 18; 2.7 s; 5.5 s | **1** of 31; 2.6 s; 3.3 s |
| Three of seven | 18 of 18; 3.5 s; 6.6 s | **6** of 18; 2.9 s; 5.2 s |
| Two of seven, the rest on a local network: the worst 10 s or stretch, saved or seen | 18 of 18; 5.2 s; 9.5 s | none of 4; 2.7 s; 2.7 s |
| The same in three real runs, side by side on a busy machine | 3.7, 5.2 and 5.4 s | 2.3, **5.4** and 2.2 s |

The test is `far_nodes_keep_up_with_a_valley_that_seals_many_rounds_in_their_round_trip`. The puppet's `long_paths` tests the last two causes. A node holds up to 512 KiB more of entries, and the certificates of up to 112 more rounds.
To have a far author resign was tried, and made all three valleys worse, since that is one more change of author.

A second reader found that **the kept rounds tripled the processor time** of a simulated valley of seven with quick rounds, from 1.4 to 4.2 s. Every step weighed them all, and every new certificate shed them all again.
They are now weighed once for each seal, and shed once. That took a debug build from 6.4 to about 3.8 s with the same latencies. It was measured with a profiler. The two tests in `machine/shed.rs` hold the node to both.
By reading, the 512 KiB count only whole vertices, so liars can add parts of vertices, but no more than reach the node in about 3 s.
A third reader ran seven scenarios, three of them with liars, in three seeds each, with and without that saving. Their latencies and bytes were the same.

The second reader ran the outside check's `far` once, with a debug build, 30 gauges and two cores that were never idle. One stage of nine missed, at 3.08 s, with five far nodes of thirteen and an author restarting. Nothing else broke, and memory peaked at 32 MB.
Whether the first fixes had made that plan worse was not settled. The first cause above is one way in which they could have.

## The third fix

- **Far nodes helped to dismiss the authors that had not failed.** They gave a certificate the time of their peers' round trip, though it could come no sooner than their own. One dismissal then followed another, for 7 s. A node now waits two of its own retries at least.
- **A far node entered rounds at a slow pace of its own,** up to 0.7 s after their vertices had come. It now enters a round as soon as it holds them all.
- **A lost vertex was asked for two round trips late.** A distant author's vertex is now asked for once its next one has overtaken it.

| Simulated, with [the fixes of the election](bug-t3-links-turn-slow.md#the-third-fix): seeds that missed; median p99; worst | Before | Now |
|---|--:|--:|
| One of four | 2 of 24; 2.6 s; 3.3 s | none of 32; 2.3 s; 2.8 s |
| Three of seven | 5 of 24; 2.8 s; 5.2 s | **9** of 32; 2.9 s; 5.3 s |
| Two of seven, the rest on a local network. Now is with the first cause alone | 3 of 24; 2.3 s; 6.8 s | none of 24; 2.3 s; 2.5 s, but one was seen at 3.05 s |

The puppet's `long_paths` has a test for each cause. The first form of the second fix entered a round once most lanes had a vertex, and **a liar could use that**: the far node then timed out on an author that was a little behind, and `far-ouster` missed in 27 of 32 seeds.
It now misses in 13, against 11 before.

The outside check's `far -nodes 7 -gauges 100 -seed 23`, which had failed, was run once, with a development build on full cores. It passed: an author's restart had a p99 of 1.6 to 1.8 s with two far nodes, and 2.8 to 2.96 s with three.

## What is left

[`satellite-three`](../../scenarios/known-issues/satellite-three.toml) is no better, and it and [`satellite-one`](../../scenarios/known-issues/satellite-one.toml) at 20% loss are still expected failures.
Three of five traced misses came just after the links had turned far. The far nodes took the new delay for a queue, and cut their rates to as little as 16 kB/s for a second or two, while some were authors.
A survey's probes arrive within 10 ms of each other there, which would rule out so low a rate. That was not tried. In the other two, a change of author took all of the 3 s with no misstep.
