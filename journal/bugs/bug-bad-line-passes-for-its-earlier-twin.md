# A bad line left no gap if the file had had it before

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

A followed logger wrote `ERR 12 over range` in place of its rows. The gate went to `unknown` the first time, and stayed `clear` the second.

## The cause

A line without a date was known by its bytes alone, so a new one passed for an old one that was read again.

## The fix

Each digest stands for one line in a reading from the file's top, and for none that is added behind new rows. My first try had only the second half. It failed for `--file`, which reads a file with a refusal from its top each time. To hash the date of the row before the line would have made a constant footer new in each download.

## Test

`a_bad_line_that_a_logger_adds_again_has_another_gap`.

## What it costs, and what is left

An equal line in another download still passes for the first, as a footer must: `known_issue_a_bad_line_that_equals_one_of_another_download_has_a_gap`.
