# Two reads that failed at a start were taken for missing data

**Found by** an independent test of the operator's tools, by reading.

## How it showed, and the cause

A failed read of the journal should stop the start and give nothing up, since the error may pass. Two newer reads used the call that is meant for the log, which peers can mend, and which takes any error for damage.

- If the number of the last start could not be read, it counted as 0. A sound folder then seemed old, and its journal was given up.
- If a file of a lost journal could not be read, it counted as empty, and was later written over. It may hold the last copy of a saved reading.

## The fix

Both now fail the start, with the usual advice. Either copy of the start's number will do. The cost is that a bad sector in a lost journal needs an operator, as one in a sound journal does.

## The tests

`a_failed_read_of_the_journals_life_is_not_taken_for_none` and `a_failed_read_does_not_destroy_what_is_left_of_a_lost_journal` failed before.
