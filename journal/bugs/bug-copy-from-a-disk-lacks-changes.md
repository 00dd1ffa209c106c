# A copy from a stopped node left out the changes of the roster

**Found by** an independent test of the operator's tools.

## How it showed, and the cause

With the roster that the node was installed with, `archive copy --from-node` said "copied and verified". The archive then failed `audit`, and `restore propose` gave advice that did not fit.
A copier learns of changes from running nodes. Here none ran, and the command read only the folder's log, though the changes lay beside it. A later seal verifies under an old roster while the nodes are the same, so nothing objected.

## The fix

The command follows the folder's changes first, and checks each. To refuse an old roster would have been less code, but the last disk may hold the only copy of a change. It costs nothing else.

## Test

`last_disks::a_copy_from_a_disk_has_the_changes_that_only_its_folder_knows` failed on the old program.
