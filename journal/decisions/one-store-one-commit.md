# One store with one commit

**Partly replaced by [rows-known-by-their-times](rows-known-by-their-times.md).**

## The problem

[The first spool](gauge-spool.md) kept signed entries in slots. Each bug after that was answered with another file, until there were 25 kinds that could not change together.
Thirteen expected failures were each a moment between two of those files. A loop device under ext4 also showed 223 kB and 14.6 flushes for each reading, which is 9.6 GB a day on an SD card.

## The options

The first three were throw-away trials that committed rows of 130 bytes with a count and a position. Each used page of a backlog of 3,000 rows was then overwritten in turn.

| Store | kB for a reading | One bad page | Why not, or why |
|---|--:|---|---|
| SQLite 3.55, with WAL | 26 | Of 528: 39 did not open, 82 silently went back, 309 could not drain | Going back signs numbers twice |
| redb 5.0 | 28 | 607 of 661 did not open | One page costs everything |
| A ring of checksummed pages in one file | 12 | Costs up to 31 rows | Its size is fixed, so it holds less than the old spool on a large disk, or takes too much of a small one. It cannot keep a bad page, or old dated rows, while it moves on |
| Two mirrored files of pages that are copied on write (chosen) | 12.4 | Costs nothing | It grows and shrinks, and any page can stay |

The reasons against the ring were reasoned, and not measured. We gave up the ring's single sync for two.

## What each decision gains

- **The state is one value.** A commit replaces it whole, so no rule orders one file after another. What changes with each reading is in the head, and a lone reading writes 8 KiB.
- **No signature is stored.** Ed25519 gives the same signature for the same row and number. A row of one value shrinks from 192 bytes to 14, which pays for the mirror seven times over.
  Giving a number takes no room, so a full disk never stops a backlog from draining. Rows behind the first 4,096 have no number, and can be packed later.
- **The files are synced one after the other.** A torn write and rot then differ: one bad copy is mended in silence, and two are damage. That ended the false gaps.
- **Logged rows are the memory of repeats.** A newest time would drop late rows. A set of hashes needs a write of its own and cannot say what it has forgotten, and a Bloom filter drops true rows.
  Keeping the pages costs no write, is exact, and needs no read for a row that is newer than all others. Only this was built.
- **A pipe is read straight into a mapped file.** No store can commit together with a `read`. The old way peeked, stored and then took, with a variant each for pipes, sockets and ports.
- **Files are polled.** That also works over a network, and for more files than a user may have watches. It adds up to 250 ms.

## Measurements

Bytes and flushes are the loop device's counters over 60 dated readings that came 2 s apart, with the whole gauge against four nodes. Old and new ran side by side, three times, on a busy machine.

| kB for a reading | Runs |
|---|---|
| 0.1.0, on a pipe | 224.3, 223.2, 223.2 |
| A followed file | 12.4, 12.4, 12.4 |
| A pipe, as first written | 18.2, 18.2, 18.2 |
| The same, with the file system synced after each reading | 299.0, 299.0, 299.0 |
| A pipe, with the intake written page by page | 13.9, 13.9, 14.6 |
| The same, synced after each | 41.0, 41.0, 41.4 |

The aim was 16 kB, and the mean meets it. On the disk in memory, behind 100,000 rows, at most 8 of 2,000 lone readings wrote more: most of those that fill a page wrote 33 to 49 kB,
and the most was 82 kB. Readings that come minutes apart also pay for the file system's journal.

We had guessed that a read dirties two pages of the intake. It wrote back all 256 KiB of it. We take the cause to be that Linux had cached the one long write which made the file
as one large folio, since writing and reading it a page at a time cured it. The disk in memory could not have shown this.

Storing 200,000 rows took 20.6, 19.7 and 20.0 s before, and takes 1.02, 0.94 and 1.00 s. Part of that is only put off, since the old spool signed as it stored.
Memory rose from 17 to 33 MB, but the new program was a development build and the old a release. [The manual](../../benchmarks/README.md#gauges) has the capacities.

## What was wrong at first

- **Rows of 15 or 16 values took more room than before,** at 2 × 105 bytes against 192. A row now leaves out its kinds if they are those of the row before.
- **A fixed slack of 12 pages made a tiny disk full for good.** An imported spool of 110 kB waited for ever. The slack now follows the size of the index.
- **A commit cannot use the pages that it frees,** so forgetting old rows in the commit that needed their room did little. Making room is a commit of its own.
- **A later row took the number** for which a refused reading was waiting on a full disk. Nothing is stored meanwhile now.
- **Forgotten rows from a clock that was ahead** would have had the present river refused. A row within an hour of the gauge's clock is always taken.
- **A follower that had only seen an empty file had no cursor,** and so missed what was rotated away while it was down.
- **Rows that came to an empty file, and were copied away within one poll, were lost.** The seeded test runs no gauge during a rotation. Real gauges on 24 files, killed and rotated at random, showed it: 8 of 36,024 rows. Since the fix, 104 such files have lost and doubled none.
- **A backup, and a copy made in the same tick of the file clock, passed for the next rotated file,** and doubled its rows.

## How it was tested

A seeded life of 30 steps runs on the disk in memory, with a power cut or a kill at each write and sync, a full disk at each step, and each page rotten, cut off or unreadable
in one file and in both. `mutants/spool.toml` plants bugs for these tests to find. One more was missed and dropped: a start that does not sync first. Mending a head syncs it too, so that sync matters only after one has failed, which the disk in memory does not model.
 The released program was killed or stopped at random on 90 files, pipes and sockets, and on a full
8 MiB disk with 37,348 readings, and the new one then logged every row once and in order. The trials `spools.py`, `rot.py` and `errors.py` in `audit/edges`, written for the old spool,
lost and doubled nothing in 240 gauges.

No real flash, FAT, Btrfs or serial hardware was tried, and no real power was cut. A card can lose a whole erase block, which may hold both copies of a page.

## Beside 0.1.0

| | This release | 0.1.0 |
|---|--:|--:|
| kB written for a reading from a pipe, at one every 2 s | 14 | 223 |
| Flushes for a reading | 2.6 | 14.6 |
| Rows of one value that fit in 8 MiB | 277,787 | 37,516 |
| Rows of 16 values | 43,056 | 37,528 |
| Seconds to store 200,000 rows of a file | 1.0 | 20 |
| MB of memory for that | 33 | 17 |

The writes are the mean of what reached a loop device under ext4, over 60 dated readings.
