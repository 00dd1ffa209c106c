# A new spool mistook the order of a file with two kinds, and added a counter's missed steps

**Found by** an independent test of [the last fix](bug-lost-spool-misses-its-rows-in-the-log.md), on real gauges.

## How it showed

| The export | 48088cfe | 7c0900c6 | That fix |
|---|---|---|---|
| 600 logged rows, each temperature dated 5 s before the level above it | 600 doubled | 1 | 598 |
| The same with equal dates, newest first | 600 doubled | 599 | 598 |
| A counter's totals, of which the lost spool had missed three | All steps again | All steps replaced | Three steps imported beside those that held them |

## The cause

Two falls beside the log's last reading passed for a file with its newest row first. The search for the start of a falling run in the log began anew at two equal dates. And a step that differed from the log's was skipped, while its other part passed for a missing row.

## The fix

A file runs backwards only if the earlier dates among the 64 rows before that reading never rise, and none of the 64 behind it is later. Equal dates continue a falling run. If any of a counter's steps differs from the log's, its missing steps of those dates are skipped too.

## Tests

`a_new_spool_logs_no_row_again_of_kinds_that_are_dated_seconds_apart`, `a_new_spool_logs_no_row_again_of_two_kinds_with_the_newest_first` and `a_new_spool_imports_no_step_of_a_counter_that_a_logged_one_holds`.

## What it costs, and what is left

A step that the log truly lacks is skipped with those, behind their gap. A file with its newest row first whose dates rise in places is still logged again, which is a known issue.
