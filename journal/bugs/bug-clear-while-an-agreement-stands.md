# A gate said `clear` while its agreement's alert had no all-clear

`crates/rules/tests/rivers.rs` found it, at seed 31, as soon as its rules no longer stated `silent_after`. We had added that key when rules began to learn a gauge's pace, and so had hidden this.

## The cause

An overdue gauge keeps an agreement from its all-clear. If it came back between the two thresholds, it counted as low again, so the gate opened. But only a reading at or below `clear` can give an all-clear.

## The fix

A gauge that was overdue while an agreement's alert stood must show anew that it is low. It may well have been high meanwhile. This is part of version 5 of the rules.
To ask that after every missed reading would shut a gate for days after one reboot, on a river that lies between the thresholds.

## The test

The comparison now runs twice: with the example's rules as they are, against a model that learns the pace too, and with `silent_after`.

It still allows an agreement a second alert with no all-clear between, but only if the simple model has been `unknown`, and never `clear`, since the first. No program can do without that.
An all-clear there may fall in the flood, and with no second alert a new flood would have no document. The test demands that second alert, and that the all-clear names both.
