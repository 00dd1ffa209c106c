# A bad line that had come before hid a second flood

**Found by** earlier tests, and listed as a known issue. An independent test of 7c0900c6 found further ways.

## How it showed

A gate stayed `clear` though the logger's newest record was `OVERRANGE`. That line had ended the earlier downloads, or stood at a file's top, alone in it, or behind a row that had come before. It also had no gap while another kind was in doubt.

## The cause

A line without a date was known by its bytes, and a list of footers was the exception to an exception. It had been narrowed twice.

## The fix

The footers are gone. In `spool/last_word.rs`, a known line at a file's top or end begins doubt if the row beside it is the newest that is stored, or if the file has no row. A file that is read again costs nothing, since the log ends in that gap already.

We first planned to guess each file's order, and to remember which rows had had such a line. The newest stored date tells both. Our first form overlooked that a counter's old totals never reach the spool as rows, so its title stood beside the newest row in each download. A survey on real processes showed that.

A row of a forgotten time is treated alike. It has a gap if it stands between remembered rows, or if the file's forgotten rows have changed and it has brought nothing else.

## Tests

`the_log_ends_in_a_gap_whenever_the_loggers_last_record_is_bad` states the invariant for downloads of any width and either order. `a_title_or_a_footer_leaves_gaps_only_beside_the_newest_row_and_until_it_is_declared` has the honest loggers, and `a_new_row_of_a_forgotten_time_has_one_gap_if_it_stands_between_others_or_is_all_that_is_new` the forgotten rows.

## What it costs, and what is left

This undoes [the cure for footers](bug-titles-and-footers-leave-gaps-for-good.md) on purpose. A logger with an undeclared footer is `unknown` until that is in `ignore`. So is one whose title cannot be read, if it has one row or its newest first. A forgotten row in a sorted file that has other new rows still has no gap.
