# Rows under an unknown word were read by the header before it

## Who found it, and how it showed

An independent test of the gauge gave it `1.25`, `Niederschlag` and `12`, with nothing declared. It set the word aside, and signed 12 m.

## The cause

A lone word is also what a logger prints for a failed value or a restart, and the gauge took every one for that.

## What we tried

| Option | Result |
|---|---|
| Refuse all rows under any unknown word | `a_bad_row_costs_no_other` forbids it. One `ERR` would keep every later flood out of the log, and the guide of the release promises that a bad row costs no other |
| Keep a list of loggers' words | No list is whole, and each word that it lacks stops a gauge in the same way |
| Doubt a value that leaps | A flood leaps |
| Doubt a change of decimals | Built, and undone. See below |

We thought that a logger's format does not change with the river. An independent test shut out a whole flood with `1.0 1.0 1.0 ERR 1.25`, since a logger that drops its zeros shows few on a steady river. We then doubted only a loss of decimals, and a second test did the same with `1.25 1.25 1.25 ERR 2.5 3.4 4`. Such loggers are far more common than a second series under a bare word, so the fix is undone.

## What is left

The bug is open. The word is reported, and the gauge exits with 1.

## The tests

`known_issue_rows_under_an_unknown_header_of_one_word_are_not_read_by_the_old_one` shows it, and `a_loggers_word_shuts_out_no_flood` has both floods.
