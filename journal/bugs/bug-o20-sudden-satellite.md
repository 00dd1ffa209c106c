# O20. A small valley is late when all its links turn very slow at once

Status: [fixed since](bug-changing-links-pass-for-faults.md).

## How it showed

[The outside check](../reports/outside-check.md#at-d8c11eed) ran `jitter` on four nodes with seed 114 at `d8c11eed`. When every link went from loopback to 300 ms each way, at 760 readings a second, the p99 of the next 15 s was 3,174 ms, where P14 promises 3,000. Nothing was lost.
The cores were full, and other runs of that plan passed. But the simulator shows the miss with a core for each node, in [`sudden-satellite`](../../scenarios/sudden-satellite.toml). Each row is of seeds 1 to 24.

| Program and valley | Seeds with a p99 over 3 s | Worst |
|---|--:|--:|
| `01c2cc0`: four nodes, 760 readings a second, from 1 to 300 ms each way | 24 | 13.1 s |
| `edfd33b8` and `d8c11eed`, alike | 19 | 8.2 s |
| `d8c11eed`, at 100 readings a second | 13 | 6.7 s |
| `d8c11eed`, from 1 to 200 ms | 8 | 5.2 s |
| `d8c11eed`, from 15 to 300 ms | 3 | 7.8 s |
| `d8c11eed`, with 13 nodes | 0 | 2.8 s |

## The cause

It is traced only in part. In seed 3, all three authors were dismissed within a second of the change, though they were alive and correct. The log then stood still for over 2 s, and the valley was back in time 10 s after the change.
That is the story of [T3](bug-t3-links-turn-slow.md), whose fix was measured on 13 nodes. Why that fix does not hold back the timeout votes among four near nodes is not known.

## What was tried

No fix was tried.

## The test

`near_nodes_under_load_stay_timely_when_all_links_turn_very_slow` runs `sudden-satellite`.

## What is left

All of it. It costs time only, and passes by itself.
