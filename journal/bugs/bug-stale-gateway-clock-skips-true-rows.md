# A gateway whose clock was over a year behind skipped all true rows

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

A board started at the date of its image, 500 days back. Every row was skipped as too far ahead, a crest of 4.4 m among them.

## The cause

The range of dates ended a year after the gauge's clock, and only a clock before 2020 counted as unset.

## The fix

The range ends a year after the clock or the last row, whichever is later. A clock before 2026 counts as unset. To drop the limit was not taken, since it is what shows a wrong `time.format`.

## Test

`a_gauge_whose_clock_is_years_behind_takes_the_rows_that_go_on_from_its_last`.

## What it costs, and what is left

A spool with no dated row yet, under a clock that is after 2025 and over a year behind, still skips its rows. They are kept, leave a gap, and the message names the clock.
