# Writing the journal once

## The problem

At 2,000 readings a second a node wrote 579 kB/s, where the readings are 196. By arithmetic that is 204 for the log and its index, 171 for the journal, 171 for [its twin](../bugs/bug-n14-rot-in-the-last-batch.md), and 33 for checkpoints and snapshots.
The aim was 400, with N14 no worse.

## The options

| Option | Verdict |
|---|---|
| Compress | Reasoned about. Three copies of the signatures alone are 384 kB/s |
| A twin of the votes alone | Reasoned about. After rot, a node would have echoed a vertex that it no longer holds, and not know it |
| Parity in place of the twin | Reasoned about. Rot in more blocks than the parity covers would pass for a tear, so N14 would be worse |
| A log that points into the journal | Reasoned about. It would reach about 400 too, but every read, piece and archive would go through vertices |
| No twin for vertices that are synced before their vote's batch | Reasoned about. The last lane comes with the vote, so it would leave about 435, and slow disks would wait twice |
| **A second sync in place of the twin, where syncs are quick** | Built. It changes no format |

N14's entry had turned the second sync down, because it doubles the wait on a disk that takes 0.4 s. But nothing says that all disks must choose alike. The protocol already timed its syncs.
While they take under a twentieth of the pace, and 20 ns for each byte, a batch of over 4 KiB has its mark synced before any vote rests on it. One sync of nine times that limit brings the twin back.

Rot in any part of such a batch is seen. The price is that it is then reported as a lost journal, where a twin would have mended it. That has always been so for every batch but the last.

**The first form would have been worse in one case.** A power cut may tear the mark as it is written for the next batch. If one bad stretch then took both that batch and the one before, nothing would show the loss, where two twins would have.
So the twin's first sector is still written. `no_synced_batch_vanishes_on_a_quick_disk` covers that case.

**The second form was worse in another,** which a second reader (a model) found and reproduced. The mark was one sector, and a rotten mark must be forgiven, since it looks like a torn one. If it rotted, and so did any sector of a last batch with no twin,
the node dropped synced votes and did not know it. That took two faults, where N14 takes three. The mark now stands in two blocks, so it takes three again. That is a block more for the kernel to write at each sync, which was not measured.
Bringing the twin back everywhere was tried first, as `7730a98c`. It gives up the whole gain. It also deals the simulator's seeds anew, and `thin-backlog` then missed in seed 49, as it does in one or two seeds of a hundred.

## What each change gains

These are runs of `cheap-node` on ten real nodes for 90 s. The first and third rows took turns, on a machine whose disk and cores were crowded, and the third has other changes of those hours too.

| Change | kB/s | p99, ms |
|---|--:|--:|
| Before | 568, 567, 569 | 422, 415, 359 |
| The second sync, in a quieter hour | 412 | 398 |
| And a snapshot for every 2,048 pieces, not 256 (kept) | 420, 428, 404 | 487, 385, 359 |
| And a checkpoint for every 32 entries a sensor, not 20, in the most crowded minutes | 413 | 1,487 |

**So 400 is missed.** The runs differ presumably by how often slow syncs brought the twin back, which was not counted. By arithmetic, each of the last two rows saves 7 to 10 kB/s.

The last row is commit `1676954a`, and was taken back. It lets a restart replay 128,000 entries, not 80,000, and with it one seed each of the simulated `far-ouster` and `thin-backlog` missed its limit.

## What is left

- A slow disk, such as an SD card that takes 20 ms a sync, still writes the twin. That is the disk that wear matters most to.
- A small valley's rounds are so short that its batches are under 4 KiB, and keep their twins too.
- These are the store's bytes. The mark takes a block of the disk, and what leaves the kernel was not measured.
- A disk that turns slow all at once delays one batch by two syncs.
