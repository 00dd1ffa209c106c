# Rows under an unknown word were read by the header before it

## Who found it, and how it showed

An independent test of the gauge gave it `1.25`, `Niederschlag` and `12`, with nothing declared. It set the word aside, and signed 12 m.

## The cause

A lone word is also what a logger prints for a failed value or a restart, and the gauge took every one for that.

## The fix

| Option | Result |
|---|---|
| Refuse all rows under any unknown word | `a_bad_row_costs_no_other` forbids it. One `ERR` would keep every later flood out of the log, and the guide of the release promises that a bad row costs no other |
| Keep a list of loggers' words | No list is whole, and each word that it lacks stops a gauge in the same way |
| Doubt a value that leaps | A flood leaps |
| Doubt a change of decimals | Chosen. A logger's format does not change with the river, and another series usually has another |

Our first version doubted more decimals too. An independent test then shut out a whole flood with `1.0 1.0 1.0 ERR 1.25`, since a logger that drops its zeros shows few on a steady river. Only fewer count now.
A logger that has varied its decimals is never doubted. In its first three rows, only a change by two decimals counts. Rows are taken again once the old decimals or a known header come.

## What is left

Another series with as many decimals has the same bytes as a message, and is still signed. The word is reported, and the gauge exits with 1.

## The test

`rows_of_another_shape_under_an_unknown_word_are_not_read_by_the_old_header` failed before the change.
