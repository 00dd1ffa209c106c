# The numbered files that a link had passed were never logged

Status: open, with a gap. The fix below was undone, and is kept as [a patch](../decisions/numbered-files.patch).

**Found by** an independent test of 7c0900c6.

## How it showed

A link was turned to `LOG00007.CSV`, `270107.csv` or `weir_07-01-2027.csv` while the gauge was down, and two days with a crest were missing. [The first fix](bug-unread-files-leave-no-gap.md) signed a gap for them. It missed numbered folders, names of months and compressed files, which left none.

## The cause

Only a date that begins with 20 showed that a file was the same logger's. `w2.csv` between `w1.csv` and `w3.csv` may well be another's.

## The fix

The rows decide, in `source/follow/succession.rs`. The dates at both ends of each file are read, and the files are taken if they lead from the last target to the present one without overlapping. If any overlaps, none is read, and the gap stays.

We did not add more forms of dates, since `270107` and a logger's number look alike. Times of writing do not help either: the files of three loggers are written in some order too. Files of one row each are not taken, since several loggers' latest rows follow each other by chance.

## Tests

`the_files_that_a_link_has_passed_are_read_whatever_their_numbers_if_their_rows_follow_each_other` and `a_link_that_is_turned_to_another_logger_reads_none_of_those_between`.

## What it costs, and what is left

About 20 kB of each such file are read at each survey, until the follower has reached the link's target. Another logger's file is taken if it has a name of the series, names no station, and has rows only for the very time between the two targets.

## Why it was undone

An independent test had one downloader number two loggers' files. When the link turned to a file that had only its header yet, or the gauge's own logger was silent for a day, the other's 24 rows of 5 m were signed with no gap. A gap is the lesser harm.
