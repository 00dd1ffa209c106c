# C4. The test of a candidate that is far from the quorum could not fail for its bug

Status: fixed.

## How it showed

`a_candidate_that_is_far_from_the_quorum_does_not_sink_election_after_election` replays seed 1202336 of the swarm, which [once stood still for 39 s](../reports/swarm-bugs.md). It passes with the rule taken out,
as [a review](../reports/attack-review.md#two-planted-bugs-that-their-seeds-no-longer-caught) found. A script timed how long a candidate holds its own echo, and nothing checked what that is for.

## The cause

The rule matters only in a bare quorum, when a candidate that underrates the round trip loses to a ticket which comes after its own short wait, and before a quorum would have voted. One seed met that by chance, and any change of timing deals the seeds anew.

## The fix

A new test beside the script plays that very election. The node writes as a candidate, while its quorum takes 500 ms to vote. A better ticket and its vertex come 200, 300 or 400 ms later, and the node must echo the winner's vertex.
The old test stays as it was. The script's first half became a function that both share, and it asserts what it did.

## The test

`a_candidate_that_loses_to_the_far_end_of_the_quorum_does_not_sink_the_election` is in the puppet's `elections.rs`. With the rule taken out it fails, since the node echoes its own losing vertex. That is the planted bug `far-candidate-sinks-the-election`.

## Attempts to break it

We first looked for a whole valley in which most seeds show the bug, and found none in 36 valleys of four and seven nodes, with 12 or 16 seeds each. Most runs had the same dismissals with the rule and without.
The clearest had four nodes with delays of 2 to 200 ms, an `oust` liar second along the valley, and an author frozen every 4 s. One seed of 12 had 21 dismissals without the rule, and 5 with it, and the longest stall of the 12 went from 7 to 17 s.
So the rule still matters, but a test on that seed would wear out as the first did. The new test sees one node's echo in one election, and not a row of elections in a valley.

## What it cost

Nothing. The protocol is unchanged.
