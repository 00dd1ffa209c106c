# An old copy of a spool logged its file's later rows again

**Found by** the author of the look-up for new spools, who left it as an expected failure.

## How it showed

Histories listed those rows twice. So they did after a lost spool, if the file had its newest row first, or the log ended in a gap or an import.

## The cause

Only a new spool looked for its rows, and only by the date in the log's very last entry.

## The fix

Any spool that meets another's entries at its start takes the date. With a file, it reads the log back from the last entry, by ten minutes and then by a week, for the newest reading that is no import. If the file's dates fall through that one, all earlier rows are looked for.

## Tests

`an_old_copy_of_a_spool_logs_none_of_a_files_later_rows_again`, `a_new_spool_logs_no_row_again_of_a_file_that_has_its_newest_first` and `a_new_spool_logs_no_row_again_though_the_log_ends_in_a_gap_or_an_import`.

## What it costs, and what is left

Such a start takes up to 2 s longer. A copy that starts with its link down numbers its rows before it can know: `known_issue_an_old_copy_that_starts_with_its_link_down_logs_no_row_of_its_file_again`.
