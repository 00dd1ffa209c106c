# A message that passed for a header left a gate clear

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

A logger began to publish `level:4.0`. Each message was skipped with no gap, and the gate stayed `clear`.

## The cause

A refused header starts no doubt, since the rows under it do. A message of one line has no such rows.

## The fix

A broker's message that has a digit, gives no row and ends in a refused header is followed by doubt.

## Test

`a_message_whose_value_passes_for_a_header_is_followed_by_doubt`.

## What it costs, and what is left

Such a line alone in a pipe still has no gap: `known_issue_a_value_that_passes_for_the_header_of_an_empty_table_leaves_a_gap`. Nor has a message that passes for a harmless header of declared columns, or a binary one with no digit.
