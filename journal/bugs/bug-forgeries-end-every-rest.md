# Forgeries kept a valley from resting, and were answered late

**Found by** the audit. Its plans `quiet` and `quiet-power` forge all the time, and waited in vain for a rest. [Our own fix](bug-lasting-refusals-under-an-old-roster.md) had caused it, and we had loosened the audit's limits for it.

## The cause

A node refused an entry for good only after a nonce had been sealed, to be sure that it had missed no change of the roster. So any stranger could call rounds, and each such answer took up to 7 s.
We had written that without a round a node cannot tell a rest from a cut. That was wrong: its peers can tell it.

## Options

| Option | Verdict |
|---|---|
| Reuse the last nonce for some seconds | A change takes less, so the false refusal would be back |
| A lease: `apply` waits until every node that it cannot reach has begun to doubt | It rests on clocks, and holds each revocation up for the 20 s of a rest |
| Ask a quorum for their heights, and wait until the log is there | It is sound and calls no round. But a busy valley takes two or three rounds to get there, and CoAP promises an answer at once |
| **Ask a quorum whether they have voted for a closing** | Chosen. An epoch ends only by a quorum's votes, and two quorums share a correct node |

## The fix

`epoch/poll.rs` asks with the pings that nodes have always had, so no message is new. Each nonce holds its moment of sending, and an answer counts only for requests that came before that. A node answers only if it serves on a sound journal.
A node of an earlier release answers with its height, which counts once the log has reached that. At first it had to have done so already, and an independent test found that half the polls then failed in a busy valley of two releases.
A request waits for the poll no longer than its own wait, and is `not_ready` otherwise.

## What it costs

A refusal takes one round trip to a quorum. A node sends at most 250 such pings a second, beyond one for each peer. So among 1,000 nodes, one that is flooded with forgeries finishes a poll every 3 s, and says `not_ready` to many.
On round trips of over 0.3 s between nodes, CoAP's paths with no receipt never say 4.03, and a revoked gauge learns of that when it asks for a receipt. A quicker refusal could be false.
The audit's limits of time are again what they were. It still lets a node that may be cut off say `not_ready` to a forgery, which is the earlier fix.

## Tests

`enrolment::a_forgery_lets_a_valley_rest` and `a_request_with_only_doubtful_entries_is_answered_within_its_wait` were expected failures. `cli/doubts.rs` shows it on real nodes, and the tests in `poll.rs` show that old and repeated answers do not count.
