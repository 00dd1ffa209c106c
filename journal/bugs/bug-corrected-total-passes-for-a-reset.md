# The total after a corrected one was signed whole

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A download corrected the last total from 51 to 12. The next, 13, was signed as 13 mm, with no gap.

## The cause

The correction was dropped as a repeat, so 13 seemed to follow a reset.

## The fix

A last total that comes again lower, but no lower than the one before it, is one more place from which the counter may have gone on. The nearest of those is taken, as after a glitch. The 40 mm that the logger first claimed stay in the log.

## What a test of the fix found

Two corrected totals still passed for a reset. A correction below the total before it now counts too, behind a gap. A total of 0 does not, since some loggers write their reset under the closing total's time.

## The test

`the_total_after_a_corrected_one_is_no_reset` failed before the change.
