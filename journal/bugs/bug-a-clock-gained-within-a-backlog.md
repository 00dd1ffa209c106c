# A clock that was set right within an outage cut a window short

It was a known issue of this round's rules. The clock lost three minutes in an outage and gained them again, and a rise of 0.52 m in 14 minutes was `clear`. The old test lost only two minutes, which gave `unknown`, so it had shown no `clear`.

Windows grew by what a gauge's delays had shrunk, and a backlog has no delays that log time could measure. But a period is the longest time between two rows. So what a backlog's dates take beyond it may have been gained, and the window grows by that too.

The test is `a_clock_that_falls_behind_and_is_set_right_in_one_outage_shortens_no_window`, which was `clear` for every loss from 3 to 10 minutes. The gate says `unknown` and not `alert`, since a late row looks the same. A gauge with no period, or one that reports more often than it states, has no such witness.
