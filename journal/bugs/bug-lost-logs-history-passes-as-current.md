# A liar could pass a lost log's history or last number off as current

**Found by** an independent test of [the fix of Python's `watch`](bug-python-watcher-fresh-on-a-lost-log.md). We found the same in `tail --once --sensor`, and in the question by which a gauge notices a restore.

## How it showed, and the cause

All machines were put back, and a flood was saved. A liar had kept the longer, lost log. It had the nonce sealed by the valley, and took all else from the lost log. `history` left the flood out, and exited with 0.
The answer's seal was compared with the nonce's only by size and round. The lost log was ahead in both, and its seals still verify.

## The fix

Two different heads now count as one log only with a consistency proof.

| Reader | What it ties |
|---|---|
| A last number, in Rust and Python | The state's seal to the nonce's. Rust ties the receipt's too |
| `history` and `evidence` | They still read while the nonce waits, and then tie each seal to the nonce's. If that fails they read again, and take from each node only what it ties itself, so the liar is passed over. Time proofs are tied to the history's end |
| Python's `history` | Each seal that it meets, to the fresh state's |
| `tail --once` | Its follower holds the proved head from the start. Pages of another log end it with "the log has forked" |

A gauge with no login may ask a private log for its last number, but not for a consistency proof. So a node now gives the nonce's mark under the state's own seal, and then none is needed. The answer has the same form as before.

To compare log times was weighed. It needs no request, but holds only once the new log's time has passed the lost one's, and only if clocks are right.

## What it costs

A history takes one more small request for each seal in it, and a round trip after the nonce. In a busy valley, evidence takes one more for each time proof. A last number takes one only from a node of an earlier release.
We ran `history`, `evidence`, `tail --once` and Python's two calls against four nodes of `197bc41e`, and of this release, with a busy gauge and one node paused a third of the time. None failed.

## What is left

`tail --once` can print earlier pages of a lost log before it notices, and a liar can so mislead its search that it prints fewer lines than were asked for. A receipt of a lost log still verifies, unless the valley is rebuilt by a restore.

## Tests

The three in `cli/lost_logs.rs` failed on the old program. Python's `test_a_liar_passes_no_state_of_a_lost_log_off_as_fresh` was the expected failure.
