# New rain was taken for an old upload

[An attack on the gate](breaking-the-gate.md#histories-that-give-clear) had left this, and a review of the documented limits asked for the safe reading. Once a logger had begun two uploads with the same reading, no flood among its repeats cast any doubt, and the gate said `clear`.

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
