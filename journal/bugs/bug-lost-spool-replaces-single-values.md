# A new spool still replaced one or two logged values, and all those of an import

**Found by** an independent test of 7c0900c6, and by reading [its first fix](bug-lost-spool-misses-its-rows-in-the-log.md).

## How it showed

If only one or two of a file's rows had been logged under an earlier `offset`, a new spool signed them again under the present one. With `--import` it did so for any number. A row of which the log lacked one value was signed whole, with its rain a second time.

## The cause

The first fix counted the values that differed, and took under three for corrections. A stated import was always allowed to correct. And the log was asked about rows, though the spool knows values.

## The fix

Each value is judged alone. It is passed over if the log has it, and signed if the log has none for its date and kind. Otherwise it is skipped and named, unless this spool has had the log's value too, which shows that both had one conversion.

We weighed taking a value for a correction if its neighbours agree with the log. A sensor that is moved for one row looks the same, and dry rows agree under any scale. A refusal keeps the row and names its cure, and a false value does neither.

## Tests

`a_new_spool_signs_just_the_values_for_whose_dates_and_kinds_the_log_has_none`, and `an_old_copy_replaces_no_logged_value_unless_it_has_had_that_too`.

## What it costs, and what is left

A true correction needs the officers if only the lost spool has had the first value. That undoes half of [an earlier fix](bug-correction-of-the-last-reading-is-only-imported.md), whose input is just that of an `offset` which was changed for the last row, on a gateway that is rebuilt with the old one. On a full disk, a row that the log has in part is signed or skipped whole. A file that lacks the log's last reading is not looked for, since it may be a reset clock's, and that is a known issue.
