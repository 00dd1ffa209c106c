# Which syncs a vote waits for

[Since syncs left the protocol's thread](slow-disks.md), only votes wait for the disk. They waited for too much of it, which showed
wherever the quorum could not do without a slow disk. Times here are simulated p99s in seconds, unless they say otherwise.

## Two checkpoints in a row

[The audit](../reports/independent-check.md#after-the-syncs-left-the-protocols-thread) once saw no seal for 7.4 s, just after two nodes had come back and become
needed. Our first guess, a slow fetch, was wrong: the fetch took 44 ms. A node that has been away has a checkpoint overdue, which waits only
for the log to change. The first fetched piece changed it. That checkpoint could not cover the fetch, and the one which could had to queue
behind it. With 1.2 s for each sync of a checkpoint, the simulator gave 7.15 s and 132 rounds, where the audit had seen 7.4 s and 122.

| Option | Median of 12 seeds | |
|---|--:|---|
| As it was | 6.9 | |
| A log that has just fallen behind puts off its checkpoint, by 4 s at most | 3.6 | Chosen |
| Write a short fetch into the journal, so that no checkpoint is needed | not built | It would save the last three syncs, but needs a second way to recover the log |

A fetch that takes longer than 4 s can still end just after a checkpoint has begun. Its own length then matters more.

## Opening a segment

A batch that opened a segment of the journal took three to five syncs. Batches grow while they wait, so with slow syncs at full load most of
them opened one. Apart from that, a timer gave up on slots before slow votes could arrive. We switched off each cause alone, with two nodes
of seven dead and one disk at 0.8 s a sync:

| | 400 sensors | 4,000 |
|---|--:|--:|
| Both causes | 15 | 25.2 |
| Slots are not given up early | 7.4 | 20.2 |
| Segments of 24 MiB, so that none is opened | 10.4 | 13.4 |
| Neither cause | 4.5 | 7.1 |

| Option | Why not, or why |
|---|---|
| Larger segments | The same wait, less often, and every start reads them all. |
| Make the next segment as a part of each checkpoint | It would lengthen the checkpoint that seal votes wait for after a fetch. |
| One file, used as a ring, whose batches say which are live | No head to sync at all. But a file that is cut short could no longer be told from one that had not grown yet. |
| A third thread makes the next segment ready once the present one is half full | Chosen. If it is late, the present one grows. |

A batch is now always one sync, but for a journal's first. The head can list a segment that is only ready, which an older program would
misread, so the storage format became 2. At first a failure to make the segment was noticed only at the next batch. The swarm caught that,
as a node that stopped for a full disk after there was room again.

## What is left

An echo and a seal vote each wait for the sync that is under way, and then for their own. That is four syncs at worst, and the median wait in
`slow-quorum` is just that. To begin a second sync beside the first would look good in the simulator, but a disk that is slow does one at a time.

The tail misses six syncs at the full load: 7.4 s with timers that voted nil, and 13 to 16 s since authors are elected. Most of that is the wait for a place in a vertex. With three rounds in flight and
slow syncs there are under two rounds a second, and three vertices of 48 kB then carry little more than the gauges sign. With seven lanes the p99 is 3.9 s, and with a quarter of the gauges 4.6 s.

Since then a quick pace gets vertices as large as one of 200 ms. At `0dbf123`, seven real nodes on eight cores had a p99 of 4.6, 4.6 and 4.1 s in three seeds, against a limit of 4.8, and a median of 3.3.
The margin is thin, and needs those cores: the gauges, with 8,000 readings unsaved, took nearly three. On four cores two seeds had **5.1 and 17.3 s**.
