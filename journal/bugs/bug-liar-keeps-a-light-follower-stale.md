# One liar could keep a light follower stale

**Found by** us, in reading the follower for [the last 20 s of a lost log](bug-lost-log-within-20-s.md). It was shown on a store with no node around it, and not on real nodes.

## How it showed, and the cause

A proof whose mark was skipped [counts for 20 s](bug-light-follower-skips-its-proofs.md) after one whose mark was read. The follower's own node gave each nonce's proof alone, waited for one more round, and led past the proof's mark.
Every answer was true and in time, so the node was never left. After 20 s no proof counted, and the view was stale for as long as the liar went on. Gates would then say `unknown`.

## The fix

A node is left once it has led past the marks of three proofs in a row. A correct node skips one now and then, when news overtakes a proof, and the next comes with its mark.
To refuse each such answer would have called correct nodes liars.

## What it costs

A correct node may at times be left for the next, in silence. That takes a new connection.

## Test

`a_liar_that_skips_the_marks_of_the_proofs_is_left_before_the_view_is_stale`, in `crates/tidewatch/tests/light.rs`, failed before the change.
