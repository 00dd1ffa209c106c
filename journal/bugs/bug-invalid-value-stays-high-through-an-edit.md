# A value that an edit had made invalid kept its gauge high

An independent test of the clients found it. A probe stuck at 327.67 m, so its rule was given `valid = [-1, 12]`. The gauge stayed high for ever, and one further gauge then made up an agreement's alert that cited that value.

## The cause

A high gauge stays so through an edit if its figure is above the new threshold, since it may have drowned. Nothing asked whether the new rule could have given that figure. Unsaved alerts had the same fault.

## The fix

A value outside `valid`, or a rise that is larger than its whole range, is not taken over. The gauge is then in doubt, unless the log that is read again shows it high. Its alert still gets an all-clear.

To drop every high gauge at an edit of `valid` would forget those that have drowned.

## What is left

The bookmark has figures and not their readings. So [a sum stayed high](bug-invalid-sum-stays-high.md), as did a rise that valid values could also give.
This fix also [forgot a true flood behind an invalid value](bug-edit-of-valid-forgets-a-true-crest.md), which was mended later.

## The test

`a_gauge_does_not_stay_high_by_a_value_that_an_edit_has_made_invalid`, in `cli/rule_changes.rs`.
