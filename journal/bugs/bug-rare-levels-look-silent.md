# A station whose levels are hours apart among other rows is `silent`

Status: open, with the safe answer. It is the cost of [an earlier fix](bug-tips-make-a-station-silent.md).

A sound probe is read every two hours, or a failed one gives a stray level that often, while the battery reports each minute. The log is the same. That fix first believed such steps, and independent tests twice got a dead probe listed as `on_time`. A `period_s` tells the two apart.

The test is `known_issue_levels_that_are_hours_apart_among_other_rows_have_their_own_period`.
