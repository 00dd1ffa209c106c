# Totals with no newer time lost their rain at a reset

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A logger's clock was set back, or its tips shared a minute, just before its daily reset. 30 of 34 mm vanished without a word.

## The cause

Such rows count as repeats, since the next total holds their rain. After a reset it does not.

## The fix

The counter remembers the highest total that it has passed over at the time of one of its last two rows. If the next is lower, a gap goes before it. Rows between those times were already set aside.

A gap for each such row was simpler, but a logger that writes each tip would then have had gaps all through a storm.

## The test

`totals_that_are_passed_over_for_their_times_leave_a_gap_only_if_a_reset_takes_their_rain` failed before the change.
