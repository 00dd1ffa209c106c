# After an outage, late rows gave `clear`, floods were hidden, and calm rivers raised alerts

An independent test of `48088cfe` found each on four real nodes, with every clock right. The first rounds after an outage carry the log time from before it. [The decision](../decisions/log-time-is-a-range.md) has the options and the figures.

| What showed | The cause | The fix |
|---|---|---|
| A late low row gave `clear` and an all-clear at 5 m | The flood looked dated ahead, and the outage counted as the time for which its clock had been right again | A date stands until log time has moved on twice and still falls short |
| A flood just after a suspension raised nothing, and an older row then gave `clear` | Its log time was in the suspension, and a hidden row left no trace of its date | It waits for the next log time, and no earlier row shows the gauge low |
| With `--unsealed`, a suspension never ended in an outage | It went by the last log time | It goes by the present |
| A blackout made a rise of a slow river, and one cloudburst of two showers | The step was taken for a jump of the clock, and closed up | Such an alert waits until log time shows a jump |
| Nodes listed an older, lower level for some seconds | A date was taken for wrong before any mark had dated its round | Until then the latest such reading is shown if it is higher |

The tests are the oracle's `no_outage_or_suspension_opens_a_gate_in_a_flood_or_hides_one`, `a_blackout_makes_no_rise_…`, `a_suspension_ends_for_unsealed_readings_…` and `a_higher_level_is_shown_at_once_…`.

The rules' version is 8, so followers read the recent log again once, and `verify` checks only the receipts of earlier documents. A clock that jumps ahead in a cloudburst can have its alert one reading later.

The audit's plan `duty` later called a true `alert` false. A reading that was dated after a suspension had raised it, and officers then raised the threshold. A gauge stays high through an edit, but the audit had tested that reading against the new threshold. It now remembers that the reading was high under the rule of its time, for the rest of that one suspension.
