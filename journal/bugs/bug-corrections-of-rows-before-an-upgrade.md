# Corrections of rows that 48088cfe had stored were lost

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

48088cfe logged a file's levels of 1.0 to 1.3 m. After the upgrade the same file came with 4.0 to 4.3 m, under the same declaration. The gauge passed over all four with no gap, where 48088cfe logs them as corrections. A correction that came alone was skipped behind a gap.

## The cause

The old spool [notes no conversion](bug-new-offset-signs-old-rows.md), so a logger's new datum looks just like a new `offset`. That held for ever, whatever the gauge saw later.

## The fix

Three rows that come again and agree show that they were stored under a conversion that the spool has noted. It keeps the span of such rows for each kind, and takes any later change of them for a correction. To keep one flag for the whole spool would have been wrong: dry rows say nothing of rain's scale, and older rows may have had another offset.

## Test

`rows_of_an_unnoted_conversion_that_have_agreed_once_take_any_correction`.

## What it costs, and what is left

17 bytes for each kind in the head of an upgraded spool. Rows that have not been read again since the upgrade still lose such corrections, and the run above is of that sort: `known_issue_a_loggers_new_datum_corrects_the_rows_that_an_earlier_release_stored`.
