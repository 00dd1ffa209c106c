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

A second reader looked for a `clear` that the doubt brings in, in 30,000 logs with readings that share a timestamp, and found none: from the doubted tip on the gate says `unknown`, until the rain has drained to the clearing level.
`rain_that_is_too_much_only_with_tips_that_look_alike_is_not_clear_until_it_has_drained` now holds that. The same search did find false all-clears where a late reading took "its own place" after a clock was set back. They are mended, and told under
[A3](bug-a3-a7-k3-history-sent-again.md).

## What it cost

A bucket that tips several times within one timestamp has its alert one tip later, and the gate says `unknown` for that tip. After a clock is set back by a few minutes, rain may give `unknown` where it would have given `alert`.

## What is left

Both of these err toward an alert, and each has a `known_issue_` test in `rules.rs`.

- Two readings of one window that are each logged twice in a row can raise a false alert. The log is the same as that of four true tips, so only the gauge can prevent it.
- History that holds an old flood raises it again, and its all-clear too, under their old dates. The gate says `alert` meanwhile. That log is the same as that of a true flood after the clock was set back, which must have its alert.
  Remembering the exact times of past alerts would catch a history that includes a flood's first reading. That was not tried.

One errs the other way, though the gate goes only as far as `unknown`. Rain that passes the threshold by no more than the doubted tip has no alert document (`known_issue_rain_that_is_one_tip_too_much_…`). The search found the same for a short rise or rain
at the moment when a clock is set back. Each log is the same as one with a copy or a late reading, which must raise nothing. The fix was kept, since a gate that treats `unknown` as a flood is safe.
For the documents, such a gauge stays low, so an agreement can get its all-clear while it and another are rising. Both have a `known_issue_a_rise_at_the_moment_when_a_clock_is_set_back_…` test.

Followers of `01c2cc0` did raise those alerts, and the present rules do not derive them, so `verify` refuses those true documents. It also refuses their all-clear of an agreement after two floods, which refers to the first alert and not the last
([A9](bug-a9-second-flood-has-no-alert.md)). To pass these, `verify` would need the older rules, which also derive false all-clears.
The two `known_issue_an_older_followers_…` tests show both. The alerts in them were compared with those that the rules of `01c2cc0` give for logs of the same form.
