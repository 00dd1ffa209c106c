# Corrected rain was added to the old value

An independent test of the clients found it. A second download corrected 6.2 mm to 6.0, and a rule on 10 mm raised an alert for 12.2.

## The cause

A gauge signs a correction whole, under the row's own date. Sums took any other value under a known date for a further tip.

## The fix

The lesser of the two values counts as unsure, like a tip that may have been logged twice. So the window's largest such row is left out toward an alert, and counts against `clear`. This is part of version 5 of the rules.
Having the gauge sign the difference would have made the log's values false for every other reader.

We first had each new value replace the old, and then had each row count with its greater value. A test of this fix lost true alerts to both: with 8 mm that were corrected to 0 and back, and with a clock that was set back onto the very dates of earlier rows.
A missed alert is worse than a false one, so we took those forms out.

## What is left

Several rows of one window are corrected, or a clock is set back and new rain gets their dates. The log is the same, and it raises the alert. So can one correction just after a flood, or one that is far down.
That is `known_issue_several_corrected_rows_of_rain_count_once`.

## The test

`a_corrected_row_of_rain_counts_once`, in `crates/rules/tests/cases/repeats.rs`.
