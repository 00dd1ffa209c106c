# A gateway whose clock was two days behind signed rain that never fell

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

Each overlapping download of a counter with a daily reset signed a false step of 40 mm.

## The cause

If a counter's last row was over a day ahead of the gauge's clock, any older row was taken for the next. That guards against one misdated row, and trusted the gauge's clock over the logger's.

## The fix

The counter goes back only for a row that it cannot have had: one dated within its last leap, one whose total is above all so far, or one from before its first row whose total is no lower than its last.

## Test

`downloads_that_overlap_give_each_step_once_however_far_the_gauges_clock_is_behind`.

## What it costs, and what is left

If a logger with a daily reset has been days ahead for longer than its lead, and is then set right, its totals are skipped behind gaps until their dates pass.
