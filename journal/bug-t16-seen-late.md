# T16. A node that loses most of its links or bandwidth serves readings late

Status: open.

## How it showed

On 13 simulated nodes a stretch is cut off every 4 s, and the two busiest nodes fall to 1 Mbit/s for 6 s at a time. Readings are saved in 0.9 s at p99, but take 5.4 s to be seen, in all of six seeds.
If those nodes lose 70% of their links instead, 3 seeds of 18 miss, at about 4 s. Slow disks did no such harm.

## The cause

Peers push shards and votes at their own rates, which here is more than the node's link takes, so it falls behind until the link is back. That is by reading.
With links cut, a trace showed a node that learned of every seal, while its log stood still for 5 s. A peer counts as active when it signs certificates, though it may be out of this node's reach.

## What was tried

A piece that had failed was asked first of peers that had lately sent this node a datagram. Over those 18 seeds the median fell by a third or more, but as many seeds missed, and liars can always send datagrams. It was not kept.

## The test

[`flapping`](../scenarios/known-issues/flapping.toml) is an expected failure. A follower asks several nodes, so one late node does not delay a gate.
