# A Modbus gauge took its own clock for a logger's

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

After the gateway's clock was put back by ten minutes, a polled counter signed none of 41 mm. On a board that woke in 1970, every poll was skipped.

## The cause

A poll writes the gauge's clock into its row, and the decoder judged that as a logger's date: for its range, and for whether a total is a repeat.

## The fix

The declaration knows that its rows are polled. Their dates have no range, and each total is the next. The rows keep their dates, since rows without one would be set aside whenever the gauge is held up for 10 s.

## Test

`a_polled_counter_begins_anew_in_another_place_and_goes_on_under_any_clock`.

## What it costs, and what is left

Nothing.
