# A storm long after a counter's fall was taken for its return

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A counter fell from 30 to 0, and a later 32 mm was signed as 2, with no gap.

## The cause

The first gap was taken to cover the return, but 90 dry rows lay between.

## The fix

Each such return is a loss, and the spool drops a gap that directly follows another.

## The test

`a_storm_that_may_be_a_counters_return_leaves_a_gap_however_late_it_comes` failed before the change.
