# Following a file lost or doubled rows in nine ways

Found by an independent test that began from bug reports about other programs that follow files. Most ended with exit code 0 and no word.

| What the logger did | What the gauge did | Why |
|---|---|---|
| Turned a link to the next month's folder | Stayed in the old one | It resolved the folder once |
| Mounted a linked folder after the gauge's start | Logged the whole file again | The input's name depended on whether it could be resolved |
| Took its file's room in advance | Logged nothing more | The cursor went past zeros that nothing followed |
| Rotated after its clock was set back | Logged `1 3`, or `1 2 1 3` | Times alone said which files were done |
| Had the new header written before it let go of the old file | Lost the rows in between | One byte in the new file ended the old |
| Used LoggerNet's `.backup` names | Skipped a file | It did not know them |
| Filled a value into the middle of a table | Missed it | It compared only the first and last 1,024 bytes |
| Replaced its file on an NFS server | Waited for ever | It kept the dead descriptor |
| Replaced its file by a longer copy, and kept a backup | Doubled every row | A copy counted only if the old file had no name left |

## The cause

A descriptor, a resolved path, an inode and a time each stood for "the input" somewhere, and a running gauge and a starting one decided by different code.

## The fix

One rule: **the input is its path as it was given, and the place in it is the bytes that were read.** Whichever file begins with those bytes goes on from there. Then come the rotated files that the gauge is not done with, and then whatever the path leads to.
A running gauge that has any doubt finds its place by the code that a start uses.

- The files that it is done with are stored, as a trail beside the cursor. Names put the others in order where they can, and times where they cannot.
- A file is left only once a later one has a row. Rows that it gains even after that are read too, under its own header.
- Zeros are passed only once other bytes have followed them for a second.
- All that was read is hashed again when the file changes without growing, and at 100 kB/s while it grows.
- Equal rows without times make bytes worthless as evidence. If such rain may have been written anew, or a file may or may not be next, the gauge says so and signs a gap.

## What was weighed

Names alone, with nothing stored, cannot tell logrotate's `.2` from that of a logger which counts upwards. Inodes alone fail on FAT and in a copied folder.
Bytes alone take a dry day's file for yesterday's. So the trail knows a file by its inode or its time, together with its ends, and by its bytes alone only if no inode in the folder is as it was.
The trail is not in the cursor, since a year of daily files would then be written with each reading.

## What the model found

`source/tests/logger.rs` is a seeded logger that rotates in four namings, by renaming or copying, turns links, takes room, leaves holes, replaces its file and sets its clock back.
Between any two of its system calls the gauge may take steps, or be killed with only some deliveries stored. It wants every row once, in order, with no gap. The old code failed 376 seeds of 400.

The first form of the fix failed 273, mostly by needless gaps. These were its real faults:

- A file that was replaced by a copy and then rotated, while no gauge ran, was read twice. A copy is now sought among the rotated files too.
- The rotated files of a folder that the link had passed through were skipped in silence.
- A cursor that has read only a header is held by every file. There the earliest unknown file is taken, even if the very inode is found.
- A later file with only a header looked like a backup and was marked as done, so its rows came out of turn.

It then passed 6,000 seeds. CI runs 400. The model leaves out three cases that give a gap: a file of fewer than two different rows that is replaced, one that is replaced before any row of it was read,
and counts that run upwards when the clock goes back between two files.

## What the model missed

It has no real time. A real gauge beside a fast logger then showed a fault of the fix itself: the second that a shortened file gets to come back was not begun afresh for the next rewrite, so a file that was written anew in place was doubled.
`each_rewrite_of_a_file_gets_its_own_time_to_put_the_rows_back` failed until that was mended.

Once in about 60 such runs, three rows were lost in silence among rotations by copying. That run left no trace, so its cause is inferred: if the file was emptied in the middle of a look, its copy stopped looking like a backup, and was marked as done.
`a_copy_is_not_taken_for_done_if_the_file_is_emptied_in_the_middle_of_a_survey` shows that race. Since there may be others, no rotated file with rows is now marked as done unread without a notice and a gap, but at a first start.
So an old file that is unpacked under a rotated name costs a needless gap.

An independent test of the fix found two more faults that it had brought in. Rows that a backup under a rotated name gained were read as late rows, and doubled: now only a file that was followed has late rows.
And steady rows behind a file that was moved to another folder were taken for a longer copy: now they are new if the old file has any name left but one with `~`, or was gone before the new one was made.
So a file of steady rows without times that is replaced while a snapshot links to it is doubled, as it was before. The two tests for these were written with their fixes, and were not run without them.

A file of which no row was read, and which was rotated by copying and then by renaming, lost the copy's rows behind a gap. The fast logger and `audit/edges/follows.py` both showed it, since they mix the two ways and the model does not.
An unknown file from between the place and the renamed one now comes first.

## What it costs

A followed file is read again at up to 100 kB/s while it grows. A rotation takes one more commit. A file of equal tips without times gets a gap each time that a download replaces it.

## What is left

A file without times whose logged rows are edited while no gauge runs, or within 1,024 bytes of either end, counts as a new file. The gauge says that it reads it from its beginning.

## Tests

The model, and `source/tests/following.rs`. All failed before, but for the one on other spellings of a path, which guards what resolving the path used to give.
`a_followed_file_whose_descriptor_goes_stale_is_opened_again` has a real gauge.
