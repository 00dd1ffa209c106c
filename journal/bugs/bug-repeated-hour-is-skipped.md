# Up to two hours of local times were skipped each autumn

**Found by** earlier tests, and listed as a known issue.

## How it showed

Rows of the hour that comes twice went to `skipped`, unless the gauge read them before the clocks went back.

## The cause

Their text fits two moments. An earlier release placed them by the row before, and [overlapping messages fooled that](bug-overlapping-messages-in-the-repeated-hour.md).

## The fix

A row gets the moment that continues the last step, to within a minute. That is tried for the rows of its own input, which serves overlapping downloads, and then for all rows, which serves messages of one row. Rows that have turned round or repeated a time within two days show nothing, which is what the earlier try lacked.

The gateway's clock cannot settle the second hour: a row that is an hour late looks just the same.

## Tests

`the_hour_that_comes_twice_is_signed_in_any_order_and_at_any_steady_pace`, and `no_overlap_of_uploads_and_no_missing_row_gives_a_row_of_that_hour_the_other_date` for each width and advance of uploads up to nine rows.

## What it costs, and what is left

The decoder's state grows by up to 28 bytes under a zone with summer time. A silence of just one hour that ends in the repeated hour misdates up to an hour of rows, and so does a first overlap that steps back just as the clocks do. Rows at an uneven pace, and downloads that begin in that hour, are skipped as before.
