# A misdated backlog was throttled if it came long after the nodes' start

**Found by** an independent test of [the fix for misdated backlogs](bug-backlog-throttled-by-its-dates.md). A gauge came back over ten minutes after the nodes, with rows that were newest first or dated ahead. What it had saved before their start was gone, so the rest drained at its allowance.

## The cause

A node went by its books, whatever the dates, only for ten minutes from its own start.

## The fix

It now does so for as long as a silence counts that began in those minutes. That ends at most ten minutes after the gauge has come back for good.
To count from the gauge's first entry would not do. The journal can log one again at the start, while the gauge is still away.

## What it costs

A thief's bound is the same: the books' number, and what has been earned since. It could already take that by old dates, and now needs none. It can also take it in the minutes after the true gauge's return, as after any other silence.

## The tests

`such_a_backlog_also_passes_if_its_gauge_returns_long_after_the_nodes` failed before the change, after 911 of 4,500 readings.
`a_thief_who_comes_long_after_a_blackout_gets_only_what_was_earned_whatever_times_it_gives` and `what_a_blackout_has_saved_is_gone_ten_minutes_after_a_late_return` guard the other side. The case was not run again on real nodes.
