# An old copy of a spool signed all its counter's rain since the copy as one step

An independent test of the clients found it on real nodes. In a drizzle of 0.1 mm a row, 56.7 mm were signed, and raised an alert.

**The cause.** The spool saw that the log was ahead of it, moved its numbers on, and kept its old total.

**The fix.** If the log's last entry at a start is not the spool's own, and has rain or is a gap, the next step is set aside behind a gap, unless it is 0. An empty cursor holds that mark over restarts, so no format changes.

| Option, reasoned about | Against it |
|---|---|
| Have the decoder forget its total | The input is being read before the nodes answer, and the counter would forget which rows it has counted |
| Doubt the total whatever the last entry holds | A job that also signs its battery with `submit` would lose every step |

**What it costs.** One step is set aside, with exit code 1, after rain was signed elsewhere with the same key.

**What is left.** The step is still signed if the last entry has no rain, which is the log of that job, or if no node answers within 2 s of the start. `known_issue_an_old_copy_of_a_spool_doubles_no_counters_rain_though_the_last_reading_has_none` shows the first.

**Tests.** `an_old_copy_of_a_spool_does_not_sign_its_counters_rain_again` failed without the fix, and the independent test's gate now says `unknown`. `a_key_that_is_used_elsewhere_for_other_values_costs_a_counter_no_step` guards the other side.
