# T1. Jitter was taken for a queue, and waits grew without end

Status: fixed.

## How it showed

Four nodes had 500 readings a second, 10% loss, no fault and no cap on any link. Each datagram took up to 150 ms longer, at random. The waits grew for as long as the run lasted.

| p99 over 40 s | `01c2cc0` | Now |
|---|--:|--:|
| 18 simulated seeds: over 3 s; median; worst | 18; 20 s; 34 s | none; 0.6 s; 1.4 s |
| Three real runs, side by side on a busy machine | 23, 20 and 21 s | 0.6 s in each |
| 18 simulated seeds on 1 Mbit/s, with 120 ms of jitter | 13; 4.4 s; 16 s | none; 1.1 s; 1.4 s |

## The cause

A probe that waited 50 ms and an eighth of a round trip counted as queued. By chance most of a survey waits that long, and by chance the second survey looks drained.
The rate was then cut to what the node happened to be sending, and the next false cut came before it had climbed back. Vertices left late, and correct authors were dismissed.

## The fix

A survey sends each probe twice. The copies leave together, so the gap between their arrivals is jitter, and never this node's queue. A wait under twice the panel's median gap is no queue.

That left two faults, since only surveys measured the gaps. A cut that was made on a few small gaps was never taken back. And jitter that had ended was never forgotten, so it hid true queues for good.
So an ordinary probe now goes twice too, if the last one waited, and for 4 s after a cut. When the jitter comes to explain a cut, the node learns its rate anew.

That still left a node's first seconds. With 300 ms of jitter and a fifth lost, a trace showed an idle node cut to 16 kB/s on one or two gaps that were short by chance.
So a node now sends every probe twice until it has seven gaps for most of its panel, unless it rests and has measured none. Until then a gap counts up to four times as much, and a cut is followed by a probe every 50 ms.

| [`first-jitter`](../../scenarios/first-jitter.toml) with 300 ms of jitter and a fifth lost, simulated | Seeds over 3 s | Worst p99 |
|---|--:|--:|
| Without this | 6 of 32, and later 5 of 24 | 7.3 s |
| Tried: no cut unless the node had sent enough to queue on the slowest link | 4 of 32 | 4.5 s |
| Tried: the wider margin alone | 1 of 48 | 3.5 s |
| Tried: the margin, and copies only after a first gap | 3 of 127 | 6.6 s |
| Tried: all three rules, with the gaps of all peers summed | 0 of 127 | 1.9 s |
| **Now** | 0 of 127 | 1.7 s in 64 seeds of a near form |

Three real runs had a p99 of 1.3 to 1.6 s, and three of `ad12451` beside them 1.3 to 1.9 s. So they show no harm, but none met the bug.

## The test

`jitter_that_is_yet_to_be_measured_is_no_queue` runs those 127 seeds. It was an expected failure, with the same assertion and seeds.
`short_first_gaps_let_no_jitter_pass_for_a_queue_though_liars_repeat_their_replies` guards the margin and the count. There are also
`jitter_is_not_taken_for_a_queue` in the simulator, and `jitter_that_shows_only_after_a_cut_takes_it_back` and `jitter_that_has_ended_does_not_hide_a_queue_for_good` in `sync/probe.rs`.
`mutants/timing.toml` takes out each part.

## Attempts to break it

The gaps come from the peers' clocks, so a new liar, `false-jitter`, feigns them to one side of the valley and hides them from the other. It ran against the first half of the fix, in six seeds each of four and seven nodes.
On links of 1 Mbit/s it did no harm. Under the jitter above it made two seeds of four nodes miss, by 1.1 s at most, where all six missed without the fix. With the whole fix, six shorter runs of four nodes stayed under 0.8 s.
Liars set the median only where they are most of a panel, and three of them [could hide a queue already](bug-t17-liars-on-thin-links.md).

A spell of 500 ms of jitter, followed by a surge on thin links, did no worse than without the fix. That the jitter was never forgotten was found by reading.

