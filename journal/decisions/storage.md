# Laying out the journal and the log

**Partly replaced by [writing-once](writing-once.md).**

[docs/storage.md](../../docs/storage.md) says what the files are. This says why. Figures are from a 32-core machine that was
busy with other work, on a virtual disk with ext4 and no file-system journal. "Calculated" marks those not measured.

## The journal's sync

**The problem.** Every vote waits for a sync, and a drill puts up to 1,000 nodes on one disk. A file that grows makes
the file system write its own records at each sync too.

`cargo run --release -p tidewatch-store --example syncs -- target/syncs 1000` has each writer sync 17 kB twelve times a
second. Three runs, in ms:

| Layout | 100 writers, p50 | 1,000 writers, p50 | 1,000 writers, p99 |
|---|---|---|---|
| Appending | 0.45, 2.4, 0.49 | 0.89, 1.3, 1.5 | 88, 82, 98 |
| Sized but sparse | 0.34, 2.2, 0.43 | 0.66, 1.1, 1.0 | 80, 138, 115 |
| Recycled | 0.24, 2.8, 0.31 | 0.37, 0.41, 0.67 | 132, 124, 82 |
| **Recycled, and an unsynced mark** | 0.28, 1.8, 0.29 | 0.58, 0.48, 0.67 | 81, 42, 94 |
| Recycled, and a synced mark | 0.45, 2.2, 0.52 | 1.4, 92, 116 | 114, 257, 175 |

Recycling about halves the median at 1,000 writers. We expected it to cut the tail as well, and it did not: the p99 was
near 100 ms whatever the layout, and we did not find out how much of that was the disk and how much the machine's other
work. A second sync for each batch saturated the disk in two runs of three.

Segments start sparse. Filling them with zeros would have had 1,000 nodes write a gigabyte at the same instant, to save
half a millisecond during the first few seconds.

## Torn or rotten?

A torn last batch must be dropped, or a blackout leaves every journal lost and the valley stopped. A rotten one must
not be, or the node may vote twice. They can look the same.

- **Trusting sectors to be written whole** would tell them apart for free: a sector with a bad checksum is rot. But one
  SD card model that breaks the rule would turn a blackout into lost journals everywhere. Rejected.
- **A synced marker** is exact, and is the last row above. Rejected.
- **An unsynced mark in a file of its own** costs one write to the page cache. It is exact after a kill or a clean stop.
  After a power cut it may lag, and then only the last batch lacks a witness. Chosen. That batch has since been given [a twin](../bugs/bug-n14-rot-in-the-last-batch.md).

Each sector names its batch, at a cost of 3%. With plain framing, recovery would have to search past a bad batch for a
later header, and a liar could put a false header inside a vertex to make every journal look damaged.

**What we got wrong.** We first took the mark for a hint that could be missing without harm. The property test that
damages random files passed on its first run, and on its second it deleted the mark and flipped a bit in the last batch:
a synced record was gone from a journal reported as sound. No power cut removes or shortens that file, so that is now a
loss, and the mark has eight copies against flipped bits. The failing case is replayed with every test run.

**Two tests changed with that fix** (commit 314fad9), and a model that wrote neither checked the change. The verdict:
the old tests were wrong, and the new ones are stricter.

- Both deleted the mark to stand for a power cut. The mark is synced at its full size, with its name, before a journal
  can be sound, and is only overwritten after that. A power cut can garble it, and cannot remove it.
- One old test demanded "sound" for a journal with no mark and a rotten synced batch, which is the bug itself. The new
  one demands "lost" there, and fails on the code from before the fix. Its other cases keep their verdicts, with the
  mark torn where it was deleted.
- The other would have gone on passing, and checked nothing, since a missing mark is now a loss by itself. With the check
  for a missing segment removed, the old test passed and the new one failed.
- Four more planted bugs each failed a new test: accepting a cut segment, ignoring a later batch, ignoring the mark, and
  calling a torn mark a loss. No limit, workload or seed was changed.

## A reading is written twice

The aim was once. We measure 2.18 bytes written for each byte logged, and 2.38 leave the kernel, which writes whole
pages. Of the 2.18, about 1.06 is the journal, 1.00 the entries, 0.03 the index and 0.08 the checkpoints (calculated).
That is 470 kB/s a node at 2,000 readings a second. This load is synthetic: it has no reading in two vertices, and no
catch-up.

To write once, the log would have to point into vertices that are kept for ever. We did not build that. Vertices are
synced before their order is known, and some hold repeats or are never ordered, so they would need compacting, which is
the second write again. Nodes' files would differ, so a bad piece could not be put back in place from a peer. And a node
that catches up has no vertices, so it would need a second format.

## Finding a sensor's number

A gauge that resends a week-old reading must get its receipt. Three ways, with calculated costs at 4,000 sensors:

| Index | Bytes an entry | Also |
|---|---|---|
| A B-tree or LSM store | 20 and up, rewritten | a second engine with its own syncs, whose damage we could not mend |
| Skip pointers from each entry to its sensor's earlier ones | 16 | some 400 kB of pointer stacks in each checkpoint |
| **A table of all sensors' numbers every 16,384 entries, and a bitmap of each piece's sensors** | 3.1 | nothing more in the checkpoint |

Numbers only rise, so a binary search over the tables finds the span, and the bitmaps pick the few pieces to read. That
takes 170 µs in 20 million entries. The whole index measures 3.2% of the entries.

Hashes below a piece's root are not stored. They would add 64 bytes to each 98-byte entry, to save part of the 250 µs that
an old receipt takes. New receipts come from the last 32 pieces in memory, in 2 µs.

## The unfinished piece lives in the checkpoint

If the last, partial piece were in the entries file, damage to it would leave the node appending to a piece that it
could not read, with a frontier that it could not rebuild a proof from. In the checkpoint it has two copies, and the
entries file only ever gains whole pieces. That costs 25 kB a checkpoint on average. A checkpoint takes three syncs, or
one if no piece was finished.

## Do the tests bite?

They cut the power at every write and sync of a short run, six ways each, and again at every step of recovery. To see
whether that is enough, we removed 20 safeguards one at a time: each kind of sync, the mark, the wiping of segments, and
so on. The tests caught 16. Three of the rest got tests of their own: halves of two torn batches making a whole, a new
journal inheriting a lost one's batches, and a rotten copy left unrepaired. The fourth safeguard did nothing, and is gone.
The three property tests then passed 10,000 cases each.
