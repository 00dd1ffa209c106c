# Two rows that had run together were signed in a file of several tables

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A row lost its newline, and the next row's table number made 115 mm.

## The cause

The check of widths was off in any file with several tables.

## The fix

Each table has its own width.

## The test

`two_rows_that_have_run_together_are_refused_in_a_file_of_several_tables` failed before the change.
