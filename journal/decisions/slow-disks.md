# Slow disks

In `slow-disks`, ten of 40 nodes take 0.8 s over each sync for 40 s. The other 30 are a quorum, so readings were saved in time.
But readers of a slow node saw them 27 s late at the 99th percentile. A slow disk should cost a few syncs of lag, and no more.

## The cause

The protocol's thread waited in every sync. A trace of the simulator, 15 s into the fault, showed the healthy nodes' logs at
9,880 entries. The slow nodes' were at 3,584 to 6,590: since the fault began they had logged 16 to 56% as much.
Several stood at a multiple of 512, so they had given up on the DAG and were fetching the log piece by piece.

A node synced for each vote, and could neither relay, repair nor fetch meanwhile. Rounds are kept for 1.5 s, which is
two such syncs, so it soon had to fetch. Each fetch ends in a checkpoint of four syncs, after which it was behind again.
Slow nodes that were relays or gatherers held up the healthy ones too: the p99 to be saved was 750 ms, and is now 260.

## The options

We built only the last. The others were set aside by argument.

| Option | Why not, or why |
|---|---|
| A node that is behind stops voting | It needs a new rule and a threshold, and the quorum may need that node. Checkpoints would still stop it for seconds. |
| Sync on another thread, and hold every message until then | Relays and requests would still wait for a disk that they do not depend on. |
| One thread for both the journal and the log | Votes would queue behind each checkpoint's three syncs. |
| A thread for each, and only votes wait | Chosen. |

The store used to call the disk as it went. It now lists the writes and syncs of a batch or a checkpoint in advance, as a job.
A node's thread runs the list from end to end. The simulator runs it one sync at a time, so a power cut can fall
between any two, and the same seed still gives the same run. The files and the order of their syncs are unchanged.

## What must wait

| What | Waits for | Otherwise |
|---|---|---|
| An echo, a ready or a seal vote | a sync that began after its record was made | a power cut makes the node vote twice |
| Pruning | the checkpoint, and the sync of the records that are renewed for it | a reading is lost, or a wiped node's fence |
| A seal vote after a fetch, and its record too | a checkpoint that began after the fetch | the node vouches for entries that it may lose |

Each has a script in `crates/puppet` and a planted bug. Three things do not wait:

- **A complaint** binds the node to nothing.
- **The record of a lost journal.** Only new votes rest on it, and their records come after it. A node that finds its journal to be old
  also drops the votes that were waiting for the disk.
- **Votes recalled at a restart.** The store syncs the journal before it reads it.

Our first draft journalled the seal vote after a fetch at once, and held back only its signature, to save a sync. That was wrong.
After a power cut the node takes a recalled vote as durable, with all that it rests on. It could then get the fetched rounds again as
vertices, and sign before those were synced. We found this by reading, before any test did.

## Results

In the simulator, with 40 nodes and 10% loss. Times are in seconds until a reading is seen, as the range over seeds 1 to 3.

| Slow nodes | Sync | Median before | Median after | p99 before | p99 after |
|---|---|---|---|---|---|
| a quarter | 0.8 | 0.18 | 0.17 | 27 to 29 | **0.26 to 0.27** |
| a quarter | 2 | 0.18 | 0.17 | 38 to 41 | **0.26 to 0.27** |
| half | 0.2 | 1.5 | 0.8 | 3.8 to 4.6 | 1.5 to 1.7 |
| half | 0.8 | 16 to 17 | 3.7 to 5.3 | 37 to 38 | 13 to 17 |
| all | 0.8 | 16 to 17 | 3.8 to 5.2 | 40 to 41 | 17 |
| half | 2 | 17 | 16 | 40 | 40 |

On 40 real processes, which shared five cores of a busy machine, the first row gave a p99 of 0.79, 0.79 and 0.61 s to be saved,
and 0.79, 0.81 and 0.64 s to be seen. One run before the change gave 5.3 s and 38 s. One run each of the second and fourth rows
gave a p99 of 1.1 s and 14 s.

Healthy disks pay nothing that we could measure. The real runs were taken in turns, on a disk that other work kept busy, which is
probably why they gained. Both are `valley` without its kill.

| | Median, ms | p99, ms | CPU, ms a second |
|---|---|---|---|
| 200 simulated nodes, 10 s, before | 257, 259 | 346, 345 | 47.1, 47.2 |
| after | 260, 259 | 351, 346 | 47.0, 46.9 |
| 40 real nodes, 1,000 gauges, 20 s, before | 267, 299, 296, 280 | 1,721, 1,388, 2,143, 1,606 | 65, 65, 68, 68 |
| after | 237, 226, 241, 262 | 855, 987, 1,311, 728 | 79, 61, 63, 68 |

The swarm's first 2,552 seeds had three failures, all the simulator's own. A disk was full for a few milliseconds, and the node stopped
just after it had room again, which was taken for a stop with no cause. The simulator now restarts such a node when the fault ends.
Then 2,876 seeds were clean.

Of 32 planted bugs that bear on restarts, seals and fetches, one is now missed: `swarm-votes-not-recalled`. It asks for a double vote
within seeds 1 to 29. Eight of the first 149 seeds show one, both before the change and after it, but the first is now seed 39, and was
seed 29. We left that check as it is, and planted the same bug for a script, which does not depend on luck.

## What is still slow

**When the quorum needs the slow nodes, the tail is far more than a few syncs.** A reading needs two votes, and each may wait for
the sync before its own, so four syncs are to be expected, and that is about the median at 0.8 s. But a node gives up on a slot after about
1.6 s without a certificate, and knows nothing of its peers' disks. So slots fail until the waits have doubled often enough. With
2 s syncs that takes longer than the fault lasts.

To confirm this we added 12 s to that one wait. With half of the nodes slow, the p99 fell from 13 to 17 s to 7.1 s at 0.8 s a sync, and from 40 s to
23 to 24 s at 2 s. We did not keep it, since it would lengthen every stall that this wait ends. The wait should follow the time that a quorum's
votes take. We suspect, but have not shown, that much of the rest is the journal opening a segment: that takes three to five syncs in a row, and all nodes
do it at about the same time.

**The drills slow only syncs.** The protocol's thread still reads and writes the log's pieces through the page cache, and a real disk
can block those calls too.
