# A9. With `agree`, a second flood gets no alert document

Status: fixed.

## How it showed

At `01c2cc0`, while `agree` gauges were in doubt, as rain gauges always are under a level rule over all gauges, the first alert was never cleared. No later flood then had a document, a line or a step in `changes`. The gate was right.

## The cause

An all-clear needs enough gauges to be known as low, and a new alert needed the last one to be cleared.

## The fix

The rule has an alert each time that the number of high gauges reaches `agree`, whether or not the last was cleared. The all-clear, when it can be given, refers to the last alert.

## The test

`a_second_flood_has_its_own_alert_though_silent_gauges_left_the_first_without_an_all_clear` in `field/tests/rules.rs` fails without the fix. It also checks that a third high gauge raises nothing.

`rivers.rs` demanded that alerts and all-clears alternate, which is this bug, and failed at seed 39. It now allows an alert after an alert only for an agreement whose answer was `unknown` just before. In return it demands a document
each time that any answer turns to `alert`, and fails without the fix.

## Attempts to break it

Raising again only when every high gauge has risen since the last alert was weighed. One drowned gauge, which stays high, would then hide every later flood.

A second reader (a model) checked the change to `rivers.rs`. The exception is only for an agreement that was `unknown`, every all-clear must still refer to the alert that stands, and the new demand is one that the old test lacked, so it is as strict.
`verify` derives an older follower's all-clear after two such floods by [the earlier rules](bug-a8-readings-logged-twice.md#the-fix).

## What it cost

A receiver can get two alerts with no all-clear between them, and the first is then never referred to. A gauge that flaps while others are in doubt now has documents, within the usual allowance.
