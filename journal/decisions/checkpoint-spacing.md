# Spacing checkpoints by their size

## The problem

Since [marks](marks.md), a checkpoint holds 84 bytes for each sensor, in two copies, and one came every 4 s. The store wrote 4.14 bytes for each byte logged, where it had written 3.24.
With 40,000 sensors a real node wrote 2.1 MB a second to log 2,000 readings.

## The options

| Option | Verdict |
|---|---|
| Write only the states that have changed | Reasoned about. At a reading every 2 s, all change between two checkpoints |
| Keep the states only in the snapshot, and read the log from there at a start | Reasoned about. One rotten piece would then leave a node without its state, and a start could no longer ignore the log |
| Write the states to one copy only | Reasoned about. It saves half, and gives up the second copy |
| **Wait until the entries since the last checkpoint outweigh the next** | Built. It changes no format, and no argument for safety rests on the pause |

A checkpoint now waits for 20 entries a sensor, or 131,072 at most, and for 4 to 60 s. A round counts as 128 entries, so that a fast valley does not replay thousands.
A finished fetch, a stop and a closing still take one at once.

A longer journal needed three more changes.

- **A replay kept only the first 63 seals and the newest.** If the newest was out of reach, a scripted node came back with 119 of its 401 entries. A small valley could meet that before, since it has 200 rounds in 4 s. All are now kept.
- **Each replayed round kept its own copy of the states.** By arithmetic that is 70 MB for 30 s of 4,000 sensors. Decided rounds more than eight back now drop theirs, which are worked out again as they are logged.
- **Only four pruned segments were kept for reuse,** and a checkpoint now frees more. The limit is 16. This and the last were not measured alone.

## What it gave

In `disk_costs`, with a million entries, the store writes 3.32 bytes for each byte logged, down from 4.14. The kernel's count fell less, from 4.21 to 3.77.
The likely reason, which was not traced, is that a checkpoint's unsynced copy used to be written over before it left the cache.

The table is of real drills: four nodes at a pace of 200 ms, and 2,000 readings a second. All nodes were killed for a second shortly before the second checkpoint was due, at 56 or 94 s, so the replay was near its longest.
The two programs took turns, with both sizes at once on four cores of a machine at a load of about 100. Each cell has the three runs.

| Sensors | Checkpoints | kB/s written | Stall around the kill, s | Longest catch-up, s | Most memory, MB |
|--:|---|---|---|---|---|
| 4,000 | every 4 s | 727, 728, 730 | 4.5, 4.0, 3.9 | 2.9, 2.2, 2.2 | 55, 52, 47 |
| 4,000 | by size | 652, 655, 653 | 4.5, 4.3, 4.7 | 2.3, 2.2, 3.1 | 65, 70, 66 |
| 40,000 | every 4 s | 2,128, 2,145, 2,121 | 4.4, 4.0, 4.4 | 2.5, 2.4, 2.5 | 117, 115, 118 |
| 40,000 | by size | 874, 840, 842 | 5.4, 5.1, 4.1 | 6.0, 4.2, 2.5 | 129, 115, 118 |

So the worst restart is dearer: on average the stall grew by 0.3 s at 4,000 sensors, and by 0.6 s at 40,000. That is why the replay is capped, though it leaves 40,000 sensors about 130 kB a second of checkpoints.
At 20,000 readings a second the cap would bring one every 6 s, which is 1 MB a second by arithmetic. Only writing the states apart from the checkpoint would cure that.
