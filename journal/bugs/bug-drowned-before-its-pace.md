# A gauge that drowned before its third reading stayed `clear` for 20 minutes

Our own [fix for drowned gauges](bug-drowned-gauges-stay-clear.md) had left this. A gauge that reports every 2 s gave two readings and drowned, and the gate said `clear` for 20 minutes. A follower that starts at the log's end meets this with every gauge.

## The cause

Such a log is also that of a gauge that reports every 15 minutes, and we had taken the convenient reading of it.

## The fix

A gauge with no period, under a rule with no `silent_after`, stands for one minute until its third reading. An agreement's all-clear goes by the same limit, which is part of version 5 of the rules.

We did not take the pause between the first two readings for the pace: they may be a fitter's trial and the first true reading. Nor did we give the first reading no life at all, since then nobody could try a gate by hand.
The first form also cut the time for which an unsaved reading may raise an alert, which an existing test caught. That keeps its 20 minutes.

Rules that read the log again now go back a third `silent_after`. Two would have shown a slow gauge only twice, and a lost cache would then have changed the answer.

## What it costs

A new gauge that reports every 15 minutes is mostly `unknown` for its first half hour, unless it has a period. So it is for a follower that starts at the log's end. Caches are read again from the log once.

## The test

`a_gauge_that_drowns_before_it_has_shown_its_pace_is_in_doubt_after_a_minute`, in `crates/rules/tests/cases/paces.rs`.
