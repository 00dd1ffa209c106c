# An edited rule missed a gauge that had drowned long before

A review of `48088cfe` found it. After a lowered threshold, a follower read back 50,000 entries or the rule's reach. A gauge whose last reading was older had no document, while the page said `alert`.

Once a rule has read back, the follower fetches the last reach of history of each gauge that it has not heard from. An `Heir` reads those, and the rule takes over what it finds. Each start does so again, so a kill loses nothing.

We first meant to move the rebuild's start back to that gauge's last reading, as the page does. But a gauge that died a month ago would then cost a month of the whole log, and the other gauges their take-over when that was given up.
Such a history has no marks, so a gauge's own silence looked like an outage that a suspension had waited through. Offline evidence had the same fault, and both now tell the watch so.

The test is `a_lowered_threshold_raises_a_gauge_that_drowned_long_before`, for a level and a rise. The cost is a few requests for each silent gauge at each start. If a flood outlasted the reach, the alert is at a later reading than the page's. An agreement of a drowned gauge and a live one has its document at the live one's next reading.
