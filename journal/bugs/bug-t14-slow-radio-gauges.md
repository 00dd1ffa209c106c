# T14. Radio gauges missed 3 s on slow links and after an outage

Status: fixed.

This is no further bug. It is [G32](bug-g32-slow-radio-links.md) and [G33](bug-g33-radio-after-an-outage.md), as two of the simulator's scenarios showed them. Those files have the attempts to break the fixes, their costs, and what is left of G32.

## How it showed

In [`slow-radio`](../../scenarios/slow-radio.toml) the gauges' links take 150 to 300 ms each way and lose a fifth, and one node dies. Eighteen simulated seeds had a p99 of 5.9 to 7.2 s.
In [`radio-outage`](../../scenarios/radio-outage.toml), readings signed from 5 s after a quorum's return had 3.2 to 5.0 s.

## The cause

The firmware asked one node at a time, to save bytes and power, and after an outage it tried one only every 3.5 s.

## The fix

It takes a late reading to further nodes side by side, and spends each request of an outage on another node. The same seeds now have 1.8 to 2.1 s, and 1.2 to 1.5 s.

## The test

Both scenarios were expected failures, and now pass with the same 31 seeds.
