# Four liars could withhold an unsaved alert

[The design](unsealed-alerts.md) admitted it. A gauge and its followers met at the gauge's four nearest nodes, and from 13 nodes on those can all lie. The gate then said `unknown`.

Both now also visit one further node every 4 s, going round the nearest f + 1 that answer. A node holds a gauge's readings for a follower that has asked within two minutes, so the two need not come at the same time.
To stay connected to all of them would take 334 connections for each gauge in a large valley's stall, when nodes can least afford it.

The round ends at the 32 nearest, so it is whole for up to 96 nodes. Beyond that it takes 32 liars side by side. An alert that needs the round can take four minutes, and the round costs one request in 4 s.

A gauge with a wrong clock still raises none. Its reading is the same as one of an old flood that a stranger hands in again, and the gate says `unknown`.

The test is `a_gauge_and_a_follower_meet_at_more_nodes_than_may_lie`, in `crates/client/src/unsealed/nearby.rs`.
