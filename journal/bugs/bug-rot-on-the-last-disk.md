# One rotten byte on the last disk left nothing to restore

**Found by** an independent test of the store, on real nodes.

## How it showed

A node's log of 10,000 readings had rot at nine tenths. `archive copy --from-node` said that the log was "being repaired", and left an empty archive.

## The cause

A copier stores a segment once it has read all that it was asked for, and tries again after an error. That suits running nodes, of which another can answer. A stopped node fails at the same place for ever, so up to 262,143 sound entries before the rot were never stored.

## Options

| Option | Verdict |
|---|---|
| Every copier stores what it has read when a read fails | Running nodes that fail a read seldom give the proof for a store either |
| Read the whole log first, to find where it is sound | It doubles the time of every such copy, while the valley is down |
| Go on behind the rot | An archive is a prefix of the log, and the sensors' states depend on every entry |
| **After a failure, copy up to the piece that the store has found damaged** | Chosen |

## The fix, and its cost

The command stores all before the damaged piece of 512 entries, and then fails with both counts, so that no script takes the archive for whole. Another node's disk can take the same archive past the rot, and the first can then go on.
A copy that ends early now rests on the closing of its own epoch, as one from running nodes does. A sound disk costs nothing more.

## Test

`last_disks::all_before_a_last_disks_rot_is_copied_and_another_disk_bridges_it` failed on the old program.

An independent test then found that rot in the closing's own piece still left nothing, since the proof to that closing needs the piece. A later seal now takes its place, which `rot_beside_the_closing_of_an_epoch_spares_what_comes_before_it_too` shows.
