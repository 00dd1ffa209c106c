# A gauge that reports every half hour never ended an alert

An independent test of the clients found it, with `period_s = 1800` and default settings. Under a hold or a window the gate said `alert` after four dry days, and the second flood had no document.

## The cause

A step between dates of over `silent_after`, which is at most 20 minutes by default, began each window and hold anew. All of this gauge's steps were that long.

## The fix

If the rule has no `silent_after`, a step of one roster's period and a third breaks nothing, since no reading is missing from it. So such a gauge has its all-clears.
For telling one flood from the next, a gauge's usual step passes too, under any `silent_after`. So one with no period falls to `unknown`, and its next flood has an alert. Nothing changes for a gauge whose period and usual step are at most 15 minutes, unless its rule's `silent_after` is under that step and a third. This is part of version 6 of the rules.

We weighed lifting the default's limit of 20 minutes. A gate would then stay open for hours on a drowned gauge, which its operator should have to choose. So such a gauge is still in doubt, and the gate's reason names `silent_after` just after each reading.

## The tests

The three in `crates/rules/tests/cases/slow_gauges.rs` failed before.
