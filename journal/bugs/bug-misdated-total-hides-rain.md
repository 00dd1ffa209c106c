# One misdated total hid the rain that followed it

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. One total was dated 10 hours ahead, and 45 of 49 mm vanished.

## The cause

Each older row passed for a repeat, unless the last was a day ahead.

## The fix

A row that is dated between the last two, with a total that is not between theirs, is no repeat. It is set aside with a gap.

Lowering the limit of a day would have been simpler. But a logger in the wrong zone is always hours ahead, and its overlapping downloads would then be counted twice.

An independent test of this fix found that two misdated rows in a row still hid the rain. So the counter now remembers the leap for as long as its end lies in the future.

At first the counter went on from such a row, if the last was ahead of the clock. A further test got 105 mm for 40 that way, since each overlapping download then counted the misdated row again. So those rows are only set aside, until the wrong date has come.

## The test

`one_misdated_total_does_not_make_repeats_of_those_that_follow` failed before the change.
