# In an upgraded valley, an empty node could not rejoin once history was dropped

**Found by** an independent test of the operator's tools, on a valley that began under 0.1.0.

## How it showed

A node lost its disk, and said "Catching up: 0 of 5008" beside three healthy peers and two sound archives. It would have stayed so until the next whole segment, which takes weeks in a small valley.

## The cause

Nodes dropped up to the archives' last whole segment, though that ended before the log's first mark. No mark proves such a snapshot, so the empty node refused it, and its peers no longer had index 0.

## Options

| Option | Verdict |
|---|---|
| Take a snapshot with no mark if enough archives agree | Two lying archives could then give a voter false last numbers |
| Fetch dropped pieces from the archives into the log | It would be a second way of catching up, for a case that passes |
| **Drop nothing until the archives share a snapshot that has a mark** | Chosen |

## What it costs, and what is left

An upgraded valley keeps its old history for up to one more segment. Where an earlier release has dropped it already, an empty node [works the snapshot out](bug-no-snapshot-has-a-mark.md).

## Test

`drops::nothing_is_dropped_until_an_empty_node_would_find_a_snapshot_with_a_mark` failed on the old program.
