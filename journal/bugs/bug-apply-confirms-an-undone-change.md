# `apply` confirmed a revocation that a restore had undone

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

The office's roster had a revocation that the restored valley lacked. `apply` on that change exited with 0 and "4 nodes serve under the next roster", while the stolen key went on logging.

## The cause

A node counted as across if its epoch was high enough. The restore had made an epoch 2 as well.

## The fix

A node counts only under a roster whose hash `apply` has verified. To compare hashes only within known epochs would have passed a valley that has had one more change. So `apply` now follows each node's later changes too.
If more than f nodes hold a roster that does not fit, it exits with 1 and names the restore. That costs nothing in any other case.

## Test

`lost_changes::apply_does_not_confirm_a_change_that_a_restore_has_undone` failed on the old program.
