# Archives, dropping history, and rebuilding a valley

**Partly replaced by [archives-begin-anywhere](archives-begin-anywhere.md) and [one-restore](one-restore.md).**

A node of the full valley stored 6.4 TB a year for ever. A copied folder could be audited but not exported, and putting one back was forbidden. [The guide](../../docs/archives.md) says what was built.
This is the one feature that deletes data, so each choice below went to the option with the fewest ways to delete wrongly.

## The segment

| Option | Verdict |
|---|---|
| Any length, ending at a seal | A receipt needs nothing but the segment. But finding an index takes a listing, and the seal is refused once the nodes have changed. Not built |
| Aligned, in the log's order | One piece is one small read, but one gauge's night is everything. An earlier trial gave 78 bytes an entry. Not built |
| **Aligned, sorted by sensor, in columns of differences** | 68.0 bytes an entry with its snapshot, from 92. One gauge costs a tenth of a whole export. One piece costs a whole segment |

The last cost is why a segment has 2^18 entries and not 2^20: a cold receipt takes 0.26 to 0.31 s, of which 0.13 s is the command's start.
The differences are of bytes and not of fields, so the codec knows no kind of entry. Fields had given 65.7 bytes without a snapshot, and 64 is the floor.

Whole segments alone would be a poor backup, since a pilot takes days to fill one. Recent segments cover the rest every 10 s. One object for each would leave a slow valley with tens of thousands,
so each begins at a multiple of 4,096 and replaces those that it covers.

`object_store` 0.14 can sync a folder, but only if asked. Its S3 builder still asks the cloud's metadata address if it has no keys, so it is always handed them.
Its feature `aws` would bring reqwest and aws-lc. `aws-base` with `ring`, over 30 lines on our own dialer, brings neither. `aws-core` does not compile by itself in 0.14.3.
The lock file holds `idna_adapter` at 1.0, which keeps about 20 crates of Unicode tables out of the build.

## Who reads the archives

The first design had nodes answer 410, and every client fetch from the archives. That is new code in Rust, Python, Go and firmware, and their old seals would be refused after a change of nodes.
Instead a node borrows a piece, checks it against the peaks at its floor, and proves it under its newest seal. No client changed. `tail` takes 4.5 to 4.9 µs an entry that way, against 3.9 to 4.2 from the disks.

A blocking call from the store to the network would have been less code. But a hung archive would then hold both disk threads. So a read fails with what it wants, and the API's thread fetches that.

## When to drop

The first design enrolled an archive as a sensor, whose reading n said that it had verified segment n. That word stays in the log after the archive has lost its disk, and a node acts on it 30 days later.
It also wakes a resting valley and shows as a silent gauge. Now a node asks at the moment of the drop, for a signature over its nonce and for samples. The sensors' `role` went.

All of 1,000 nodes sampling each segment would read 130 MB/s from each archive. So each segment is drawn by about 16, and a node keeps its draw when it tries again, or it could draw its way past the bad one.

Volumes of 2^24 entries are four months of a pilot, so the floor is any piece, and a hole is punched below it. The floor is in the checkpoint and the snapshot.
Three planted bugs show that each part is needed: not syncing the snapshot's second copy, leaving the old floor in the snapshot, and not finishing a cut drop. The power-cut test catches all three.

| Soak, s | 0 | 30 | 90 | 180 | 270 | 360 |
|---|--:|--:|--:|--:|--:|--:|
| Entries, thousands | 1,500 | 1,561 | 1,682 | 1,863 | 2,044 | 2,225 |
| Floor, thousands | 0 | 197 | 328 | 492 | 688 | 885 |
| Node 0's folder, MiB | 138 | 131 | 130 | 132 | 131 | 129 |

## Skipping to a snapshot

The protocol was not touched. The node saves the snapshot, stops and executes itself again, and the store skips before the machine starts. That finds a log which is ahead of its seal, as after a crash during a fetch.
The old seal is kept, because the journal was pruned against it. A blank node voted after 2.7, 3.1 and 6.3 s, on logs of 3, 3 and 1.5 million entries. A store skips 644,000 million entries in under a second.

A node with a young log gives up its fetch only after 120 s without progress, since it throws away what it holds. Among seven real nodes, of which six had begun at snapshots, the seventh came back with its journal in 124 s.

## Rebuilding

| Option | Verdict |
|---|---|
| Fill the folders and go on | The same keys seal other entries at the lost indices, and both seals verify for ever |
| A new network | No fork is possible, but every gauge must be set up again, and the log begins empty |
| A closing that the authority signs alone | It needs no node's key. But the authority could then cut any log back, and every verifier would have to change |
| **The nodes sign only a closing, at the archive's end** | Every lost seal contradicts it on its face, by a rule that all verifiers have. It needs a quorum's keys |

A gauge then waited for ever behind numbers that it had receipts for. It now asks once for each roster, when it is held up, and signs a gap for what the log proves that it lacks.

## Against the roofline

SHA-256 runs at 1.7 GB/s here, and an entry's leaf and node are four blocks, or 0.15 µs. The machine's load was 45 to 90 on 32 cores, and all processes shared four.

| µs an entry | Wall | CPU | Roofline | A day, measured and at best |
|---|--:|--:|---|---|
| Copy | 3.9, 4.3, 4.5 | 4.1 | 190 bytes of JSON at 1 Gbit/s: 1.5 | 11 min; 4 min |
| Audit | 3.1, 4.0, 4.1 | 5.9 to 6.5 | about 4 of Ed25519 on four cores: 1 | 11 min; 3 min |
| Restore, at first | 2.1, 2.1, 2.3 | 2.5 to 2.7 | 68 bytes at 1 Gbit/s: 0.55 | 6 min; 1.5 min |
| Restore, with the snapshots' states | 0.9, 1.0, 1.2 | 1.3 to 1.5 | | 3 min |

The two restores took turns, and gave the same vote. Copying needs to keep up with one entry in 500 µs, so it was left. The worst gap was the restore, because the valley is down meanwhile:
30 days took three hours. Taking the states from the snapshots halves that. Starting from the newest snapshot that two archives hold takes 0.9 s, whatever the length.

## What we got wrong

- **A restarted archive vouched across a hole.** It read only its last segment, and its scrub takes months. A second reader (a model) removed one segment from both archives and started nodes blank, and they skipped it on three samples.
  An archive now lists its segments before it vouches, and notes damage where a restart finds it. Rot that neither archive has met can still be skipped by a blank node.
- The same reader linked one archive's folder in the other's place, and emptied another, while they ran. The manifest and the key were checked only at the start. They now are at each read and each round, and the manifest at each write.
- The floor could not rise among the 32 pieces in memory. So a node that had just fetched a short log never sampled a lying archive. The test for that liar showed it.
- An approved floor waited for the next checkpoint even if the node fell behind for hours. It is now taken back at each look.
- A planted bug that counted failed samples as passed went uncaught, since the next look takes the approval back before a checkpoint comes. The bug that asks for no samples took its place.
