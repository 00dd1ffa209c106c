# A silent node that had left was given up, and `status` passed a last copy

**Found by** an independent reading of the manual of `48088cfe`.

## How it showed

A node that had skipped entries ended its check of them two minutes after the leaver that held them fell silent. `roster apply` then released that leaver, though the archives might have rot there. And while the only holder of a skipped stretch was down, `tidewatch status` exited with 0, so a script went on to empty it.

## The fix

A node that has left with the last change is never given up, so its release waits for the archives. Earlier leavers still get two minutes, since a valley's dead nodes would otherwise stop its drops for ever once a segment is lost.
`status` fails while at most f of the nodes that answer hold what a node has skipped and not checked, and while a node keeps a log that has forked.

The node still passes over the stretch and votes, since down and gone look alike. That deletes nothing.

## The tests

`no_silence_gives_up_a_node_that_has_left_with_the_last_change` in `crates/node/src/archives/peers.rs`, and `status_fails_while_what_a_node_has_skipped_may_have_one_copy_left` in `crates/tidewatch/tests/cli/last_copies.rs`.

## The cost

After a restore that replaces a drowned node and skips history, the nodes check all of it before their next drop, unless the roster changes again.
