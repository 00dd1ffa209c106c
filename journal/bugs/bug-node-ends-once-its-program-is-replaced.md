# A node ended at a snapshot if its program had been replaced

**Found by** an independent test of the operator's tools. An empty node waited for an archive while its program was upgraded. When the archive came, the node ended with an error.

## The cause

To start from a snapshot, a node runs its own program again. It asked the system for that path only then, and Linux adds ` (deleted)` to the path of a file that has been replaced.

## The fix

It notes the path at its start, and so goes on as the upgraded program, as it would under systemd. `/proc/self/exe` would keep the old program, but the process would then be listed as `exe`.
The hand-over to another protocol uses only the path's folder, and was not affected.

## The test

`a_node_starts_from_a_snapshot_though_its_program_has_been_replaced` failed before. The fix costs nothing.
