# A gauge's 32 nearest nodes can withhold an unsaved alert

Status: open in valleys of over 96 nodes, with the safe answer. [The fix for four liars](bug-four-liars-hide-an-unsaved-flood.md) left it.

We tried a round of 334 candidates, which is f + 1 of a thousand. In the test's 500 s, gauge and follower visited only 128 nodes in common. A whole round would take 22 minutes, while a node remembers a follower for two, so they would mostly miss each other. A round that is quick enough takes three requests a second for ever. We took it out.

The test is `known_issue_a_gauge_and_a_follower_meet_at_more_of_a_thousand_nodes_than_may_lie`.
