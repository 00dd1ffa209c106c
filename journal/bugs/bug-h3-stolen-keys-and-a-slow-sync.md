# H3: stolen sensor keys turned a disk's pause into an exit

Status: fixed.

## How it showed

Four real nodes had ten stolen keys, and one sync of 30 s. That node held 151 MB, and exited with "a sync has not ended for minutes". With syncs of 20 s it lived, and held up to 199 MB.

## The cause

A node let 64 MiB of records wait for a sync, which it took for five minutes of the valley. At a pace of 20 ms, whoever holds sensor keys can bring that in seconds.

## The fix

While 12 MiB wait, the node takes and asks for no shards, and fetches those entries afterwards. It could not have echoed them anyway. A hung disk then hardly ever fills the 64 MiB, so a sync of five minutes stops the node by itself.

## The test

The fix came with no test of its own. `full_vertices_do_not_make_a_node_give_up_a_slow_sync` sends 100 MB of vertices during one sync, and demands that the node lives and votes again. It fails with the planted bug
`memory-vertices-taken-behind-a-slow-sync`. The first reproduction passes in three seeds, at 87 to 104 MB.

## Attempts to break it

A node still journals the vertices that it writes itself, so the drill was run again with the slow disk under an author. It passed, at 87 MB.

## What it cost

A node with a stalled disk falls behind sooner, and must fetch the log.
