# A counter's failure code or glitch was signed as a cloudburst

Status: fixed, but for a small glitch that equals a reset.

## How it showed

An independent test tried other projects' bug reports on the gauge. The tips `120 121 7999 122` at 0.2 mm gave 1,575.6 mm, with exit code 0. `1200 1201 65535 0 1202` gave 240.4 mm, which is the counter's whole total.

## The cause

Failure codes were let through for counters on purpose, since a counter passes through every number. And a counter remembered one total from before a failed step, which the next failed step replaced with a bad one.

## The fix

A code is a total only if the last total is at most 1% and at most 100 below it, and it is never a first base. To skip a true total costs no rain, since the next holds it.
We weighed taking a code once it comes twice, but a failed instrument repeats its code. Waiting for the next total to bear it out gives the same sum as skipping, with more state.

A step is now counted from the nearest of three totals: the last, the last good one, and the one before the last failure.
The obvious fix, to keep only the last good total, is wrong. After `1201 30 30 0 30`, where the counter had truly begun anew at 30, it signs 30 that the old code did not.

A doubt outlasts a reset and two rises, if the way back to the good total is over 50 mm. A return is then signed as the small step behind a gap, since it may have been a storm.
With no such floor, a gauge that resets each night would get a gap whenever a shower passed yesterday's 0.4 mm.

## What it costs

A true total that jumps onto a code is reported as a fault, and its rain comes with the next tip. The decoder's state takes up to 19 bytes more for each counter in doubt. Its version stays, since the new fields follow the old and are left out while they are zero.

## The tests

`a_failure_code_is_no_total` and `a_glitch_of_several_totals_is_no_rain` failed before. The other two tests in `decode/tests/counters.rs` are honest counters, and pass on both.

## What is left

With `resets = true`, `120 0 122` at 0.2 mm is a glitch or a reset and a storm of 24 mm. The gauge signs the storm, which is the safe side.

## Attempts to break it

An independent test let a true total of 999 be skipped just before a reset, so that no later total held its rain. That now leaves a gap. It also showed that a glitch to 0 passed for a wrap. A wrap to just 0 by a leap is now set aside, and the doubt outlasts a wrap as it does a reset.
