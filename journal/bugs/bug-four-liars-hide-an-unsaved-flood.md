# Four liars could withhold an unsaved alert

[The design](../decisions/unsealed-alerts.md) admitted it. A gauge and its followers met at the gauge's four nearest nodes, and from 13 nodes on those can all lie. The gate then said `unknown`.

Both now also visit one further node every 4 s, going round the nearest f + 1 that answer. A node holds a gauge's readings for a follower that has asked within two minutes, so the two need not come at the same time.
To stay connected to all of them would take 334 connections for each gauge in a large valley's stall, when nodes can least afford it.

The round ends at the 32 nearest, so it is whole for up to 96 nodes. Beyond that it takes 32 liars side by side. An alert that needs the round can take four minutes, and the round costs one request in 4 s.

We weighed two ways past the 32. A follower could go round all 334 of a thousand within the two minutes, but that is three requests a second for ever, on links that may carry one. The round could be spread over the valley, but a stretch that is cut off reaches only near nodes.
That is `known_issue_a_gauge_and_a_follower_meet_at_more_of_a_thousand_nodes_than_may_lie`. [Wrong clocks](bug-wrong-clock-raises-no-unsaved-alert.md) have a fix of their own.

The test is `a_gauge_and_a_follower_meet_at_more_nodes_than_may_lie`, in `crates/client/src/unsealed/nearby.rs`.
