# Whole sums of rain were left empty

A test of the readers' fixes found it, before any release. A logger whose level probe failed in every other row had no sum of rain at all, and nor had an hour whose hole a later download had filled. `48088cfe` gave both.

## The cause

A sum beside a gap was left out. A gap names neither a kind nor a time, so it may be no loss of rain.

## The fix

Such a sum stands in [a column of its own](../decisions/which-values-count.md#the-sum-that-is-known), and the page says "at least". So does a sum that lacks a row which officers have rejected, which passed for whole. The cost is that a table of sums can have further columns, and that a node decodes all of a large table's readings for its first window.

## The tests

They are `the_sum_beside_a_gap_for_a_bad_level_is_given_as_a_least_one`, `a_sum_that_lacks_a_rejected_row_stands_in_a_column_of_its_own`, and in Chromium `test_a_total_of_rain_that_may_lack_rows_is_given_as_a_least_one`.
