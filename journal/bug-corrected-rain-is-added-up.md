# Corrected rain was added to the old value

An independent test of the clients found it. A second download corrected 6.2 mm to 6.0, and a rule on 10 mm raised an alert for 12.2.

## The cause

A gauge signs a correction whole, under the row's own date. Sums took any other value under a known date for a further tip.

## The fix

Toward an alert, such a row counts once, with the greater of its values, if other rows have come in between. Under the newest date it may be either, so the old value counts as unsure, like a tip that may have been logged twice. This is part of version 5 of the rules.
Toward `clear` both still count, so the other history, of a tip that was held back, gives `unknown`.

Two existing tests shaped it. A clock that is set back goes over old dates at the speed of life, and its rain is new. And if the old value comes again after the other, both are tips.
Having the gauge sign the difference would have made the log's values false for every other reader.

At first the new value replaced the old. A test of this fix corrected 8 mm to 0 and back, and lost a true alert, since the third reading looks like a copy of the first. It also corrected two rows in one download, of which the newest was still added.

## What is left

Rain that is corrected far down still counts toward an alert with its old value. And a clock that is set back onto the very dates of earlier rows, and uploads them at once, gives the log of corrections. A sum that needs both sets is `unknown`.

Where several readings share one sixtieth of a window, the old value may be forgotten, and the largest there stands for it. That can only turn an alert into `unknown`.
Of several corrections of the newest row in one window, only the largest is allowed for, and none just after a flood. They are the log of a coarse clock's tips.

## The test

`corrected_rain_counts_once`, in `crates/rules/tests/cases/repeats.rs`.
