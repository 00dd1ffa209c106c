# A node that had not caught up said 404 for a change that was in force

## Who found it, and how it showed

An independent record of clients' requests found it. A wiped node answered `/v1/roster/changes/1` with 404, though it had served that change before. Its other paths said 503.

## The cause

The path was answered from whatever roster the node had.

## The fix

A change that the node has is served at once, in every condition. Its absence is now judged as that of a sensor is, by the same code: 404 once a quorum has shown that the roster is in force, or with `max-stale` from a node that serves, and otherwise 503. CoAP already asked a quorum.

The Rust client, `verify`, `roster apply`, the nodes and the Python package ask only a node that has claimed a later epoch, and take 404 and 503 alike. So do those of `197bc41e`, whose manual says to ask only then.

## What it costs

A 404 takes a round trip among the nodes. A node that is cut off takes 3 s to say 503.

## The test

`a_change_is_denied_only_under_a_roster_that_is_shown_to_be_in_force`.
