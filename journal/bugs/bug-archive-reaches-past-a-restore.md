# An archive that reached past a restore could not be opened

**Found by** following up an independent test of the archives. That had shown that a restore made its own archives "damaged", because their seals were from later rounds.
[That much had been mended](../reports/ten-jobs.md), and its two scripts now pass. The rest of the kind had not.

## How it showed

Of three archives, two reached further than the one that the valley was restored from. Afterwards `audit` failed both, and no command could open them, though nearly all that they held was of the restored log.
Under a retention, such an archive has one of the only two copies of old history. The archive that was used is hit too if it ends with a whole segment in the middle of a round, since the restore goes back to the last mark.

## The cause

Every reader begins with the archive's last segment, and took one from past the closing for damage. A whole segment is never replaced, so the new log had no place either.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to replace the archive, as the guide did | It leaves one copy for days, and none if the archive that was used is the one that is hit |
| Have `restore` cut the archives back | It may not reach them all, and does nothing for those that were hit before |
| Give the new log's segments other names | Nothing is ever removed. But every reader must then work out names from the roster, and the format changes |
| **Read such an archive as if it ended at the restore, and let its copier move the rest aside** | Chosen |

## The fix

`archive/src/lost.rs`. The restored part of a segment is proved by the closing itself: with the order and its mark, it must lead to the closing's root.
A copier first writes that part as a recent segment, and then moves the lost segments to `lost/`. It does the same while it runs, if it learns of the restore from the nodes.

A change in the archive that differs from the roster's counts as lost only if the roster's is a later restore from no further on. Without the date, an operator with a stale roster could have had the true log moved aside.
Any other difference is a fork, which every reader now reports and not only `audit`. A copier that still has a lost change in its roster stops, where it would have written that change into the archive.

## What it costs

One more small read to open an archive. A bucket that forbids removals serves all that was restored, but cannot go on past a lost whole segment.
Segments that were sealed by nodes which only a lost change had added still count as damaged, since no roster has their keys.

## Test

`restores::archives_that_reach_past_a_restore_keep_all_that_was_restored_and_go_on` failed on the old program.
