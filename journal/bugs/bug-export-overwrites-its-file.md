# An export overwrote its own file unless that was opened to append

An independent test of `48088cfe` found it. With a bookmark and `1<> log.csv`, a restart wrote from the file's start, over rows that were confirmed. systemd's `StandardOutput=file:` opens files in that way.

## The cause

A follower that resumed went to the file's end only if it had a line to cut off.

## The fix

It always does.

## The test

`an_export_goes_on_at_the_end_of_a_file_that_was_not_opened_to_append` fails on `48088cfe`.
