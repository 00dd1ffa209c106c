# The first row of a slow rain gauge with no period counts whole

Status: open, with the safe answer. [The fix for rain from before a window](bug-rain-from-before-the-window.md) left it.

Two rows of 16 mm, an hour apart, are a gauge's first. They are hourly sums, or two bursts from a logger that leaves out its zeros. The log is the same.

We tried spreading the first row over the step to the second. The expected failure passed, but two stories of backlogs that come newest first failed, and two searches in `tests/disorder` found 62 faults, some with right clocks. We took it out.

The test is `known_issue_the_first_row_of_a_gauge_with_no_period_is_spread_too`.
