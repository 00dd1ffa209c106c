# An alert stood for as long as its gauge's clock had been set back

A reviewer of [our fix for all-clears in a flood](bug-all-clear-in-a-flood.md) found it. A clock was set back by a day in a flood, and the alert stood for that day with the river low.

Status: open, with the safe answer.

## The attempt

We reasoned that a backlog fills dates that the log lacks, while a clock that was set back goes over dates that it has. So each gauge kept the span and mean step of its unbroken readings.
Low readings that kept pace with log time ended the alert, if they went over more than `silent_after` of that span, were no copies, and came no closer together.

An independent test then had a logger send every second row at once, and the others after a flood, at the speed of life. That gave an all-clear in the flood, on rows from 48 minutes before it. This is worse than the bug, so we took the fix out.

## The two histories

A clock is set back by a whole number of steps and a half, and the river falls. Or the flood goes on, and the rows that the logger had left out drain at the speed of life. The dates, values and log times are the same.
The alert stands in both, and the gauge's next flood still has its document. The test is `known_issue_a_clock_that_is_set_back_a_day_in_a_flood_soon_has_its_all_clear`.
