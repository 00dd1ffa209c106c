# A file of equal tips got a gap at each rotation or download, and dated tips were doubled

Two independent tests of [the fix for followed files](bug-following-loses-and-doubles-rows.md) found these, which that fix had brought in.

| What the logger did | What the gauge did | Why |
|---|---|---|
| Renamed a file of one tip, and began the next | Signed a gap | It took the very file that it had read for a backup of the new one |
| Replaced its file by a longer copy | Signed a gap | Any new inode gave cause for doubt |
| Put the old file aside before a download, under `keep_repeats` | Logged 12 tips as 30 | Rows with different times counted as equal |
| Removed the old file first, or had a snapshot link to it | Doubled the tips in silence | That counted as a rotation |

## The cause

Three places each asked by their own signs whether equal rows are the old ones, and one of them could only say yes or no.

## The fix

One rule in `follow/kin.rs`, with three answers. A longer file is *the same* if it was renamed over the old one, or has rows that are older than itself. It is *new* if the old one was kept under a name, or was gone before a file of equal length was made.
If both or neither hold, the gauge passes over the rows and signs a gap. Rows with times of their own are never equal.

We tried to fold the wait for a rewrite and the doubt about a copy into that rule too. They stay apart: the first is about a file that is short of the place, and the second about a third file.

## What it costs

A logger that hands over only its new, equal tips by renaming a file over the old one loses some in silence, when the new file is the longer. That is a download, to the last bit. It had a gap before, at the price of one at every true download.
A download that keeps no times, and comes while no gauge runs, still gives a gap.

## Tests

`source/tests/bucket.rs` is a seeded logger of equal tips. It wants each once with no gap after a rename, a move or a download, and never a wrong count without a gap. It and the cases in `source/tests/replacing.rs` failed before.
The earlier mend for a file that comes back between two looks now has its test, in `follow/moves.rs`.
