# T5. On long round trips, a change of author takes more than 3 s

Status: open.

## How it showed

With a round trip of 300 ms everywhere, 20% loss and f deaths, 14 of 18 simulated seeds of `01c2cc0` missed, with a median of 3.4 s, and a real run took 3.2 s. At 600 ms, 20% loss alone brought seven nodes to 3.0 s.
With two dead authors at 600 ms, six seeds now take 6.0 to 7.0 s. A round trip of 140 ms held in nearly all runs.

## The cause

A change of author takes about ten round trips: four and a half for the timeout, and the rest for its certificate, the election, the offers and the new vertex. Loss adds repeats to each.

## What was tried

Nothing new. At 600 ms the promise leaves five round trips, and at 20% loss the median reading takes over four. Shorter timeouts [let liars dismiss correct authors](bug-t2-far-nodes.md#attempts-to-break-it).

## The test

[`all-far`](../scenarios/known-issues/all-far.toml) is an expected failure.
