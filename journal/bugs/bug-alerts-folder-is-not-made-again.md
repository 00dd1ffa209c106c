# No document is filed while the folder of alerts is away

Status: open. An independent test of the clients found it. The follower makes `--alerts` only at its start. If somebody then moves the folder aside, it warns and tries again, and writes the documents once the folder is back or it restarts.

We had it make the folder before each document. Two tests of disks that go away then failed. In one, the new folder took the bookmark too, and kept the old one from coming back.
A folder that was put away looks just like one on a disk that is not mounted, and files that are written in its place would vanish under the mount. So we took that out.

The test is `known_issue_a_folder_of_alerts_that_is_moved_aside_is_made_again`, in `cli/outlets.rs`.
