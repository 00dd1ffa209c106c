# A gauge with a wrong clock raised no unsaved alert

[The design](../decisions/unsealed-alerts.md) admitted it. A logger that was an hour out, as after a change to summer time, raised alerts as usual, but none in an outage. The gate then said `unknown`.

## The cause

Anyone can pass a signed reading on at any time, so an unsaved one had to be dated near the present. We had called a wrong clock's the same as an old flood's. That overlooked that the log shows how wrong each clock is.

## The fix

A reading also counts if it is recent by its gauge's own clock, which is taken to be as far out as in its last saved reading. It must still be newer than all that are saved.
The document's time, expiry and ration go by the date with that error taken out.
At first we only added the clock's lag to each expiry. A test of this fix then got an alert that lasted a year after a backfill, and a clock that was a month ahead used up its ration.

To go by numbers alone would need no clock. But a follower that has just started knows no gauge's last number, and a stranger could then sound a siren with any old preview.

## What it costs, and what is left

If an outage cuts into the import of an old flood, that can raise an unsaved alert. It would raise a saved one afterwards in any case.

A clock that goes wrong during the outage, or whose gauge has never saved a reading, still raises none. Nor does one that was set back behind its saved dates. That is `known_issue_a_clock_that_goes_wrong_in_an_outage_raises_an_unsaved_alert`.

## The tests

`a_flood_is_recent_by_the_clock_that_the_log_has_shown` in `crates/rules/tests/cases/unsealed.rs`, and `a_gauge_whose_clock_is_a_day_behind_raises_an_unsaved_alert_that_has_not_expired` in `cli/cut_off.rs`.
