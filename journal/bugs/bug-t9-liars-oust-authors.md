# T9. Where the quorum needs a far node, liars can get correct authors dismissed

Status: partly fixed.

## How it showed

The new liar `oust` votes against every correct author in every round, and casts no other vote. With one among four nodes, and a correct node 150 ms away, 6 of 18 simulated seeds miss, at up to 6.1 s.
With the fixes of T1 to T3 switched off, 3 of 6 missed, at up to 7.6 s. On 13 nodes with even links of 30 to 70 ms and 20% loss it did no harm.

## The cause

This is by reading, and from the split of the waits, whose tail is dismissals and anchors. The near nodes' timers follow their own short round trip, while every certificate needs the far node, and one lost datagram makes it late for them.
The liars' votes are always there, so two correct nodes that time out are enough. Each change of author then takes [many long round trips](bug-t5-long-round-trips.md).

## What was tried

Only [the part that the fix of T2 had added](bug-t2-far-nodes.md#attempts-to-break-it) is mended. Timers that followed the slowest node that a quorum needs would let late liars stretch them.

With [the shorter change of author](bug-t5-long-round-trips.md), 6 of 18 seeds miss, at up to 5.3 s, against 8 at up to 7.3 s. In the one that we traced, an election split in the first second, before the far node knew that it was far.

Four more seeds were traced. In each, the far node had only just turned far when an author was dismissed. Its ticket or its vertex came late and split the slot. It then waited for 4 of its own long retries, or more,
before it set the orphans apart, and meanwhile the near nodes timed out on the other lanes. The liar's votes made each of those timeouts a dismissal.

A node now takes its peers' round trip for the split timeout as soon as it looks far, and not 4 s later. That alone took 18 seeds from 6 misses to 3, the median p99 from 2.6 to 1.7 s, and the worst from 6.8 to 4.3 s.
In 32 seeds of `satellite-three`, which has no liar, 7 missed against 6, and the worst fell from 5.2 to 3.7 s.
The test is `a_node_that_has_just_turned_far_sets_orphans_apart_as_soon_as_its_peers_do`. It was not run on real nodes.

A certificate timeout that grew with the time that the quorum's echoes take changed nothing: the same 6 seeds missed.

## What is left

A node needs a few replies before it looks far. Until then its late ticket can still split an election.

## The test

[`far-ouster`](../../scenarios/far-ouster.toml) has passed since [the timers were redone](../decisions/bad-authors.md). With the far node behind a satellite it is still an expected failure.
