# T17. Liars can overload links that are nearly full, and three more attacks on time

Status: open.

## How it showed

In [`thin-starve`](../scenarios/known-issues/thin-starve.toml), four of 13 nodes starve their peers on 10 Mbit/s, at 2,000 readings a second. Three simulated seeds had a p99 of 7.1 to 9.4 s.
In [`full-false-clock`](../scenarios/known-issues/full-false-clock.toml), one of four nodes has a false clock, and the nodes send 100 of their links' 125 kB/s. Then 12 of 18 seeds missed, at up to 13 s, against 4 with no lie. At a ninth less load none of six did.
[An earlier review](gossip-review.md) saw 78 s nearer to saturation.

Three further attacks had only been described, in [the notes on liars](worst-liars.md) and [a review](attack-review.md). Each is now a liar, and each breaks the 3 s. These are 18 simulated seeds each, with round trips of 60 to 140 ms and a fifth lost. None was run on real nodes.

| Scenario | The liars, who all begin as authors | Seeds over 3 s | Median p99 | Worst p99 | Worst with no liar |
|---|---|--:|--:|--:|--:|
| [`in-turn`](../scenarios/known-issues/in-turn.toml) | Four of 13 fail their slots one after another, and do not vote | 17 | 3.3 s | 4.3 s | 0.8 s |
| [`false-base`](../scenarios/known-issues/false-base.toml) | Four of 13 base each vertex on the round before | 1 | 1.0 s | 3.7 s | 0.8 s |
| [`far-call`](../scenarios/known-issues/far-call.toml) | Two of seven call three rounds ahead, and hold empty vertices back, at two readings a second | 1 | 1.7 s | 3.6 s | 0.9 s |

`far-call` has only 60 readings, so its p99 is its longest wait. At 50 readings a second none of eight seeds missed, and the worst was 1.9 s.

[A review of the fix for full links](bug-t8-backlogs-on-thin-links.md#attempts-to-break-it) found a sixth miss. In [`tardy-starve`](../scenarios/known-issues/tardy-starve.toml), one liar of four plays `lean-starve`, relays the shards
of correct authors 0.9 s late, and repairs none. The links have 1 Mbit/s, and the load is 200 readings a second. The review's trial form of that liar missed in 6 of 48 seeds. The present form passes seed 1, and has a p99 of 16 s in seed 2.
With `lean-starve` alone, none of 16 seeds missed. So the late relays matter here, though we did not trace how. The review's misses on 13 nodes and 10 Mbit/s need none: `lean-starve` alone missed there in three seeds of six,
at up to 3.8 s, which is [C5](bug-c5-starving-liars.md).

## The cause

Repair takes a quarter of each link under `starve`. A false clock counts as one vote in each survey, and in a valley of four that can decide whether a node sees its own queue.

The other three were not traced, and this is by reading. Each strike in turn costs a vertex timeout and a dismissal, and falls on the round that must anchor the last one. A vertex with a false base is no straggler, but stops rounds from overlapping.
After a far call, nodes that know of no work hold their timers for up to 1.5 s.

## What was tried

[The earlier attempts](gossip-review.md) stand. [The fix for full links](bug-t8-backlogs-on-thin-links.md) took `full-false-clock` from 16 misses in 18 seeds to 9. With a trial form of it, `thin-starve` still missed in all six seeds.
Nothing was tried against the other four.

## The test

All six scenarios are expected failures. `false-base` and `far-call` seldom miss, so their tests make each hop take 100 to 140 ms. Then one and four seeds of seven missed, the first at 6.9 s, and none of four with no liar.

## What is left

All six misses. The four new liars are the plain forms of their attacks, and cleverer timing may do more harm.
