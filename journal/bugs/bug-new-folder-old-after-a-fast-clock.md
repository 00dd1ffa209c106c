# After a start with a fast clock, a new folder counted as old

**Found by** an independent test of [the stamps](bug-old-folders-fork-the-log.md), which had caused it. A node ran with its clock a day ahead. A folder that `init` or `restore` then made had a lost journal at its first start. After a restore that can stop a whole valley.

## The cause

A shell cannot see the witness in the service's cache. So a new folder outranked that witness only by the clock.

## The fix

A command that finds no stamp draws a new lineage. At that folder's first start, a witness is passed over if it is of another lineage and is dated in the future, while the folder is not.
If the node has ever run on this folder or a copy of it, the witness has its lineage, and counts as before.

| Weighed | Why not |
|---|---|
| Count starts, with no clock | A folder that was started and set aside could outrank the one that voted later |
| Pass over any witness of another lineage | A folder from an earlier `init` that was never used would pass for ever |
| Have the command read the packaged unit's cache | It helps no other unit |

## The test

`a_new_folder_is_sound_after_a_start_with_a_fast_clock` was the expected failure, and passed unchanged. It now makes its folder with `restore`, since one from `init` [must count as lost](bug-second-log-on-one-roster.md) if its node has voted.

## What is left

If the first start comes only after the true time has passed the witness's, the folder still counts as old. The same files would be left by a node that voted on another folder after this one was made, so that is the safe reading.
The price of the fix is that very history, if the node's clock was ahead meanwhile and the unused folder is put in before the witness's date.
