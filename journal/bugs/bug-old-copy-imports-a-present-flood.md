# An old copy of a spool imported a present flood with no gap

**Found by** a tester of the gauge's last fixes, on real processes.

## How it showed

A file had its newest row first, and the logger's clock had been reset. The flood's two rows were signed as imports, and two logged rows were signed again.

## The cause

The file's order was judged from the rows on either side of the log's last reading. A reset clock's row before it made the file look oldest first, so all above it passed for old. More generally, any row that the log lacked was imported with no gap, unless it had the last reading's date.

## The fix

Two falls among the five rows around that reading show a file that is newest first, and the rows above it stay live whatever their dates. Any row that is looked for and not found has a gap, which covers sorted exports and every wrong guess about the order.

## Tests

`an_old_copy_signs_the_rows_of_a_reset_clock_as_readings_or_else_behind_a_gap`.

## What it costs, and what is left

A lost spool whose file has a row that the log lacks signs one gap. In an export that is sorted by date, the flood has that gap and no alert until the next row.
