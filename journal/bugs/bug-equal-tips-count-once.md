# Two equal tips of one time counted once, with no gap

**Found by** earlier tests, and listed as a known issue.

## How it showed

`0.2` twice under one time gave a sum of 0.2 mm that looked whole.

## The cause

The second passed for a repeat.

## The fix

If it directly follows the first in one read or message, and the first is new, it is skipped as a further amount, behind a gap. To sign both would double the rain of a logger that writes a line twice.

## Tests

`two_equal_tips_of_one_time_leave_one_gap_however_often_they_are_downloaded`.

## What it costs, and what is left

Such a logger has a gap with each wet row. Tips that come apart look just like downloads that overlap by a row, and still count once.
