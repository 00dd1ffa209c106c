# Containers that were put back forked the log in two seconds

An independent test of `48088cfe` found it. Two nodes of four got both their volumes back from snapshots, and the node that knew better was paused for a few seconds. The others saved another reading for a saved number.

## The cause

After a reboot a node waits a minute for absent peers, in case it was put back. A reboot was known by the kernel's boot id, and a container shares that with its host.

## The fix

A start also counts as a reboot if the runtime folder has lost the stamps of the last start. That holds until the node is past its fence. It costs a new container the same minute as a machine, when the quorum needs it while another node is away.

Mixing a token from that folder into the boot's id was the first idea. A reboot excuses a missing stamp in a cache that is in memory, so that would have weakened another guard.
A container that names no runtime folder has no such evidence, and stays in the known issue of machines that are put back.

## The test

`a_new_container_counts_as_a_reboot_until_the_node_has_got_past_its_fence`.
