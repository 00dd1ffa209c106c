# Several corrected rows of rain, or one that is far down, raise a false alert

Status: open, with the safe answer. [The fix for one correction](bug-corrected-rain-is-added-up.md) left it.

Rows come again under known dates with other values. Either they are corrections, or a clock was set back and this is new rain. The log is the same.
That fix tried letting each new value replace the old, and counting the greater of the two. Both lost true alerts.

The tests are `known_issue_several_corrected_rows_of_rain_count_once` and `known_issue_rain_that_is_corrected_far_down_counts_with_its_new_value`.
