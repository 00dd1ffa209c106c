# G36. A read that fails at a start has the rows of the reserve wiped

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

Four rows had left their pipe for the reserve, since the disk was full, and the gauge had ended. At its next start two reads of the file `reserve` failed with `EIO`. The gauge named the damage and exited with 1.
The rows were never logged, though the disk could read them a moment later. That was so in four of six real gauges, and in the other two the first read succeeded.

## The cause

A page that could not be read counted as zeros, and so as a damaged record. Once the rest was stored, the reserve was wiped, and that page with it.

## The fix

A start reads the reserve again, up to ten times, 100 ms apart. If records are unread even then, the file is not wiped. It is renamed to `reserve-unread-…`, and a new one takes its place.
Records count as going on through unread pages until a zero can be read behind them, whatever `reserve-length` says. New rows are put behind those pages.

## The test

`a_read_that_fails_for_a_moment_at_a_start_costs_no_row_of_the_reserve` and `a_reserve_that_cannot_be_read_is_kept_and_gives_its_rows_once_it_is_put_back` run real gauges, and both fail without the fix.
The first case was run again, with up to eight failed reads of `reserve` or of `reserve-length`, and all twelve gauges logged each row once.

## Attempts to break it

A second reader (a model) broke the first form of the fix. It noticed unread records only if a later one could be read, or if `reserve-length` said where they end. That note may be unreadable too, lag behind, or be missing from an earlier version's spool.
Forty real gauges on pseudo-terminals started with an empty reserve or 45 rows in it, one of five stretches of its pages unreadable, `reserve-length` readable or not, and writes of the marks refused or not. Each then got five more rows.
Five of them had rows that were neither logged nor kept, and four of those said nothing. Now that it takes a readable zero to end the records, all forty logged each row once, or named the damage and kept the row.
`a_reserve_that_cannot_be_read_is_named_and_kept_though_no_note_has_its_length` fails without that. The gauge does not stop instead, since a dead sector would stop it at every start, and a serial port drops what nobody reads.

A third reader reran 40 stories of real gauges with unreadable pages in the reserve, with and without its note of length, on the mended program. Each row was logged once, or was in a kept file with the damage named.

## What it cost

A start on a reserve with a dead sector takes a second longer, and so does `tidewatch backlog`. The file that is kept holds its 4 MiB until it is deleted, so on a full disk the new reserve has no room meanwhile.
An empty reserve whose first page cannot be read is named as damaged and kept too, since nothing shows that it is empty. A bad sector further on in its unused room is not.

## What is left

The gauge does not try the kept file again by itself (`known_issue_a_reserve_that_could_not_be_read_is_not_tried_again`). It would need a list of the records that it has stored, since their marks are forgotten by then. That was not built.
An operator can stop the gauge, see that `tidewatch backlog` has nothing `reserved`, and rename the file to `reserve`. The next start then logs all of its rows, and so doubles those that could be read before. Each record is a line of JSON, and those lines can be deleted first.
