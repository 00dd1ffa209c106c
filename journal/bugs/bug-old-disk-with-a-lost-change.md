# An old disk that knew a lost change made its node panic

**Found by** an independent test of the operator's tools. After a restore, a node was started on its old disk and the new roster, and aborted at each start.

## The cause

A node compared only the number of changes on its disk with that in its file. Both had one, so it took the file's, and read a journal of the lost epoch under the restored epoch's rounds. The same slip gave a restored node the wrong roster if its file had the lost change.

## The fix

A node now compares the closings at its start. If they differ and the disk's is the later restore, it goes by the disk. Otherwise it reports the fork, as the guide promises. To guard the index that panicked would have left the node running on the lost log.
At first we compared only the dates of the two changes that differed. An independent test showed that a first try's disk then overruled a second try from a longer archive, so each side's last restore now counts.

## What is left

An old disk that is started with its old roster, and knows more lost changes than the valley has had since, takes its peers for stale. It runs on, and clients can take those changes from it.
It could fetch its peers' changes, and stop at a later restore. But keys that were retired long ago could then stop any node with a forged one, so we left that. Its expected failure is `known_issue_an_old_disk_with_its_old_roster_gives_no_client_the_changes_that_were_lost`.

## Test

`restored_nodes::an_old_disk_with_a_lost_change_reports_the_fork_and_a_file_with_one_misleads_no_restored_node` failed on the old program.
