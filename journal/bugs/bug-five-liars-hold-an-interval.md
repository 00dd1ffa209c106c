# Five liars held a radio gauge's readings for a whole interval

This was a known issue, left by [the first fix](bug-g31-liar-and-interval.md#what-is-left), and had two expected failures.

## The cause

A gauge with a `receipt_interval` hands each reading to as many further nodes as may lie, and 15 at most. But a thin link got only four copies in all. And while the log lagged, correct nodes refused every copy beyond four.

## The fix

The link's rate now limits each round of copies, and further rounds make the rest.

A correct node refuses a copy only if the log lacks the reading. So in each errand the gauge insists with one node that has refused. Liars can refuse too, so each such node has that turn once before any has it again.

| Option, reasoned about | Against it |
|---|---|
| Have nodes take every copy | Sixteen nodes would work on each reading just when the valley is overloaded |
| Ask for a receipt whenever a value has moved | A processor that needs an interval cannot check so many, least of all in a flood |

## What it costs

These are scripted nodes, 16 in the list of a valley of 46. The links lose 20%, and no reading of 400 was late, before or after. None of this was run on real nodes.

| | Before | After |
|---|--:|--:|
| Bytes for a reading every 3 s, at 1,200 a second | 1,241 | 2,662 |
| Bytes for a reading every second, at 2,400 a second | 1,073 | 1,733 |
| Nodes that work on a reading while the log lags | 5 | 6 |

`tw_limit_copies` with 4 gives the old number of copies.

## What is left

Sixteen liars in a row still hold readings for the interval. While the log lags, each liar that refuses can hold them for one more reading. On a thin link, readings that come within two rounds of each other leave time for eight copies only.

## Tests

The two expected failures now pass unchanged, as `with_a_receipt_a_minute_five_liars_hold_no_reading_back_…`. `liars_that_plead_a_lagging_log_cannot_hold_readings_for_an_interval` failed before too. The rest of `copies.rs` limits the cost.
