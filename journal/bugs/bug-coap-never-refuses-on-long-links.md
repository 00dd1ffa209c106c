# On long links, CoAP never refused a wrong key for good

Status: fixed, for round trips between nodes of up to about 1.4 s.

## Who found it, and how it showed

An independent test of the nodes gave their links round trips of 340 ms, and revoked a gauge. `/` and `/e` told it 5.03 every time, where `/r` said 4.03.

## The cause

[A lasting refusal](bug-lasting-refusals-under-an-old-roster.md) waits until a quorum has said that the roster is in force. Those two paths are to answer at once, so we had given that a fixed 0.3 s, which is less than one such round trip.

## The fix

The wait is now 0.3 s and twice the node's median round trip, and at most the 1.5 s of `/r`. Only requests that are about to be refused wait at all.

| Weighed | Why not |
|---|---|
| Always wait 1.5 s | A node that is cut off on quick links would hold a newly enrolled gauge for that long, before sending it elsewhere |
| Let one answer of the quorum serve later requests | A change can come between the two, and the refusal would be false |
| The timers' own round trip | It is capped by the quickest peers, and a quorum may need the far ones |

## What it costs

Liars that answer probes late can lengthen the wait to 1.5 s. That matters only while no quorum answers.

## The test

`a_wrong_key_is_refused_at_once_over_coap_though_the_nodes_links_are_slow` was the expected failure. Its stand-in for the protocol now reports the round trip that it plays.
