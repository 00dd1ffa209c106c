# O19. A short spell of slow links can leave the sending rate low

Status: [fixed since](bug-changing-links-pass-for-faults.md).

## How it showed

[The outside check](../reports/outside-check.md#at-edfd33b8-and-after) ran `chaos -nodes 7 -gauges 100 -wire` with seed 111 at `edfd33b8`. All nodes had restarted while datagrams took up to 3 s. The links then returned to 40 ms and 20% loss, with exactly a quorum left.
One seal came after 1.6 s. None came for the next 4 s, in which all three authors were dismissed, though they were alive and correct. The first new reading took 7.1 s, where P19 promises 5 s, and the next stage had a p99 of 3.3 s. Nothing was lost.

The cores were full in that run, but the simulator shows such a miss with a core for each node. In [`thaw`](../../scenarios/thaw.toml), seeds 10, 34, 38 and 39 of the first 100 resume after 5.3 to 5.6 s, and the median is 1.9 s. `d8c11eed` has the same figures.
Seventeen like spells on real nodes all resumed within 3.4 s. With spells of 1, 2.3 and 3.5 s, none of 20 simulated seeds each missed.

## The cause

The spell's delays pass for a queue, and cut a node's sending rate to as little as 16 kB/s. [The fix of U2](bug-u2-o5-after-a-slow-spell.md#the-fix) has a node learn its rate anew, but only if it has seen the long round trip for 4 s.
The first slow replies take seconds to come, so a spell of 6 s is seen for less than that. In a trace of seed 10, every round trip was back under 80 ms within a second. But four of the five nodes sent at 52 to 190 kB/s, against over 400 before the spell,
and for two seconds gained only 7 to 17 kB/s a second. The backlog's vertices then have to spread at those rates. The real run's rates were not recorded, so that it had this cause is inferred.

There is a second cause. A node remembers how long its last four rounds took to be echoed (`votings`, in `timers.rs`), and those of the spell took 1 to 4 s. Only new certificates replace them, so they outlast the spell.
In a trace of seed 188 with the rates learned anew, the round trip was under 80 ms, but the wait for a certificate was 3 to 6 s. All five nodes stayed in one round for over 2 s, and the valley resumed after 5.3 s. No change to that wait was tried.

## What was tried

In `measured`, in `timers.rs`, the rate was learned anew after a spell of 2 s, and not 4. Then none of the first 40 seeds of `thaw` missed, against four.
No harm showed with a spell of 4 s (30 seeds), in `hamlet`, `rising-hamlet` and `tardy-starve` (10 each), or in `thin-backlog`, `thin-starve`, `full-false-clock` and `flapping` (6 each).

A second reader (a model) ran seeds 101 to 220, also with the spell cut to 5 s, and also with the rate learned anew after a spell of any length. The table has the seeds that missed, and the median and worst time to resume.

| The rate is learned anew after | `thaw` | `thaw` with a spell of 5 s |
|---|---|---|
| 4 s, as shipped | 188, 202, 214; 2.2 and 5.9 s | 190, 213; 1.6 and 5.3 s |
| 2 s | 188; 1.3 and 5.3 s | 190, 201, 213, 218; 1.5 and 6.1 s |
| any spell | 188; 1.3 and 5.3 s | none; 1.2 and 4.4 s |

The gain is real. In seed 10 the four slow nodes sent at 330 to 1,570 kB/s a second after the spell, against 52 to 190. But 2 s only moves the fault to a shorter spell, and neither change touches the second cause.

With a spell of any length, ten seeds each of `hamlet`, `rising-hamlet`, `thin-backlog` and `full-false-clock` missed in the same seeds as before, with the same median and worst p99, and 674 seeds of the swarm passed.
But that drops the only guard against taking a node's own draining queue for the end of a spell. By reading, two near liars could then also have a node learn its rate anew more often than every 4 s.

Neither change was kept. Each alters every node's timing and leaves `thaw` failing, and neither met the whole swarm, the resting swarm, the protocol's tests, a liar aimed at it, or real nodes.

## The test

`a_bare_quorum_resumes_in_time_after_a_short_spell_of_slow_links` runs `thaw`.

## What is left

Both causes. It costs time only, and passes by itself.
