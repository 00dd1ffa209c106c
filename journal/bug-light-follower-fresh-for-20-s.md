# A light follower can stay fresh on a lost log for up to 20 s

Status: open. [The fix for skipped proofs](bug-light-follower-skips-its-proofs.md) left it. It takes a liar, and whole machines that are put back within 20 s.

## The attempt

We counted only proofs whose own marks were read. That closes the hole, and broke none of the client's tests. These are six simulated runs of 30 s, with 32 followers, 20% loss, and two liars among seven nodes:

| | As it is | The attempt |
|---|--:|--:|
| A view's age, p99 | 2.2 to 2.4 s | 2.2 to 2.8 s |
| A reading's way to its follower, at worst | 2.5 to 2.8 s | 2.3 to 3.3 s |
| Runs in which that took over 3 s | 0 | 2 |

No view went stale. But the simulator has no liar that races past each proved mark, which is what the 20 s were meant for, and we had no time to try thin links. Every follower would pay for a fault that is so rare, so we left it out. With those trials it may yet prove right.

## The tests

`known_issue_no_proof_from_another_log_counts_just_after_a_true_one`, in `follower/held.rs`, has a ceiling of 20 s.
`known_issue_a_proof_from_another_log_is_refused_among_marks_that_were_skipped` is the older demand, that the fork be reported too. An honest valley can give the same marks, so that needs a further request.
