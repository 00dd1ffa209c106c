# A new spool imported a correction of the last reading with no gap

**Found by** a tester of the gauge's last fixes, on real processes beside 48088cfe.

## How it showed

The log ended in a level of 6. A new spool, or an old copy, read a file that had 9 for that time, and signed it as an import with no gap. The rules were left with 6.

## The cause

Rows up to the date of the log's last reading are set back with no gap, since the log is taken to have them.

## The fix

If the look-up shows that the log lacks the gauge's newest row, a gap is signed.

## Tests

`a_new_spool_whose_file_corrects_the_logs_last_reading_signs_a_gap`.

## What it costs, and what is left

The gate says `unknown` until the next row, and raises no alert for the correction.

[A later fix](bug-lost-spool-replaces-single-values.md) keeps the gap, and skips the value.
