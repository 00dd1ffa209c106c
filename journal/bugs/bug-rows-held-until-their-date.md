# A low row from a clock that was ahead passed for a new one, once it had waited until its date

It was a documented limit of the rules. An independent review of the known bugs saw that the gauge knows more than a follower can.

**How it showed.** A clock is an hour ahead, the link is down, and the logger drowns. An hour later the backlog is handed in, and its last low level has the present time.

**The cause.** The gauge never held a waiting row's date against its own clock.

**The fix.** It does so when a row comes, before it hands rows in, and every second while they wait. A row that is seen to be over 70 s ahead is noted in the spool, whether its logger's clock is fast or the gauge's own has been set back.
If it still waits when the rules would begin to believe its date, a gap goes behind it. The rules then say `unknown` until the next reading.

**What was weighed.** The review would set such rows aside. But most are signed by then, and a high one must still raise its alert. A gap as soon as a row is seen ahead would follow every row of an outage, on a board whose clock stood still while it was off.

**What it costs.** A board whose clock is behind in an outage gets one needless gap when it is set right. A logger that is ahead by less than its period gets a gap for each row of an outage.

**What is left.** The row and the gap are two entries, so a follower can see the first alone for a moment. Nothing shows a clock that was set back, and passed the date again, while no gauge ran. Firmware and other senders sign no such gap.

**Tests.** `a_row_from_a_clock_that_is_ahead_has_a_gap_behind_it_if_it_waits_until_its_date` failed before. `spool/tests/misdated.rs` sets the gauge's own clock back, through power cuts.
