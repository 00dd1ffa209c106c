# An old copy of a spool moved its new rows to `skipped`

**Found by** a second tester of the changes after 48088cfe, on real nodes.

## How it showed

A gateway was put back from an image and started with its link down. The nodes had dropped the numbers that it gave 40 new rows, and the archives were away when the link returned. 45 of 70 rows of a flood went to `skipped`. 48088cfe logged them, once the archives were back.

## The cause

The fix for [waiting on dropped receipts](bug-gauges-waited-for-dropped-receipts.md) took ten seconds of silence for a final answer.

## The fix

A row that is newer than the retention, and was stored in this run or by a spool that is shown to be a copy, gets a new number at once. Any other is set back and looked for once an archive answers. See [the decision](../decisions/silence-is-no-answer.md).

## Tests

`an_old_copy_that_starts_with_its_link_down_logs_its_new_rows_at_once_and_its_old_ones_later` and `a_row_whose_receipt_only_the_archives_have_waits_for_them_and_holds_up_no_flood`.

## What it costs, and what is left

A row that is set back comes as an import, behind a gap.
