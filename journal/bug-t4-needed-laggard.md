# T4. A quorum that needs a node which is still fetching seals nothing

Status: open.

## How it showed

Of four nodes on 10 Mbit/s, with 2,000 readings a second, one returns from 40 s away. Two seconds later another dies. The p99 was 8.2 s in a real run of `01c2cc0`, and is 8.2 to 11 s in three simulated seeds now. It grows with the absence.

## The cause

A vote for a seal signs the root of the whole log, so the node must first fetch all that it missed. That is 8 MB here, and a link of 10 Mbit/s needs over 6 s for it.

## What was tried

Nothing was built. No timer helps, as the wait is the link's. A node could vote from the tree's peaks and each sensor's last number, and fetch the entries later. But a seal would then no longer show that a quorum holds the log,
on which promise 1 rests, and the user asked that a node catch up before it votes.

## The test

[`needed-laggard`](../scenarios/known-issues/needed-laggard.toml) is an expected failure.
