# A8. A reading that is logged twice raises a false alert

Status: partly fixed.

## How it showed

At `01c2cc0`, 16 mm of rain that were logged twice gave "above 30 mm (32 mm)". And one old reading of a falling river, sent again, gave "The river is rising fast".

## The cause

A reading that was dated before the newest was counted at the newest time, and every reading counted in full.

## The fix

A late level is tested only against readings that are dated before it, and takes its own place in the window. One that the window holds already is passed over.

Rain cannot simply be passed over, since a bucket can tip twice within one timestamp, and the two readings are then alike. So a sum has two figures, without the readings that may be copies and with them.
An alert needs the first, and `clear` needs the second. In between, the answer is `unknown`, which is the truth. A reading may be a copy if it comes late, at a time for which its bucket holds as much already.
Of those that repeat the reading just before them, only the window's largest is doubted.

## The test

`a_reading_that_is_logged_twice_raises_no_alert` in `field/tests/rules.rs` fails without the fix. `rain_that_comes_late_or_in_tips_that_look_alike_is_counted` is for honest gauges.
The first case was run again on four real nodes: the program of `01c2cc0` raised both alerts, and the new one neither.

## Attempts to break it

Its author searched 30,000 logs in which 15% of the readings were followed by a random part of the history, against the same readings in order. A sum raised an alert that the ordered log did not in 1,150 of 10,000;
the shortest of these have two readings that are each doubled at once. A rise did so in 44 of 10,000, where the level was taken to move evenly over readings that the history had skipped. A level never did under a present date.

Doubting every repeat was weighed and not taken. At 30 mm an hour, a bucket of 0.2 mm with timestamps in minutes would never have an alert.

## What it cost

A bucket that tips several times within one timestamp has its alert one tip later, and the gate says `unknown` for that tip. After a clock is set back by a few minutes, rain may give `unknown` where it would have given `alert`.

## What is left

Both of these err toward an alert, and each has a `known_issue_` test in `rules.rs`.

- Two readings of one window that are each logged twice in a row can raise a false alert. The log is the same as that of four true tips, so only the gauge can prevent it.
- History that holds an old flood raises it again, and its all-clear too, under their old dates. The gate says `alert` meanwhile. That log is the same as that of a true flood after the clock was set back, which must have its alert.
  Remembering the exact times of past alerts would catch a history that includes a flood's first reading. That was not tried.
