# T1. Jitter was taken for a queue, and waits grew without end

Status: partly fixed.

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

## The test

`jitter_is_not_taken_for_a_queue` in the simulator, and `jitter_that_shows_only_after_a_cut_takes_it_back` and `jitter_that_has_ended_does_not_hide_a_queue_for_good` in `sync/probe.rs`.
`mutants/timing.toml` takes out each part.

## Attempts to break it

The gaps come from the peers' clocks, so a new liar, `false-jitter`, feigns them to one side of the valley and hides them from the other. It ran against the first half of the fix, in six seeds each of four and seven nodes.
On links of 1 Mbit/s it did no harm. Under the jitter above it made two seeds of four nodes miss, by 1.1 s at most, where all six missed without the fix. With the whole fix, six shorter runs of four nodes stayed under 0.8 s.
Liars set the median only where they are most of a panel, and three of them [could hide a queue already](bug-t17-liars-on-thin-links.md).

A spell of 500 ms of jitter, followed by a surge on thin links, did no worse than without the fix. That the jitter was never forgotten was found by reading.

A second reader ran four and seven nodes on 0.5 and 1 Mbit/s, with up to 80 ms of jitter, beside `01c2cc0`. With room to spare, none of 40 runs of either missed, nor did one real run of each.
On links that are all but full, [both collapse in some seeds](bug-t8-backlogs-on-thin-links.md). At 385 readings a second, 8 seeds of 32 missed now, and 7 before; at 402, 18 of 50 in both. At 410, **42 of 76 missed now, and 30 before**,
and 36 with the taking back of cuts switched off. Chance gives such a difference about one time in twenty, but 120 further seeds bore it out. [The collapse has since been traced](bug-t8-backlogs-on-thin-links.md), and 23 of those seeds now miss, against 58 at `01c2cc0`.

## What it cost

A node with a full or jittery link sends up to twice as many probes. On `hamlet` its bytes stayed at 64 kB/s.

## What is left

A false cut in a node's first seconds, before it has measured the jitter, can still cost a change of author. Of 100 simulated runs of 6 s, one missed, at 3.4 s. With only the first half of the fix six did, at up to 9 s.
The expected failure is [`first-jitter`](../scenarios/known-issues/first-jitter.toml).

With 300 ms of jitter and a fifth lost, a trace showed an idle node cut to 16 kB/s on one or two gaps that were short by chance. In a trial, a node sent every probe twice until it had seven gaps for each peer, counted a gap up to four times as much until then,
and probed every 50 ms after a cut. None of 127 seeds then missed, against 6 of 32. But it was part of [a set of rules](bug-t8-backlogs-on-thin-links.md#what-else-was-tried) that made `satellite-three` worse, and was not kept.
A rule that a node cuts only if it has sent enough to queue on the slowest link left 4 of 32.
