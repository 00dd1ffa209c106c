# O11. A gauge logs a whole file twice, after a torn bookmark or a `chmod`

Status: fixed.

## How it showed

`spools.py` cuts the power of gauges that read files. At `ad12451`, one gauge of 300 logged all 29 rows of its file twice (seed 33, with `GAUGES=200`).
Two cases were then shown by hand, on a file of 100 rows of rain with their own times. Each left 200 readings in the spool.

1. The gauge was killed at the sync of its file `input`. That kept its new first 512 bytes and its old rest, as a power cut may leave it.
2. The gauge was killed, and the unchanged file of rows was given a `chmod`. A new hard link did the same.

## The cause

The bookmark is longer than a sector, and is written in place. A torn one is taken for none, and the file for a new input. That the random case was a torn bookmark is inferred, and not traced.
In the second case the file's version holds its time of change, which `chmod` sets. The same bytes in another version are taken for a file that was written anew.

## The fix

Before each read of a file is noted in `input`, the same note is synced to `input-copy`. So one of the two is whole, and the read that the copy calls pending is known by its marks. For other inputs the copy [keeps the header](bug-o13-lost-bookmark-signs-a-wrong-value.md).
A start syncs both files first, and then writes one only while the other is sound and synced.
A file with the same bytes and the same time of its last write is now the same file, whatever its time of change.

## The test

`a_power_cut_that_tears_the_bookmark_does_not_have_a_file_logged_again` fails if the copy is not read. `a_file_that_is_given_a_new_link_is_not_logged_again` shows the second case. Both cases by hand now leave 100 readings.

## Attempts to break it

`spools.py` passed with seed 33 and 200 gauges, and with seeds 5 to 7 and 150 each. With an earlier version for the first start, seed 5 still doubled 1 file of 100 after `ad12451`, and 8 after `65501da`.

A second reader (a model) traced those, by noting both files after each cut. Most were the earlier version's own doing. Its bookmark was blank, torn or gone before the new gauge first started, or it had saved the whole file and removed its bookmark before it was killed.
With its spool synced and those last cases left out, 3 files of 300 were still doubled, and that was a hole in the fix. A start wrote `input` in place before there was a copy, and then wrote the copy while `input` was not synced, so one cut could tear the only bookmark, or both.
That is mended, and `a_power_cut_at_a_start_does_not_have_a_file_logged_again` logged its file twice before. The same 300 then doubled none, and nor did 150 with the new gauge alone. Nobody else has attacked that mend.

## What it cost

The spool has one more file, and each read of a file syncs that and the folder. A start on a file or a port takes up to eight more syncs.
