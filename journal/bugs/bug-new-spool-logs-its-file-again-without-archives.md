# A new spool logged its file again while the archives were away

**Found by** a second tester of the changes after 48088cfe, on real nodes.

## How it showed

The log had 601 readings for 301 rows, and a flood of four days ago raised an alert. Archives that paused for 8 s were enough.

## The cause

The spool knew which rows to look for only by the date of the log's last reading, which only the archives had. And a look-up that failed three times counted as having found nothing.

## The fix

Without that date, all rows of the first read that are older than the retention are set back. The look-up is repeated until it has an answer, unless the valley answers and refuses to be read. See [the decision](../decisions/silence-is-no-answer.md).

## Tests

`a_new_spool_waits_for_the_archives_only_with_the_rows_that_they_may_have`.

## What it costs, and what is left

A gap. While a look-up waits, so do imports. After a day of failures in one process the rows are imported anyway.
