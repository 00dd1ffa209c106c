# `apply` released nodes whose history the newcomers had not checked

**Found by** an independent test of the operator's tools.

## How it showed

All four nodes were replaced under a retention, with slow archives that had both lost one segment. The newcomers had skipped to a snapshot with about 63,000 entries unchecked. `apply` said that they held the whole log, and released the only nodes that had that segment's entries.

## The cause

The release waited only for damaged pieces. `/v1/roster` said nothing of [what a node has yet to check](bug-empty-node-checks-for-hours.md).

## The fix

`damaged_pieces` in `/v1/roster` also counts the unchecked pieces. Only `apply` reads it there, and the status and the metrics keep their own count.
A new field would have been plainer, but would have changed the answer's form, and an `apply` of an earlier release would not have heeded it. Comparing the nodes' floors would have held the leavers for the whole retention.

## What it costs

The change comes into force as soon as before. But `apply` ends with `UNFINISHED` while the check lasts, which can be hours, and for as long as too few archives are sound. Newcomers of an earlier release do not tell of their check.

## Test

`skips::no_node_is_released_while_a_newcomer_has_yet_to_check_what_it_has_skipped` failed on the old program.
