# A small glitch of a counter was signed as rain

## Who found it, and how it showed

It was an expected failure of our own, since it has a twin with the same bytes. We had stopped there, but a twin is a reason to choose the safe reading, and we had chosen the other. With `resets`, the totals 121, 0 and 122 were signed as 24.4 mm.

## The cause

Only a fall of over 50 mm was doubted.

## The fix

They now give 0.2 mm and a gap.

Doubting every fall would sign a gap on each dewy morning, when 0.2 mm follows a day of 0.2 mm. So a fall of up to 1 mm is trusted, and that is the most that such a glitch can add. Only the first move after the fall is doubted. A true storm whose first row exceeds all of the day before is now signed too low, behind a gap.

## The test

`a_small_glitch_of_a_counter_that_resets_is_no_rain` failed before the change.
