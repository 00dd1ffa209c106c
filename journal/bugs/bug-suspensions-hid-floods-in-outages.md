# A suspension hid floods for which its log time did not vouch

An independent test of `48088cfe` suspected the first case, and a test of this round's rules showed the second on real nodes. The gate said `unknown` in both, and no document went out.

- **The statement had waited through an outage of hours.** It counted from the log time before, and hid the backlog. A watch holds those readings until log time has moved on, and lets them alert if it leaps by over an hour instead. The test is `a_suspension_that_may_have_waited_through_an_outage_of_hours_hides_no_flood_and_opens_no_gate`. The cost is that a lifted probe can alert if such an outage begins within about 15 s of its suspension.
- **The suspension ended in an outage of under a minute, and the gauge's clock was ahead.** Light followers see no such outage, and the date was too far ahead to count. `Lead` keeps how far the clock has been ahead, so the date tells when the reading was made. The test is `a_suspension_that_ends_in_a_short_outage_hides_no_flood_under_a_fast_clock`. The cost is that such a gauge can alert 10 s before its suspension ends, or 80 s if its clock jumps just then.

To have light followers see every step of log time would have been exact. But a rule that reads the log again would need those steps too, for as long as any of its gauges has ever been suspended.
