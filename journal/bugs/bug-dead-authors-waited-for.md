# Dead authors were waited for too long

Status: partly fixed.

## How it showed

An independent review found that a test had been deleted, and that a death on long paths cost more than in 0.1.0. Put back, the test failed: after doubled waits, an author that died after one shard was waited for 7.6 s.

## The cause

When nodes stopped probing silent authors, one shard came to count as life for the whole round, and every silent author got two round trips.

## The fix

In a valley of up to 16 nodes, a living author is heard all the time. So one whose vertex is only partly here times out once it has been silent for the usual wait and 0.3 s. The first form applied that to whole and to unseen vertices too, and two of the puppet's tests refused it.

Shards take direct ways in such a valley, so on round trips of over 350 ms the two round trips shrink towards one and a half. Shorter paths keep both, since those cover a process's pauses. In 12 seeds of `all-far` the mean p99 fell from 4.89 to 4.73 s, where 0.1.0 has 4.39.

## The test

`an_author_that_dies_in_the_middle_of_a_vertex_does_not_get_the_doubled_waits`, and `a_silent_author_gets_a_hop_less_on_the_longest_paths_of_a_small_valley`.

## What is left

In a larger valley, one shard still earns the doubled wait, as `known_issue_an_author_that_dies_in_the_middle_of_a_vertex_soon_fails_among_17_nodes` shows. `all-far` still misses in every seed. Even with no change of author, its bare quorum takes about 4 s, since most rounds need a repair.
