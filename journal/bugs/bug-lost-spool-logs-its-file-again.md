# A new spool logged its logger's whole file again

## Who found it, and how it showed

The manual stated it as a limit, and an independent test of 48088cfe showed what it costs: after a gateway was replaced, `history` listed a year of rows twice.

## The cause

Only the spool remembered what was logged.

## The fix

A new spool keeps the date of the log's last reading. If its input has a row of that date, the rows up to it are of the same clock, and the lost spool has likely had them. They are set back with no gap, so live rows do not wait. The gauge reads its own verified history for their dates, lets go of those that the log has, and imports the others. All other old rows of a new spool, a stated import's too, are looked for in the same way.

To pass over all rows before that date was simpler, but would have lost those that the old spool had missed, and every row of a clock that was reset.

## What it costs

The gauge reads its history once, and holds 8 bytes for each value, up to three million. If the log cannot be read, the rows are imported again, with a notice. Rows are still logged twice after an old copy of a spool, and after a lost one if the file has its newest row first or the log ends in a gap, as far as the allowance carries them at once.

## The test

`a_new_spool_logs_only_those_rows_of_its_file_that_the_log_lacks`. `known_issue_an_old_copy_of_a_spool_logs_a_files_later_rows_again` shows what is left.
