# O7. The C example signs the rest of a row after a kill

Status: open.

## How it showed

[The outside check](outside-check.md)'s plan `liars` gives `gauge.c` the levels 1, 2, 3 and so on through a pipe that outlives the gauge's kills. In its first run, at `65501da`, the logger wrote `1333` and a newline in one write,
and the gauge was killed at once. The next gauge signed a level of 333 mm, and it was saved. Of that run's 1,397 rows, two more never reached the log. The liars had no part in it. The second run logged seven false levels among 1,527 rows.

## The cause

The example takes one byte at a time from its input, and keeps the row so far in memory alone. A kill loses those bytes, and the next gauge cannot tell the rest from a whole row.
A row that is whole and not yet stored is lost in the same way. `tidewatch gauge` had this as [G5](bug-g5-half-a-line.md), and now takes a row from a pipe only once it is on disk.

## What was tried

Nothing yet. It was found by the checker, who mends nothing.

## The test

The last case of `crates/firmware-c/check` kills the gauge when it has read the `1` of `1333`. It expects the false 333, so it goes red once the bug is gone.
`whole-rows` in the plan `liars` fails when a kill happens to fall there.

## What is left

All of it. The firmware's library is not at fault, but the example is what its users copy.
