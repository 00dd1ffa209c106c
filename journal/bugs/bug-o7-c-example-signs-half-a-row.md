# O7. The C example signs the rest of a row after a kill

Status: fixed.

## How it showed

[The outside check](../reports/outside-check.md)'s plan `liars` gives `gauge.c` the levels 1, 2, 3 and so on through a pipe that outlives the gauge's kills. In its first run, at `65501da`, the logger wrote `1333` and a newline in one write,
and the gauge was killed at once. The next gauge signed a level of 333 mm, and it was saved. Of that run's 1,397 rows, two more never reached the log. The liars had no part in it. The second run logged seven false levels among 1,527 rows.

## The cause

The example took one byte at a time from its input, and kept the row so far in memory alone. A kill lost those bytes, and the next gauge could not tell the rest from a whole row.
A row that is whole and not yet stored was lost in the same way. `tidewatch gauge` had this as [G5](bug-g5-half-a-line.md), and now takes a row from a pipe only once it is on disk.

## The fix

The example looks at its input without taking it, and leaves half a row where it is. It takes a whole row in one step, and a terminal's one byte at a time, since that cannot be looked at.
The kernel reads straight into the mapped file `SPOOL.line`, after a note of the time and of the spool's last place. At a start, a whole row in that file is recorded unless the spool has moved on.
So a kill at any moment leaves each byte in just one of the input, that file and the spool.

Half a row in that file goes on only if it is from the same pseudo-terminal, which keeps what comes while no gauge runs. A true port drops that, so there the row is skipped up to the next newline, with a warning.
So is the first row of a port that has something to read within 500 ms of the start, as in `tidewatch gauge`.

The first fix moved only a pipe's row in one step. A terminal still had the rest of a row signed, and a socket or a file lost the row.

A file's last row needs no newline, and in `SPOOL.line` it then looked like half a row. After a kill or a full disk just before it was stored, the next start skipped it, and its own first row too.
The note now says before the read how long the text will be at the end of the input, and whether that is a file. And a file that is read from its beginning is never taken for the rest of another input's row.

## The test

The case "a kill in the middle of a row" in `crates/firmware-c/check` expected the false 333, and now expects 1333. It waited up to 30 s for the gauge to take the half row from the pipe. No gauge does that now, so it waits 1 s.
A second reader (a model) found that as strict. No outcome of the mended example depends on that wait, and the case held in twelve runs side by side on one core.

The case on a pseudo-terminal was an expected failure too. Three more have a port that is opened in mid-row, one that drops bytes after a kill, and a kill between reading a file's row and storing it. All four fail with the first fix.

"a kill before a file's last row is stored" was an expected failure, and has the same input. Without the mend it fails, and "another file after a kill" signs `2,3,5` of `1333,1,2,3,4,5`.

## Attempts to break it

The first fix was given 3,000 rows in pieces of 1 to 12 bytes, and was killed at random. With 280 kills on a pipe, and with 310 where all rows were alike, the spool held each row once, in order.

A second reader did the same with 65 to 257 kills a run, and added rows of over 2,048 bytes and rows with a zero byte. The port was the master of a pseudo-terminal, of which up to 20 bytes were dropped after half the kills. No true port was tried.

| Input | First fix | Now |
|---|---|---|
| Pipe | each row once | each row once |
| Socket | 54 rows lost | each row once |
| File | 51 rows lost | each row once |
| Pseudo-terminal | 81 false levels | each row once |
| Port | 71 false levels | none false, and 218 rows skipped or dropped in 211 kills |

With the first fix, the plan `liars` logged 1,474 of 1,495 rows. The check now accounts for each: it wants every row but those that a power cut found in the pipe or on their way to the spool.
Of 1,515 rows in a new run, 19 were in the pipe and one was on its way, and all others were logged once.

A third reader filled tmpfs and ext4 under the gauge, and gave it a page at every second start. It lost 10 and 9 rows of 300: the disk took a part of a slot, and the next start took the noted row for stored.
A slot that fails is now cut off again, and none was lost. The case "a full disk in the middle of a slot" fails without that. After each of 200 kills, `SPOOL.line` was put back to an earlier state, as by a power cut. No row was false or doubled.

A fourth reader had the disk take 0, 1, 100 or 191 bytes of a slot, or all of it and fail the sync, at the first slot and the third, three starts in a row. Each row was stored once.
But a kill just before the slot was cut off still lost the row. A start now records the noted row if the file ends within its slot, since that was never whole and so never sent. The slot's own number is closed as lost.
The note is now cleared before a row is called recorded. The case "a kill on a full disk in the middle of a slot" fails without that mend, which a fifth reader only read, and found nothing in.
With it the plan `liars` passed once, on four nodes: of 1,521 rows, 23 were in the pipe at power cuts, and 1,497 were logged.

That third reader found both changed tests as strict. The case on a pseudo-terminal has its old input, and wants the true value. The outside check's `keptOnce` still wants as many rows as were called recorded, and now excuses only one row for each power cut beyond those in the pipe.

A further reader only read the mend for a file's last row, and found nothing in it. Its former expected failure has the same input, and now wants the right answer.
Another had the example killed at each of its first reads, writes and syncs in turn, on a file whose last row has no newline, and gave the next start the same open file or another. All 88 runs, of which 70 reached their kill, stored each row once.

## What it cost

The example needs Linux's `tee`, and one more file, which it must be able to map. While half a row waits, it wakes every 20 ms. On a true port, a start takes up to 500 ms longer, and can skip one true row.
A row is synced only in the spool, so a power cut can take the one that has not yet been called recorded.

A row whose beginning was lost before it reached the gauge's pipe, or whose logger pauses for 500 ms in mid-row as the port is opened, looks like a whole one. [G5](bug-g5-half-a-line.md#what-is-left) shows that no gauge can tell.
