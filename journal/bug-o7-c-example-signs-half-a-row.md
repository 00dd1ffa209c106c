# O7. The C example signs the rest of a row after a kill

Status: partly fixed.

## How it showed

[The outside check](outside-check.md)'s plan `liars` gives `gauge.c` the levels 1, 2, 3 and so on through a pipe that outlives the gauge's kills. In its first run, at `65501da`, the logger wrote `1333` and a newline in one write,
and the gauge was killed at once. The next gauge signed a level of 333 mm, and it was saved. Of that run's 1,397 rows, two more never reached the log. The liars had no part in it. The second run logged seven false levels among 1,527 rows.

## The cause

The example took one byte at a time from its input, and kept the row so far in memory alone. A kill lost those bytes, and the next gauge could not tell the rest from a whole row.
A row that is whole and not yet stored was lost in the same way. `tidewatch gauge` had this as [G5](bug-g5-half-a-line.md), and now takes a row from a pipe only once it is on disk.

## The fix

The example looks at its input without taking it, and leaves half a row where it is. It takes a whole row in one step. From a pipe, the kernel moves the row into the file `SPOOL.line`,
after a note of the time and of the spool's last place. At a start, a row in that file is recorded unless the spool has moved on. So a kill at any moment leaves each row in just one of the pipe, that file and the spool.

## The test

The case "a kill in the middle of a row" in `crates/firmware-c/check` expected the false 333, and now expects 1333. It waited up to 30 s for the gauge to take the half row from the pipe. No gauge does that now, so it waits 1 s.

## Attempts to break it

The example was given 3,000 rows in pieces of 1 to 12 bytes, and was killed at random. With 280 kills on a pipe, and with 310 where all rows were alike, the spool held each row once, in order.
With 323 kills on a socket it lacked 10 rows, and with 60 on a file one. None was false or doubled.

## What it cost

The example needs Linux's `tee` and `splice`, and one more file. While half a row waits, it wakes every 20 ms.

## What is left

A serial port cannot be looked at, so it is still read a byte at a time, and a kill in mid-row has the rest signed. The last case of `crates/firmware-c/check` shows that, and goes red once it is gone.
Only a pipe's row is moved in one step, so on other inputs a kill can lose one row. The end of a line of over 2,048 bytes can be signed after a kill too.
