# O19. A short spell of slow links can leave the sending rate low

Status: open.

## How it showed

[The outside check](outside-check.md#at-edfd33b8-and-after) ran `chaos -nodes 7 -gauges 100 -wire` with seed 111 at `edfd33b8`. All nodes had restarted while datagrams took up to 3 s. The links then returned to 40 ms and 20% loss, with exactly a quorum left.
One seal came after 1.6 s. None came for the next 4 s, in which all three authors were dismissed, though they were alive and correct. The first new reading took 7.1 s, where P19 promises 5 s, and the next stage had a p99 of 3.3 s. Nothing was lost.

The cores were full in that run, but the simulator shows such a miss with a core for each node. In [`thaw`](../scenarios/known-issues/thaw.toml), seeds 10, 34, 38 and 39 of the first 100 resume after 5.3 to 5.6 s, and the median is 1.9 s. `d8c11eed` has the same figures.
Seventeen like spells on real nodes all resumed within 3.4 s. With spells of 1, 2.3 and 3.5 s, none of 20 simulated seeds each missed.

## The cause

The spell's delays pass for a queue, and cut a node's sending rate to as little as 16 kB/s. [The fix of U2](bug-u2-o5-after-a-slow-spell.md#the-fix) has a node learn its rate anew, but only if it has seen the long round trip for 4 s.
The first slow replies take seconds to come, so a spell of 6 s is seen for less than that. In a trace of seed 10, every round trip was back under 80 ms within a second. But four of the five nodes sent at 52 to 190 kB/s, against over 400 before the spell,
and for two seconds gained only 7 to 17 kB/s a second. The backlog's vertices then have to spread at those rates. The real run's rates were not recorded, so that it had this cause is inferred.

## What was tried

In `measured`, in `timers.rs`, the rate was learned anew after half of `SAMPLE_LIFE`, which is 2 s. Then none of the first 40 seeds of `thaw` missed, against four.
No harm showed with a spell of 4 s (30 seeds), in `hamlet`, `rising-hamlet` and `tardy-starve` (10 each), or in `thin-backlog`, `thin-starve`, `full-false-clock` and `flapping` (6 each).

It was not kept, since it changes every node's timing and was not tested well enough for that. It met neither swarm, nor the protocol's tests, nor real nodes. By reading, a node's own queue of 2 to 4 s would then also reset its rate as it drains.

## The test

`known_issue_a_bare_quorum_resumes_in_time_after_a_short_spell_of_slow_links` runs `thaw`, and is expected to fail.

## What is left

All of it. It costs time only, and passes by itself.
