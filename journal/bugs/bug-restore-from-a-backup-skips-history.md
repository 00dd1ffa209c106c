# A restore from a backup skipped history that no listed archive held

**Found by** an independent test of the operator's tools.

## How it showed

Both listed archives were lost with the disks, and the valley was restored from a copy made with `--once`. Old receipts got 503, new archives were stuck at 0, and the fourth node could not join. Nothing said that the backup was now the only copy.

## The cause

`restore node` left out all that the retention lets nodes drop. That assumed that the archive which it read would go on to serve it.

## The fix

It does so only if the key that vouches for the archive is in the roster. From any other it copies the whole log, and says how to put that archive in a lost one's place instead. Whenever it skips, it says which archive must be kept.
Always to copy the whole log would make a restore from one archive impossible where that no longer fits a node's disk. The cost is that a restore from a backup takes as long as its whole history does.

## Test

`drops::a_restore_skips_nothing_on_a_backups_word_and_voids_nothing_that_its_second_archive_has` failed on the old program.
