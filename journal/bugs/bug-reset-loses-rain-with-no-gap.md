# A counter's reset lost rain with no gap

**Found by** the list of known bugs of 48088cfe, from the manual's own limits.

## How it showed

Rain that fell between the last row and a restart, or just before a daily reset, was in no total, and a sum could be `clear`.

## The cause

A gap was signed only if the totals around the reset showed rain.

## The fix

Each reset at a restart has a gap. A daily one has one too if the step before it was wet. A gap at every daily reset was not taken: a sum over 24 hours would never be `clear`.

## Test

`a_reset_that_may_have_taken_rain_with_it_leaves_a_gap`.

## What it costs, and what is left

A sum is `unknown` for its window after each such reset. A shower that falls wholly between the last row and a daily reset is still unseen, and equal tips of one time still count once. That is `known_issue_two_equal_tips_of_one_time_both_count_or_leave_a_gap`.
