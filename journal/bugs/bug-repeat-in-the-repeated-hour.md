# A repeated row was signed an hour later as the clocks went back

## Who found it, and how it showed

It was an expected failure of our own, since it has a twin with the same bytes. We had stopped there, but a twin is a reason to choose the safe reading, and we had chosen the other. Of rows at 01:00, 01:15 and 01:00, the repeat was signed as a new row an hour later.

## The cause

Any step back was taken for the second pass through that hour.

## The fix

It is set aside, with the rest of both hours.

Our first rule refused any step back that fitted the pace. Tips at 01:58, 01:59 and 01:01 fit it too, so a storm would have lost its second hour. The rule now needs the repeat to be the nearer reading. An overlap of half an hour or more equals the clocks going back, which is far more common.

## The test

`rows_that_may_be_repeats_in_the_hour_that_comes_twice_are_set_aside` failed before the change.
