# An alert stood for as long as its gauge's clock had been set back

A reviewer of [our fix for all-clears in a flood](bug-all-clear-in-a-flood.md) found it. A clock was set back by a day in a flood, and the alert stood for that day with the river low.

## The cause

We took low readings that are dated before the flood for a backlog, however they came, and said that no program could tell the two apart. Mostly one can. A backlog fills dates that the log lacks, and a clock that was set back goes over dates that it has.

## The fix

Each gauge keeps the span and the mean step of its newest unbroken readings, in `crates/rules/src/reported.rs`. Low readings that keep pace with log time end the alert if they go over more than `silent_after` of that span, are no copies, and come no closer together.
The last condition is for a logger that sends a few readings at once and the rest later. The gate then says `unknown`, as for any wrong clock. This is part of version 5 of the rules, and costs 24 bytes a gauge.

## What no follower can tell apart

A clock is set back to dates that its gauge never reported, and the river falls. Or the flood goes on, and a backlog of those dates drains at the speed of life. The alert stands, which is the safe reading.
That is `known_issue_a_clock_that_is_set_back_to_dates_that_it_never_reported_soon_has_its_all_clear`.

## The test

`a_clock_that_is_set_back_over_dates_that_it_has_reported_soon_has_its_all_clear`, in `crates/rules/tests/cases/clocks.rs`.
