# A quorum never resumed if it needed a node that had slept through a change

**Found by** an independent test that recorded clients' requests under faults.

## How it showed

A valley grew from four nodes to ten while node 0 was down. After a blackout, node 0 and the six newcomers started. That is a quorum, and nothing was saved in 90 s.

## The cause

Node 0 knew none of the six, so only they could show it the change, over its API. [They did so](bug-stranded-by-a-change-of-nodes.md) only while they served, and they could not serve without node 0.

## The fix

A node looks for such peers in any condition. A change proves itself, so its sender need not be current. In an outage that costs the valley one HTTP request a second, as it does at other times.
Node 0's status also named senders such as "node 1418", which are 12 bits of a newcomer's key. It now says that its roster lacks them.

## Test

`old_rosters::a_sleeper_that_the_quorum_needs_is_shown_the_changes_after_a_blackout` failed on the old program.
