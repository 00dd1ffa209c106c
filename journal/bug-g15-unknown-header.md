# G15. Rows under an unknown header were signed under the old columns

Status: partly fixed.

## How it showed

`printf 'rainfall\n12\n' | tidewatch gauge` skipped the first line as a bad row, and saved 12 as a `level`. A restart on a pipe forgot the header in the same way.

## The cause

A line counted as a header only if it had a known name. The header was kept in memory alone.

## The fix

A line of words with as many cells as there are columns may be a header, and [the guide](../docs/gauges.md#headers-with-other-names) has the rule. Its rows are skipped, with exit code 1.
The rule spares a logger's messages, such as `ERR`, since taking one for a header would cost every later row, as in [G3](bug-g3-rain-header.md). Columns that the operator gave stand for a logger's own
names, such as `Stamp,Stage`, unless one names another kind. The header is [kept in the spool](bug-g5-half-a-line.md) for as long as the input is the same.

## The test

`rows_under_an_unknown_header_are_not_signed` and `the_operators_columns_stand_for_a_loggers_own_names_unless_those_name_another_kind` fail without the rule, and `a_bad_row_costs_no_other` guards the messages.
`a_gauge_that_is_killed_in_the_middle_of_a_row_goes_on_with_that_row_under_its_header` covers the restart. The first reproduction now signs nothing.

## Attempts to break it

Two simpler rules were weighed on paper. To take every word for a header lets one `ERR` cost all later rows. To let any unknown header undo `--columns` leaves no way to read a logger with names of its own. The new code has had no second reader yet.

## What it cost

A logger that begins with a banner and has one column now needs `--columns level`, or its rows are skipped. A message with as many cells as the header, in different words, is taken for a header.

## What is left

One unknown word between rows of one column may be a header or a bad value, and only its meaning tells. It is taken for a bad value, so `1.25`, `precipitation`, `12` logs 12 as a level, and exits with 1.
The test is `known_issue_an_unknown_header_of_one_word_between_rows_is_taken_for_a_bad_value`.
