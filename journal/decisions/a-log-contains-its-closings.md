# How does a node know that its log contains a closing?

[Found disks forked the log](../bugs/bug-found-disks-passed-by-their-size.md), since only sizes were compared. The check must hold at a start, and when a peer brings the closing to a running node, whose protocol thread may not wait for the disk.

| Option | Verdict |
|---|---|
| The root of the log's first entries, from the closing's piece | Exact, but it reads the disk, and shows nothing if that piece is damaged or dropped |
| Whether the roster accepts the log's own seal | It misses the logs that `48088cfe` has already forked, whose seals are of the restored epoch. It also stops an honest disk whose unchanged log was sealed again in a later round |
| The roster's hash in the newest mark | In memory, and it covers every earlier change. It misses those forked logs too, since their marks name the restored roster |
| Ask peers for a consistency proof | With three found disks of four, the peers are wrong as well |

We took the mark at every step, and the roots as well at a start. Our first design had the mark alone, until we asked what the released program had left on disks.

A log that is shorter than the closing may be lost too, if the restore has guessed its last rounds in another order. The restore's text lists a head for each of those rounds, so the node's seal must be one of them, by size and root.

A node that was killed has its last readings only in its journal. So the check runs again after its machine has concluded, and before the change is saved. That machine casts no vote.

## What it leaves

A journal may hold a vertex whose seal never reached that node. Nothing on that disk shows the reading to be saved, so the node follows the restore, and the vertex is pruned.
