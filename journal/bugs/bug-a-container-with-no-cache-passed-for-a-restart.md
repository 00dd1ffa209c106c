# A container with no cache passed for a restart

**Found by** a second test of [the fix for containers](bug-a-container-that-is-put-back-passes-for-a-restart.md).

**How it showed.** Two of four nodes could write no cache, as under a read-only root. Their volumes were put back in new containers while the node that knew better was paused. After 2.2 s they saved another payload under a saved number, in two runs of two. With a cache they did not.

**The cause.** A missing stamp in the runtime folder counted only for a folder with an anchor, which stood for "a node has run on it". A node with no cache has no anchor in its first life, and none at all if its key's folder is read-only too.

**The fix.** It counts for every folder that a node's start has stamped. That leaves out only what `init`, a restore or the first format of stamps has written.

**The test.** `a_new_container_counts_as_rebooted_though_its_node_has_no_cache`.

**The cost.** `accept-move` clears the anchor, and so used to spare a new container its minute. A bare quorum with a node away waits for that minute too.
