# A counter's rain from a long silence raises a false alert

Status: open, with the safe answer. An independent test of the clients found it.

Two days of drizzle on a counter that was unheard, and a cloudburst that ends two silent days, leave the same log. [We tried](bug-rain-from-before-the-window.md#the-counters-case-was-undone) spreading such a row over its silence, and 42 mm in 45 minutes then raised no alert.

The test is `known_issue_a_counters_drizzle_over_a_long_silence_raises_no_alert`.
