# A labelled value that a message had cut short was signed

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A logger restarted within `R4512` and printed `Reset`. 0.045 m was signed.

## The cause

`Reset` passed for a unit that the gauge does not know, and that the owner had vouched for.

## The fix

An unknown word on a value is refused if the value before it had none. To refuse all such words would have stopped loggers that always write `12tips`. A single letter still passes, since weather stations use those as flags.

## What a test of the fix found

A second cut value passed, since the first had made its word known. And another station's rows made a logger's usual word new. A word must now come three times in a row, in this gauge's own rows. We first asked for five, but a logger that appends `HIGH` in a flood loses those values. It still loses two, and [a later cure](bug-flag-costs-a-floods-first-values.md) was undone.

## The test

`a_message_that_cuts_a_labelled_value_short_is_no_unit` failed before the change.
