# Liars can keep a light follower fresh on a log that was lost within 20 s

Status: open, and narrower. We knew it as what [an earlier fix](bug-light-follower-skips-its-proofs.md) left.

## How it shows, and the cause

A proof whose mark the follower has skipped counts for 20 s after one whose mark it has read. If all machines are put back within that time, a liar can have them seal its nonces, and lead on along the lost log.
The follower has then seen just what it sees when news overtakes a proof in a sound valley.

## Options

| Option | Verdict |
|---|---|
| Count no proof whose mark was skipped | It is exact. But each skip then costs a round, which is 2 s at rest, of a view's 5 s. One liar in a sound valley could make gates say `unknown`, to guard against more faults than a valley can bear |
| Ask for a consistency proof after each skip | It is exact too. It is a new kind of read in the follower's policy, which a liar could force on a thin link at every proof, and then hold back. It was not built |
| **[Leave a node after three skips](bug-liar-keeps-a-light-follower-stale.md)** | Built. The first correct node that is then asked shows the fork, so it takes several liars in a row to use all 20 s |

## Test

`known_issue_a_liar_keeps_no_follower_fresh_on_a_log_that_was_lost_a_moment_ago`, in `crates/tidewatch/tests/light.rs`.

## In the simulator

We also counted only proofs whose own marks were read in six simulated runs of 30 s, with 32 followers, 20% loss, and two liars among seven nodes. That was before liars were left for skipping marks.

| | As it is | The attempt |
|---|--:|--:|
| A view's age, p99 | 2.2 to 2.4 s | 2.2 to 2.8 s |
| A reading's way to its follower, at worst | 2.5 to 2.8 s | 2.3 to 3.3 s |
| Runs in which that took over 3 s | 0 | 2 |

No view went stale, but these runs had no thin link, and no liar that races past each proved mark.

`known_issue_a_proof_from_another_log_is_refused_among_marks_that_were_skipped` is an older demand, that the fork be reported too. An honest valley can give the same marks, so that needs a further request. Its ceiling is that the proof does not count.
