# T14. Radio gauges miss 3 s on slow links and after an outage

Status: open.

This is no further bug. It is [G32](bug-g32-slow-radio-links.md) and [G33](bug-g33-radio-after-an-outage.md), as two of the simulator's scenarios show them.

## How it showed

In [`slow-radio`](../scenarios/known-issues/slow-radio.toml) the gauges' links take 150 to 300 ms each way and lose a fifth, and one node dies. Six simulated seeds had a p99 of 5.9 to 7.1 s.
In [`radio-outage`](../scenarios/known-issues/radio-outage.toml), readings signed from 5 s after a quorum's return had 3.2 to 4.5 s, and the backlog took 11 s. [Earlier runs](radio-gauges.md#what-it-measures) took up to 19 s.

## The cause

The firmware asks one node at a time, to save bytes and power. It gives a node a fixed 0.6 s for the seal, and after an outage it tries one only every 3.5 s.

## What was tried

Nothing new. Asking sooner costs the bytes that a radio link is short of.

## The test

Both scenarios are expected failures.

## What is left

A lying node can also hold the readings of a gauge that asks for receipts only now and then, for that whole interval. That is [G31](bug-g31-liar-and-interval.md), which has its own test.
