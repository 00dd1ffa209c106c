# New rain was taken for an old upload

[An attack on the gate](../decisions/breaking-the-gate.md#histories-that-give-clear) had left this, and a review of the documented limits asked for the safe reading. Once a logger had begun two uploads with the same reading, no flood among its repeats cast any doubt, and the gate said `clear`.

## The cause

The excuse was meant for a logger that sends its whole history each time. But it looked only at how a run of repeats began, so two or three readings had it too.

## The fix

A flood among repeats gives `unknown` for the window and the hold, unless the run also goes on, unbroken, to the gauge's newest reading. No document changes.

The review proposed to excuse no flood at all. A logger that sends its whole history would then never be `clear` again after its first flood, which breaks the promise that overlapping uploads leave a calm river `clear`.

## What it costs, and what is left

A logger whose upload breaks off after an old flood is `unknown` for one window.

One history still gives `clear`: the logger leaves the old flood's rows out of a whole upload, and a wrong clock puts new ones of the same dates and values in just their places, within seconds.
That is `known_issue_a_flood_that_takes_the_very_place_of_an_old_one_in_a_whole_history_is_unknown`.

## The test

`a_flood_that_looks_like_a_part_of_the_usual_upload_is_unknown` in `crates/rules/tests/cases/repeats.rs`.

## A second attempt

We built the review's proposal, and ran it on the 5,400 worlds of `tests/disorder`. It found no flood that had been `clear`, and took up to 1.5% of the calm answers.
But a logger that sends its whole history, more often than its rule's window, was never `clear` again after its first cloudburst. Three tests of the promise on overlapping uploads failed, so we took it out again.

The two histories have the same signed bytes at the same log times. In one, the logger sends its history, and the river is calm. In the other, it drops an old flood, gives a new one the same dates and values, sorts it into the old place, and reports zeros for the time at which it fell.
Those zeros make the second a gauge that does not report the truth, which the gate's promise assumes away. `agree` is the defence against it.
