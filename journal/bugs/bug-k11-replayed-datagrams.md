# K11. Replayed datagrams make a dead node look live

Status: fixed.

## How it showed

SECURITY.md admitted it. Whoever had recorded one datagram of a node could send it again after that node had died. Its receiver then listed the node under `live` for as long as that went on.
The count of nodes that are heard from was too high, and so could a margin be that is below 0. `voters` was not misled, since a round's vote counts once. No vote or entry was affected.

## The cause

Datagrams are authenticated, but bear no number or time, and any that opened counted as a sign of life.

## The fix

A peer is listed only if it has also been seen in the last 6 s by something that cannot be replayed: a new vote, or its answer to a probe's nonce. [The roll call](bug-k10-margin-too-high.md#the-fix) asks those that have given neither.
A counter in each datagram was not built. It would have to survive restarts and lost disks, and an attacker could still hold datagrams back and let them go one by one.

## The test

In `margin.rs`, `a_replayed_datagram_is_no_sign_of_life` was the expected failure. `a_replayed_answer_to_the_roll_call_is_no_sign_of_life` replays the proof itself.

## Attempts to break it

A second reader (a model) recorded 44 datagrams from one of four real nodes while the status was asked for, killed it, and sent them again from its port, a hundred a second. It had left `voters` after 3 s, and had moved from `live` to `unanswering` after 6 s.

## What it cost

A deaf peer, which is heard and cannot answer, leaves `live` after 6 s too. That cannot be avoided, since a recording of a deaf node gives the same input after it has died. The status has a new list for both, `unanswering`.
`a_node_that_is_heard_and_cannot_vote_is_not_in_the_margin` waited for its deaf node to be in `live`, and so failed. It now waits for it to be in that list and the other three in `live`, and demands the same margins.
The second reader checked that change. The old wait was wrong, since it demanded for a deaf node just what must not be said of a replayed one. But the new test was laxer: a margin that counted `live` in place of `voters` would pass it.
`status_and_readiness_say_plainly_what_is_wrong` now demands a margin of 0 where four are live and three vote.

Replays still make a node send through the dead peer, as it does through a liar that talks and relays nothing. A dead node counts toward f, so the protocol must bear that anyway, and nobody is told anything false.
