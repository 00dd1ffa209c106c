# Two wrong dates kept a dead gauge `on_time`

An independent test of the clients found it. A gauge that reported each second had two rows dated days ahead. The list of gauges learned a period of a day from them, and called it `on_time` long after it had died.

The period goes by the dates that rise, so that backfilled rows do not count. But a date that is far ahead then hid all the true ones behind it. [The rules](bug-wrong-dates-teach-a-pace.md) had had the same mistake.

Dates after that of the newest reading are now left out, unless too few remain, as a test of this fix showed for a clock that was just set right. We first meant to go by each row's log time, but a later mark can change that judgement, and a node that had watched would then differ from one that had restarted.
If the newest reading is itself dated far ahead, the gauge is `silent` until that date.

The test is `dates_that_are_far_ahead_teach_no_period`, in `crates/store/src/tests/newest.rs`.
