# T17. Liars can overload links that are nearly full

Status: open.

## How it showed

In [`thin-starve`](../scenarios/known-issues/thin-starve.toml), four of 13 nodes starve their peers on 10 Mbit/s, at 2,000 readings a second. Three simulated seeds had a p99 of 7.1 to 9.4 s.
In [`full-false-clock`](../scenarios/known-issues/full-false-clock.toml), one of four nodes has a false clock, and the nodes send 100 of their links' 125 kB/s. Then 12 of 18 seeds miss, at up to 13 s, against 4 with no lie. At a ninth less load none of six did.
[An earlier review](gossip-review.md) saw 78 s nearer to saturation.

## The cause

Repair takes a quarter of each link under `starve`. A false clock counts as one vote in each survey, and in a valley of four that can decide whether a node sees its own queue. Once behind, [such a valley stays behind](bug-t8-backlogs-on-thin-links.md).

## What was tried

[The earlier attempts](gossip-review.md) stand. Nothing new was tried.

## The test

Both scenarios are expected failures.

## What is left

Three attacks on time that [SECURITY.md](../SECURITY.md) and [the notes on liars](worst-liars.md) describe have never been run: striking in turn, a vertex based on the round before, and calling three rounds ahead in a busy valley.
