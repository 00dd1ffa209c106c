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

A second reader had `oust` liars switch their votes on and off, in cycles of 1, 2.5 and 5 s, with far nodes at 200 ms and 20% loss. With three far nodes of seven, none of 30 runs missed, against five without the time for living authors.
With two far nodes and the longest cycle, 2 of 40 missed, at up to 6.1 s, against 4 without that time, and 4 where no node counts as far. With one far node of four, 5 of 30 missed, against 4 and 5, which is [T9](bug-t9-liars-oust-authors.md). One real run with three far nodes and the longest cycle took 2.5 s.
The planted bug `author-gets-three-strikes` was re-aimed at the changed line, and still triples both timeouts.

## What it cost

The reply to a probe has two more bytes, in version 1 of the wire. Far nodes are never authors, so near liars win a larger share of elections. The time for living authors took the median with three far nodes of seven from 3.2 to 3.7 s.

## What is left

The last two rows of the first table, which are [`satellite-one`](../scenarios/known-issues/satellite-one.toml) and [`satellite-three`](../scenarios/known-issues/satellite-three.toml). In 2 of 18 seeds with two far nodes, readings were saved in time but seen late, in up to 4.4 s.

Peers keep 16 rounds, which at the pace of a small valley last less than the far node's round trip, so it is often fetching when it is needed. Keeping 64 cut the misses with one far node of four from 5 of 12 to 1.
That was not kept, since liars could then make a node hold four times as many old vertices.
We then kept the further rounds only while their vertices took under 256 kB. That cut the misses from 10 of 18 to 2. But a node that returns also goes by those rounds when it chooses between repair and a fetch,
and [five nodes on radio modems](bug-t10-radio-modems.md) then missed in all of 18 seeds. With only far nodes choosing so, the misses were 5 of 18, and 8 of 36 on the modems, against 4 with no change. Neither form was kept.
Where every quorum needs a far node, [a change of author takes too many round trips](bug-t5-long-round-trips.md).
