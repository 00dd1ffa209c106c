# A node's large table lost a sum of tips

[A second reading](../reports/reading-of-the-changed-series.md) found it, before any release. In a table of 4 million cells, two amounts of rain shared a date near the end. `history` gave the sum under `_at_least`, and the node gave an empty cell and no such column.

## The cause

A node sends the header with its first million cells, and found tips only in their own window.

## The fix

The first window's pass watches the later rows for tips too. The cost is that the column stays empty if an import has since replaced those tips, and `history` then has none.

## The test

It is `tips_in_a_later_window_have_their_column_with_or_without_levels_between_them`.
