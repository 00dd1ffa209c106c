# A long period let a hole in a flood pass for a whole hold

An independent test of [our fix for slow gauges](bug-slow-gauge-never-ends-an-alert.md) found that it had caused this. A logger with `period_s = 1800` read each minute, and missed 34 readings in a flood. A hold of 30 minutes and a sum over an hour both gave `clear`.

**The cause.** That fix let any step of one stated period pass, whatever the gauge had done before.

**The fix.** The stated period counts only up to the shortest of the gauge's recent steps. A slow gauge that makes an extra reading therefore gets its all-clear later, once that step is no longer among them. That is the safe side, and a `silent_after` avoids it.

**The test.** `a_long_period_excuses_no_hole_of_a_gauge_that_reports_more_often` failed before.
