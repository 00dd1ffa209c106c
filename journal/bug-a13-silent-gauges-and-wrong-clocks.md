# A13. A gate hears `clear` while a flood silences its gauges, or a clock is wrong

Status: open.

## How it showed

[An earlier review](gate-state.md#what-is-left) admitted both, and [the promise](../docs/alerts.md#the-promise-and-what-it-assumes) names them as assumptions.

- A flood takes a gauge away while its last reading is low. The gate says `clear` for `silent_after`, which is 20 minutes by default.
- A follower whose clock is an hour behind takes a gauge that died an hour ago for alive. So may one that starts an hour after the death of a gauge whose clock was an hour ahead. A gate on another machine whose clock is behind believes an old state that is sent again.

## The cause

The log cannot show that a gauge has stopped, and it holds no time but the gauges' own.

## What was tried

No fix is possible for the first. Between two readings, the log of a drowned gauge is the same as that of a sound one, so a rule that never says `clear` for the one never says it for the other.
Only a gauge that reports more often, and a shorter `silent_after`, narrow it.

For the second, a follower that starts with a clock an hour behind reads the same log as one that starts an hour earlier with a right clock. It would take a time that the nodes sign, which seals do not have; that was not tried.
What a follower can see for itself is mended in [A11](bug-a11-clocks-export-and-python.md): a reading's age never counts from later than its arrival.

## The test

`known_issue_a_flood_that_silences_its_gauge_is_not_clear` and `known_issue_a_follower_whose_clock_is_behind_believes_no_dead_gauge` in `field/tests/rules.rs` are expected to fail.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing.

## What is left

All of it. Set `silent_after` just above the time between readings, and run NTP on gauges, followers and gates.
