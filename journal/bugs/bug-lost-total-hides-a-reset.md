# A daily total lost its rain at the reset, with no gap

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. The last total before midnight was `NAN`, a declared code or garbled. An hour of 44 mm was logged as 23, and a gate at 30 mm said `clear`.

## The cause

We took every lost total to be made good by the next. That is false for a counter that is reset. One special case already knew it, for undeclared failure codes alone.

## The fix

With `resets`, a lost total now leaves a gap just as lost plain rain does, whether a row, a port or a broker lost it. The special case is gone.

Our first plan was a gap only where the total then falls. But 0, a lost storm, a reset and 5 shows no fall, and 0 is the commonest total.

The plain rule alone would have signed a new gap for each download that repeats an old bad row, since only repeated rain showed a loss to be old, and a counter gives none for a repeat. So the decoder now reports those repeats too.

## What it costs

One `NAN` in such a counter puts its rules in doubt for their window, even if no reset fell there.

## What a test of the fix found

A counter of 128 tips went all the way round among two lost totals. One that wraps within 200 mm is now treated as one that is reset, as `lost_totals_may_hide_a_whole_turn_of_a_small_counter` shows.

## The test

`a_lost_total_may_hide_a_reset_and_the_rain_before_it` and `a_lost_total_that_comes_again_in_each_download_has_one_gap` failed before the change. Two cases of `a_failure_code_is_no_total` now demand the gap.
