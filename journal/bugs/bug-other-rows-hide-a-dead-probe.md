# Rows of rain put a station on time whose probe had never worked

It was a known issue that [the fix for dead probes](bug-dead-probe-is-on-time.md) had left.

**The cause.** A gauge with no plausible level was judged by its newest reading alone. A row of rain or battery after `level=-7999` made it look like a rain gauge.

**The fix.** Such a gauge is `silent` if it has given a level among its last 32 readings, or about an hour before its newest. To go by any level at all would keep a rain gauge `silent` for ever whose unused channel was once switched on.

**What is left.** Failed levels that are well over an hour apart, behind over 30 other rows, leave it `on_time` for a part of each wait, as `known_issue_a_station_whose_failed_levels_are_hours_apart_is_not_on_time` shows. An independent test of the fix found that it does nothing behind `tidewatch gauge`, which sets the codes aside. That log is the same as one of a station with no probe, and the roster does not say what a station measures.

**The test.** `rows_of_other_values_do_not_put_a_station_on_time_whose_probe_has_never_worked` failed before.
