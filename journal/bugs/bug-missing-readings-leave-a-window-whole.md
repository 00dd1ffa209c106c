# Missing readings left a window whole

An independent test of the clients found it, on default settings. Gauges with a period of 2 s missed 70 s. On one more reading a sum over 60 s was `clear`, and a `hold` of 60 s counted as served.

## The cause

The default `silent_after` is two periods and 30 s. But only a gauge's life went by that. Windows and holds went by its upper limit of 20 minutes, and the model in `rivers.rs` had been pinned to the same figure.

## The fix

A step between dates that is too long for the gauge's period now breaks its window and its hold, as one over `silent_after` does. This is part of version 5 of the rules.
The pace is that from before the step, so that a second outage does not vouch for itself. The first two steps are judged at the third reading, and until then no window is `clear`.

We first took any first step of over a minute for a hole. A logger that backfills exactly one window was then `unknown`, and rain at a window's edge raised a false alert.

## What it costs

After a reboot of over two periods and 30 s, a sum or a rise is `unknown` for its window. A level between the thresholds is so until it falls. A longer `silent_after` allows for that. A link that fails costs nothing, once its backlog is in.

## The tests

`readings_that_are_missing_by_the_gauges_pace_leave_no_window_whole_and_no_hold_served`, in `crates/rules/tests/cases/paces.rs`, and the model in `rivers.rs`. Six older stories report at uneven times, and now state their 20 minutes.

## What a test of this fix found

A station's period was that of its level, and it gave rain less often. Each step of its rain was then a hole, so its alert never ended. A step now also has to exceed twice the kind's own middle pause and 30 s.
The test is `rain_that_comes_less_often_than_its_stations_period_has_its_all_clears`.

All the rain after such a step was also put inside the window, so a logger that slowed down raised a false alert. It is spread over the pause again, since an alert must be sure.
And in a gauge's first upload one hole vouched for the next, so each step of that now counts apart. Both have a test in `paces.rs`.
