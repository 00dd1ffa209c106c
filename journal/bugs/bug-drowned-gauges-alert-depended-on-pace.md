# The alert of a drowned gauge depended on the follower's pace

A test of [an earlier fix](bug-an-edit-missed-a-long-drowned-gauge.md) found it on real nodes. After a lowered threshold, a running follower alerted at a silent gauge's last reading. One that was stopped through the edit alerted at a later one, so a shared receiver got two alerts.

## The cause

The search for silent gauges ran beside the log, began at each gauge's newest entry, and dropped a gauge that had reported meanwhile. For the same reason, failure codes or an import behind the flood hid it. And an agreement that a found gauge completed had no document.

## The fix

At a change of the log's rules the search is part of the take-over, and looks only at entries from before the read-back. It goes back past failure codes and imports, in steps that double. An agreement that it completes has its alert at the newest of its gauges' last high readings.

The edited rules' documents wait up to 5 s longer, and calm silent gauges are asked for twice. After 5 s the search runs beside the log as before, and the documents can then differ. So they can after an edit of a follower's own file. It gives up after 65,536 entries, and at a gauge that goes on with other kinds alone.

The test is `a_follower_that_comes_late_to_an_edit_alerts_at_the_last_readings_of_drowned_gauges`.
