# A light follower could not get past a long import in a large valley

**Found by** reading, when light followers were built. The known issues blamed logs of 0.1.0, which was wrong: those have no marks, and are read by whole pages.

## How it showed

In a valley of 5,000 gauges, one logged 1.1 million entries in a row. A light follower of that gauge took every node for a liar, again and again.

## The cause

A follower holds 2^20 entries at most until the sensors' states prove them. Nodes keep states every 256 entries for each gauge, which is 2^20 or more from 2,049 gauges on.

## The fix

Nodes keep states at least every 983,040 entries. That costs a valley of 40,000 gauges 3.4 MB for each, or about 4% of its log.

A follower could instead fall back to whole pages. But a liar could then make one on a thin link read the whole log. A higher limit would let a liar fill its memory.

## The test

`a_light_follower_gets_through_a_long_import_in_a_valley_of_many_gauges` failed before.

## What is left

Such a stretch that an earlier release has logged has no states, and still needs `--whole-log`. A node that fetches the log anew keeps them.
`known_issue_a_light_follower_gets_through_a_long_import_that_has_no_states` shows it at full size, on a store whose files of states are emptied.
