# Over 32 old bad rows in a download kept a gauge in doubt

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

A download kept 40 rows of -9999 from an old outage. Every later download had a gap before and behind its new row, and with 20 such rows none had. The 60 rows of autumn's repeated hour did the same, and no declaration cures those. 48088cfe signed no gap.

## The cause

The spool knew the last 32 refusals. A file with a refusal is read from its top in each run, so each old one pushed out another that was still to come.

## The fix

It knows up to 1,024 for as long as known ones keep coming. After 16 readings without one it goes back to 32, so that a dead sensor in a stream does not push the state out of its one page.

## Test

`hundreds_of_old_bad_rows_that_each_download_has_again_leave_no_further_gap`.

## What it costs, and what is left

Up to 4 KiB more in each commit of such a gauge. Over 1,024 bad rows still keep it in doubt: `known_issue_downloads_with_over_1024_old_bad_rows_leave_no_further_gap`.
