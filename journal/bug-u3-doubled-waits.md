# U3. Waits that a storm had doubled took 40 s to come down

Status: partly fixed.

## How it showed

For a minute each new author of a valley with one lane was frozen, which brought the waits to 16 times their length. Three seconds later the author and one more node died.
At `01c2cc0`, 16 of 18 simulated seeds missed, with a median p99 of 5.2 s and a worst of 7.9 s. None does now: the median is 0.3 s, and the worst 0.5 s.
Three real runs of each program took 0.4 s at most, so the bug has been seen only in the simulator.

## The cause

Only time undid a doubling, by one step in 10 s.

## The fix

Seven rounds in a row that are wholly certified within the undoubled author timeout undo one doubling. A round that closes before the node has entered it counts as such a round, and as one that took no time.

## The test

`waits_that_a_storm_has_doubled_do_not_slow_the_next_change_of_author` and `rounds_that_close_before_a_node_enters_them_undo_its_doubled_waits`. `mutants/timing.toml` takes out each part.

## Attempts to break it

The first form counted only rounds that the node had entered. But the pace follows the last round that it timed, so after a storm a node could be late for every round, and never time another. It kept its long waits,
and when the quorum came to need it, the stall was 6 s. Two seeds of 24 missed then, and one of 96 does now.

Liars could help for seven rounds, to undo a doubling that the correct nodes need. `fickle` behaves for 1.5 s in every 7. In five valleys, with six seeds each, it did no more harm with the fix than without.
None of those valleys was shown to need doubled waits.

A second reader switched the counting of rounds that a node has not entered on and off. That made no difference to the misses under `fickle` after a storm with slow disks (32 runs), or under `restless` and `late` with far nodes (24).
Under liars that vote in spells beside far nodes, 7 of 130 runs missed with it, and 7 without. By reading, such a round needs a quorum's certificate, so liars cannot feign one.

## What it cost

Nothing that was measured.

## What is left

If the author dies just as the storm ends, no quick rounds come first. [`end-of-a-storm`](../scenarios/known-issues/end-of-a-storm.toml) missed in 11 seeds of 18 in a slightly longer form, with a median of 5.2 s and a worst of 11 s, and is an expected failure.
The storm's own last change of author can also outlast it by 6 s, which is the one seed above. To double the waits only as far as the slowest probes and votes justify has not been tried.
