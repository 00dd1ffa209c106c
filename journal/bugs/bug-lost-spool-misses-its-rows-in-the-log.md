# A new spool signed its file again under a fast clock, a line for each kind or an earlier offset

**Found by** an independent test of 7c0900c6.

## How it showed

With the logger's clock ten minutes ahead, all 2,880 rows were logged twice. An export with a line or a block for each kind had its rain doubled. After an earlier change of `offset`, 20 old rows were imported with false values, and a crest fell from 3.7 to 1.7 m.

## The cause

A last reading that was dated over five minutes ahead counted as unknown. The inherited rows ended at the first row with its date. And the conversions were known only to the lost spool, so a value that differed from the log's passed for a correction.

## The fix

The last reading counts whatever its date, since the file must have a row of that date anyway. The inherited rows end at the last such row, and in a long file all rows back to its first date are looked for until it rests. If three or more values of a kind differ from the log's, their rows are skipped and named, behind a gap.

## Tests

`a_new_spool_signs_no_row_again_under_a_fast_clock_or_where_each_kind_has_its_own_lines` and `an_old_copy_replaces_no_logged_value_unless_it_has_had_that_too`.

## What it costs, and what is left

Three true corrections that were made while the spool was lost are skipped, and one or two rows under an earlier offset still pass for corrections. The log's marks are in a sorted set, which we reckon at 50 MB for 3,000,000 in place of 30.

[A later fix](bug-lost-spool-replaces-single-values.md) has removed the count of three.
