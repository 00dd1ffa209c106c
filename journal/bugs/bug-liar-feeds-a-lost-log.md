# A liar kept a follower fresh on a lost log

[The first mend](../decisions/fresh-on-a-lost-log.md#what-is-left) had left this. A valley is put back from backups, so its rounds repeat. A liar has kept the longer, lost log. It has each nonce sealed by the restored valley, and first shows a little more of the lost log.
The follower stayed fresh, and its gate `clear`, while the liar had any left.

## The cause

A proof counted once the follower had read past its mark's index. It was compared only with the newest head, which the liar kept newer than each nonce.

## The fix

A follower remembers the last 1,024 marks that it has read, and when. A proof must fit the first of them at or after its own index. It must be that very mark, or stand no later than the one before it, in index and in log time. Its nonce must have been drawn before that mark was read.
Each breach takes two seals that no one log can have, so liars cannot feign a fork. It costs no byte on the link, and about 200 kB of memory.

A consistency proof with each nonce would be exact too, but costs a light follower up to two fifths of its link.

## What is left

A full follower reads every mark, so for it the check is exact. A light one skips marks. One that was behind at the loss can be led on until the restored log has a later time than the lost one, which takes a few rounds if the nodes' clocks are right.

## The tests

`a_liar_that_kept_a_lost_log_keeps_no_follower_fresh_where_rounds_repeat` in `crates/tidewatch/tests/light.rs` was the expected failure. `a_proof_must_fit_the_next_mark_that_was_read` has each condition alone.
