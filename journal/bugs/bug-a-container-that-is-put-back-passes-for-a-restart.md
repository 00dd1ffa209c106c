# A container that was put back passed for a restart

Status: fixed, as far as evidence exists. An independent test of 48088cfe suspected it, and a second one showed it.

**How it showed.** Two of four containers got both their volumes back from snapshots, while the one node that knew better was paused. After 2.2 s they saved another payload under a saved number. Machines that are put back wait for 60 s.

**The cause.** A start counted as a reboot only if `boot_id` had changed, and a container has its host's.

**The fix.** A start also counts as a reboot if the runtime folder has lost the data folder's stamp. Most containers name no runtime folder, so such a node keeps that stamp in `/dev/shm`, which each container has anew.
We thought of mixing the start time of process 1 into the boot's hash. That would have excused a cache in `tmpfs` in every new container, where its loss rightly gives up the journal.

**The test.** `a_new_container_counts_as_rebooted_until_its_node_has_got_past_its_fence`, and its neighbour for the snapshots.

**The cost.** A bare quorum whose nodes come back in new containers, or after a logout has emptied their runtime folders, waits for a minute unless every node answers. After that minute, containers can fork the log as whole machines can.
