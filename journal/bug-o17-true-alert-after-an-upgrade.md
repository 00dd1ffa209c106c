# O17. `verify` calls a true alert false, if its follower was upgraded shortly before

Status: open.

## How it showed

[`restarts.py`](../outside-check/edges/restarts.py) upgrades a follower from `ad12451` on its bookmark, while 48 gauges send times with every kind of fault. At `97e458b`, `verify` exited with 1 for that follower's documents with seeds 33 and 35, and not with 34.
With seed 33 it was one alert of some hundreds: 40 mm had truly fallen within ten minutes, at a gauge whose clock had been set back by 57 minutes just before the upgrade. P80 has `verify` accept every true alert.

## The cause

Inferred: `verify` runs each version's rules from the start of the log. The upgraded follower ran the present rules on what the earlier ones remembered, and so raised its alert at a reading at which neither version does.

## What is left

No fix has been tried.

A second reader met the same with an all-clear, and after the loss of `BOOKMARK.readings` too. [A8](bug-a8-readings-logged-twice.md#what-is-left) has that case, which is an expected failure in `field/tests/rules.rs`.
