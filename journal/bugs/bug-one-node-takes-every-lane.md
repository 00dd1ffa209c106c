# After a pause, one node took every lane

Status: fixed.

## How it showed

[Three cures for late readings](../reports/three-cures-on-trial.md) turned `radio_gauges_let_slow_processors_recover_from_a_pause` red: seed 9 had a p99 of 6.9 s. We supposed that one of them slowed the recovery. But that seed had recovered as soon as any other, and turned late again 30 s afterwards.
The program without the cures misses too, with 8.6 s in seed 36, which is one of its first 54. The test has 31 seeds. We did not trace that run.

## The cause

A node that runs late lets its turn in an election pass, and stands only if nobody else has after two retries. After the pause all three authors were dismissed, and all four nodes ran late. The first to look found that wait over in every lane, and showed three tickets in one step. Its peers then had no reason to stand.

So one node took in the whole valley's offers, on a processor that barely carried a third of them. It fell behind by degrees, and was dismissed 46 s later with a backlog. The same election was in 3 of 27 traced seeds.

## The fix

After it has shown a ticket, a node that stands only for want of others waits two retries again, for each lane that it holds. Any other node then comes first. If none does, it still fills every lane.

We weighed having an author give up its further lanes. But each change of author costs a valley on full processors several seconds.
We also weighed counting a node's own pause against no author. That helps only if all are paused together, and otherwise puts off a dismissal that the others wait for.

None of 36 seeds now misses, and the worst has 1.6 s. So few seeds cannot show that a miss of one in fifty is gone, so the evidence is the trace and the test.

## What it costs

Where only one node can stand, its third lane begins six retries later.

## The test

`a_node_that_finds_all_turns_past_takes_further_lanes_only_if_nobody_else_does`.
