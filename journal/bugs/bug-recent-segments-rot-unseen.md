# Damage to a recent segment went unseen until the restore

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

One bit was flipped in a file in `recent`, where a small valley's whole log lies for weeks. The copier said "level" and the nodes said "sound". When every disk was lost, `restore propose` asked for another archive's copy, and none has a file of that name.

## The cause

The scrub knew only whole segments, since nodes drop nothing else. A copier that was started again failed on the same file.

## Options

| Option | Verdict |
|---|---|
| Only report it | The operator has nothing to put in its place |
| Write all recent entries again from the copier's memory | Our first plan. It does nothing for a copier that is started on the damage |
| Start from the last sound segment, and cover the rest | Beside nodes with another or a shorter log, that removes sound segments which may be the only copies |
| **Fetch that one segment's entries from the nodes, and replace it** | Chosen. One way serves both cases, and nothing is removed |

## The fix

`archive/src/mend.rs`. In each round the copier reads one recent segment, in turn, so a full valley's are all read within 11 minutes. One that is damaged, unreadable or missing is written anew. If that fails, the copier is stuck, and the nodes say so.

## What it costs

About 280 kB are read every 10 s. A bucket must allow a damaged object to be overwritten.
Damage that comes while no copier runs, or after the nodes are gone, cannot be mended. The restore then needs another archive.

## Test

`copiers::a_recent_segment_that_rots_or_vanishes_is_written_anew` failed on the old program.
