# A gauge whose probe had never worked was listed as on time

## Who found it, and how it showed

An independent test of the clients sent nothing but `level=-7999`. `/v1/gauges` said `on_time`, where the guide says that such a gauge falls silent.

## The cause

A gauge with no plausible level was timed by its newest reading, which is meant for rain gauges.

## The fix

It is `silent` if that reading has a level, or has no plausible value at all.

## The test

`a_gauge_whose_probe_has_never_worked_is_not_on_time` failed before the change.
