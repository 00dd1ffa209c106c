# An offset in the station list changed no value

An independent test of `48088cfe` found it. A column titled `levelOffset` was passed over, so a river of 3.45 m was logged as 1.2 m, and the gate said `clear`.

## The cause

The guard against unread offsets, scales and units looked for whole words between punctuation. A gauge's table in the config also overruled its row without a word, so an edit of the list did nothing.

## The fix

The guard looks at a title's letters alone. A table that contradicts its row is refused, for every key that both can state. A filled column with no title is named among the unread ones.

## The tests

`a_column_that_would_be_passed_over_at_the_cost_of_wrong_values_is_refused` has six more titles, and `a_table_adds_to_a_row_and_never_overrules_it` is new.
