# Corrections passed for an offset that nobody had declared

**Found by** a second tester of the changes after 48088cfe. This is what [the first fix](bug-corrections-of-rows-before-an-upgrade.md) left.

## How it showed

A file whose rows 48088cfe had stored came again with levels 3 m higher, and the gauge passed over them with no gap.

## The cause

Any linear map between the stored and the new values counted as a change of the declaration, even where that converts nothing.

## The fix

A shift is explained only by a declared `offset`, and a stretch only by a declared `scale` or `unit`. Where that does explain the gauge's newest row, a gap is signed.

The old spool holds nothing more to go by. To take the first declaration after the upgrade for the old one would delete the whole guess, but would bring back the false flood of an offset that is changed at the upgrade. The age of the declaration's file fails for whoever switches between two files.

## Tests

`rows_of_an_earlier_release_take_each_correction_that_the_declaration_cannot_explain`.

## What it costs, and what is left

An offset that is removed in the very restart of the upgrade signs overlapping rows again, as in 48088cfe. A new datum under a declared offset is still lost. Both have expected failures.
