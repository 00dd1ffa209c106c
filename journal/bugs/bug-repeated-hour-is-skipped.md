# Up to two hours of local times were skipped each autumn

**Found by** earlier tests, and listed as a known issue. It is open: the fix below was taken out again.

## How it showed

Rows of the hour that comes twice went to `skipped`, unless the gauge read them before the clocks went back.

## The cause

Their text fits two moments. An earlier release placed them by the row before, and [overlapping messages fooled that](bug-overlapping-messages-in-the-repeated-hour.md).

## The fix that we tried

A row gets the moment that continues the last step, to within a minute. That is tried for the rows of its own input, which serves overlapping downloads, and then for all rows, which serves messages of one row. Rows that have turned round or repeated a time within two days show nothing, which is what the earlier try lacked.

The gateway's clock cannot settle the second hour: a row that is an hour late looks just the same.

We knew that a silence of just one hour would misdate the rows behind it, and took that for rare.

## Why it is undone

An independent test ran real gauges beside 48088cfe and 7c0900c6, neither of which misdated a row.

| The logger | What the fix signed |
|---|---|
| Hourly, lacks the first of the two equal hours | The second, an hour early, with no gap |
| Hourly, lacks the row two hours before the first | The first, an hour late. A later full download then gave that date two amounts of rain |
| Hourly, sends the first twice | Its rain in both hours |
| Every 15 minutes, through a table that keeps one row for each local time | Four levels an hour early, with no gap |

So one lost message of an hourly logger was enough. [The same idea had failed before](../decisions/silence-is-no-answer.md), and a false date is worse than a gap.

## Tests

`no_row_that_is_missing_or_comes_twice_gives_another_the_wrong_one_of_two_equal_hours` guards against a third try. `known_issue_local_times_in_autumns_repeated_hour_are_signed` shows what is open.
