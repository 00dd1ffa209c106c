# `tail --sensor` refused a gauge that was newer than its roster's file

**Found by** an independent test of the commands against the manual, which says that clients fetch the changes that they have missed.

`tail` looked the name up before it had spoken to any node. `follow` did the same with the gauges in its rules. Only `history` tried again under the newest roster.

All three now share that, in `Connect::find`. We did not fetch the newest roster at every start, since that takes up to 3 s in an outage, when a follower is most needed. The cost is that a true mistake is told that much later.

`old_rosters::a_gauge_that_is_newer_than_the_file_can_be_named` failed on the old program.
