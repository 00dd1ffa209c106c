# U4, O6. A gauge that was told of a stall asked one node at a time, ever later

Status: partly fixed.

## How it showed

A third of 49 simulated nodes were cut off, and every 6 s it was another third. The log never stopped for a second, but the worst stretch had a p99 of 4.9 s. Under the worst liars, single readings waited 33 s.

| | Before | After |
|---|--:|--:|
| 30 s of those cuts, 7 seeds: p99s over 3 s; the longest wait | 4; 6.1 s | none; 1.9 s |
| 30,000 scripted gauges whose node and a third of the rest lie: waits over 15 s; the longest | 47; 30 s | 4; 18 s |

Neither was run on real nodes.

## The cause

Nodes that are cut off call the log stalled, as liars can. A gauge that trusted its node then asked one more at about 0.5, 1.3, 2.9, 5.3, 8.5 and 12.5 s, and each was as bad one time in three.

## The fix

Nodes are drawn from each third of the roster in turn, the farthest first, so the first draw leaves any stretch of f neighbours. From the sixth hedge on, a gauge asks four nodes at a time.

## The test

`a_sensor_soon_finds_its_way_out_of_a_stretch_that_is_cut_off` and `a_sensor_that_is_told_of_a_stall_asks_a_dozen_nodes_within_twenty_seconds`. `mutants/timing.toml` takes out each part.

## Attempts to break it

By reading, liars that fill the farthest third get the first draw for certain, but then never the second. In a true outage the wider hedges add copies. After 30 s without a quorum, 22 nodes with 600 gauges resumed in 2.0 s and drained in 1.0 s, in four seeds, as they did at `01c2cc0`.

## What it cost

In a stall of more than 10 s, a gauge asks up to four times as many nodes.

## What is left

Where the bad nodes are scattered, about one betrayed gauge in 27 waits over 5 s, and one in 243 about 13 s. Asking sooner would put more load on a log that has truly stalled than the client's tests allow.
`known_issue_a_betrayed_sensor_is_served_in_time_though_liars_are_scattered` is the expected failure. The firmware's own policy is unchanged.
