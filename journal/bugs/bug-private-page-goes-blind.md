# The page of a private log went blind once officers' statements passed the retention

An independent test of `48088cfe` found it. A node that restarted after a statement had been dropped never had rules again, and showed no alert at 4 m.

## The cause

The page read dropped statements from the other nodes, as a client, with the one token that a node has. That token is the archives', and nodes rightly refuse it.

## The fix

The page reads them as `/v1/series` already did, from the archives, and checks each officer's chain against the node's own sealed state. The second way of reading is deleted.

## The test

`a_new_follower_and_the_page_find_rules_and_a_suspension_that_every_node_has_dropped` now ends by making the log private and restarting every node.