A second reader (a model) ran four and seven nodes on 0.5 and 1 Mbit/s, with up to 80 ms of jitter, beside `01c2cc0`. With room to spare, none of 40 runs of either missed, nor did one real run of each.
On links that are all but full, [both collapse in some seeds](bug-t8-backlogs-on-thin-links.md). At 385 readings a second, 8 seeds of 32 missed now, and 7 before; at 402, 18 of 50 in both. At 410, **42 of 76 missed now, and 30 before**,
and 36 with the taking back of cuts switched off. Chance gives such a difference about one time in twenty, but 120 further seeds bore it out. [The collapse has since been traced](bug-t8-backlogs-on-thin-links.md), and 23 of those seeds now miss, against 58 at `01c2cc0`.

A second reader found, by reading, that one liar could switch off the rules for a node's start. The gaps of all peers were summed, and a liar can repeat a reply at will. They are now counted for each peer, and the median counts.
As with the jitter itself, liars set it only where they are most of a panel. That reader ran a near form, which took the median of however small a panel.

| Simulated: seeds over 3 s; median p99; worst p99 | Without the rules for a start | With them |
|---|--:|--:|
| The harsher `first-jitter`, with a `false-jitter` liar | not measured | 0 of 64; 1.3 s; 1.9 s |
| `satellite-three` | 6 of 24; 2.9 s; 3.8 s | 5 of 24; 2.8 s; 3.6 s |
| `hamlet` with 400 gauges and a fifth lost | 36 of 72; 3.1 s; 8.8 s | 39 of 72; 3.0 s; 15 s |
| A start with 300 readings a second on 1 Mbit/s, 100 ms of jitter and 15% lost | 0 of 24; 1.8 s; 2.1 s | 0 of 24; 1.8 s; 2.6 s |

The misses are alike, but the worst seeds on full links are slower. That may be chance, since `ad12451` took up to 17 s on that `hamlet`, or the wider margin may hide a queue for longer.
The unit tests of `sync/probe.rs` now begin with a node that has measured its gaps. Their margin is then two, as it was, so they are as strict.

A third reader simulated the rules as they stand, on new seeds, and without [the rule on copies of shards](bug-t8-backlogs-on-thin-links.md#the-two-latest-rules-together). The two starts have 100 ms of jitter and 15% lost, and links so full that a hidden queue should show.

| Simulated: seeds over 3 s; median p99; worst p99 | Without the rules for a start | With them |
|---|--:|--:|
| A start of 16 nodes, so with a full panel, at 550 readings a second on 2 Mbit/s | 10 of 18; 3.2 s; 15 s | 5 of 18; 2.0 s; 13 s |
| A start of four nodes, at 350 readings a second on 1 Mbit/s | 1 of 18; 2.1 s; 3.5 s | 0 of 18; 2.3 s; 2.6 s |
| `full-false-clock` | 27 of 48; 3.4 s; 14 s | 26 of 48; 3.1 s; 16 s |
| Four nodes at 250 readings a second on 1 Mbit/s, with a `starve` liar | 31 of 48; 3.9 s; 9.8 s | 29 of 48; 3.7 s; 16 s |
| `hamlet` with 400 gauges and a fifth lost | 20 of 48; 2.8 s; 7.4 s | 22 of 48; 2.9 s; 13 s |

So the starts show no hidden queue. The worst seeds of the last three rows are again slower, and no trace was taken of them. But in 48 further seeds, that `hamlet` took 11, 12 and 16 s without the rules.
With the rule on copies as well, its worst of all 96 took 10 s. The rules were kept. No liar was aimed at the count of gaps in these runs.

## What it cost

A node with a full or jittery link sends up to twice as many probes. On `hamlet` its bytes stayed at 64 kB/s.
So does every node until it has its seven gaps, which takes 4 s or more among four nodes, and 20 s or more with a full panel of 15. Meanwhile a true queue must be longer to be seen through jitter.
