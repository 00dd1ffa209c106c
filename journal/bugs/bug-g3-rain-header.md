# G3. The word "Rain" in an ignored column cost every later row

Status: fixed.

## How it showed

Under `time,level,-`, the row `1800000002,1.31,Rain` was taken for a bad header. Every later row was then skipped with "it has 3 cells, for 0 columns",
until a new header or a restart. A weather or status column was enough.

## The cause

Any row with the name of a kind in any cell counted as a header, and a bad header clears the columns, so that its rows are not misread.

## The fix

A row is a header if every cell is the name of a column. Otherwise it is a bad header only if it has more such names, outside ignored columns, than it has
numbers and times (`input/table.rs`).

## The test

`a_word_in_an_ignored_column_does_not_make_its_row_a_header` and `a_bad_row_costs_no_other`, in `crates/gauge`. The second fails if one name is enough again.
The first reproduction logs one row of three with `01c2cc0`, and all three now.

## Attempts to break it

The first fix spared only a word in an ignored column, beside a number. A second reader found three rows that still cleared the columns: `2,Rain`, which has lost
a cell, `,,Rain`, whose instruments did not answer, and `ERR,ERR,Rain`. The present rule came of those, and the test has them.

A second reader of the present rule fed 39 inputs to it and to `01c2cc0`. What was lost came of the rule for unknown headers, and is told under [G15](bug-g15-unknown-header.md).

## What it cost

A row that has lost all but the word `Rain` is a good header, and is followed. The rows under it then do not fit, and are skipped with that reason and kept.
