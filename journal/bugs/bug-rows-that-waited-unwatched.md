# An old row passed for a new one if it had waited in a pipe, at a broker or in a rotated file

The pipe was a known issue, and [had been argued to be past mending](bug-g18-bad-sector.md). An independent test of [the fix for files](bug-waiting-rows-dated-late.md) found the rotation. The search for the same mistake found the rest.

## How it showed

A logger writes a low level without a time, and drowns. The gauge comes to the row later and dates it then, so a gate says `clear`. That happened:

- in a pipe, a socket or a broker's queue, while no gauge ran;
- in any of those while the gauge was paused, or its machine slept;
- in a file that was then renamed, copied and emptied, or only given new permissions;
- to rows that a rotated file had gained after the gauge left it.

## The cause

The gauge asked when a row was written, which nothing records. For files it took the inode's time of change, which a rename sets.

## The fix

The gauge does know when it last saw the input hold nothing. It stores that time with the input's place, and looks at a silent input every 5 s. What is there after a lapse gets the earliest time at which the newest row can have come.
A file's or a named pipe's last write narrows that, and so does an ordinary pipe's making. A rotated file that is younger than the followed one is a copy, whose time says nothing.

An early date is safe for a level. It is not for rain, which would leave its windows too soon. So such rain has a gap behind it, if the next row comes over a minute after its date.

MQTT does not mark the end of a queue. A broker with a queue keeps its window full, so the gauge follows acknowledgements with a ping, and the queue has ended once fewer messages are outstanding than before.

| Option, reasoned about | Against it |
|---|---|
| Keep the late date, and sign a gap behind the rows | Every restart with a waiting level would put its rules in doubt, and the row is `clear` until the gap is logged |
| Set such rows aside | It loses a flood that is rising |
| End a queue only when nothing is outstanding | A steady stream on a long link would be dated early for ever |
| Store the time of each look | It wears flash while nothing happens |

## What it costs

After a kill, the last look that the spool knows of is its last row. So a row that comes during the restart can be dated one period early. A row can still be dated 2 s late at a start, and 10 s late in a pause.
An idle gauge on a pipe or port wakes every 5 s, and a stop takes one more commit. The spool's format is now 3. At the first start on an earlier spool, a socket's or a broker's rows are dated as before.

## Tests

Four tests in `cli/gauge_dates.rs` failed before. `rain_that_may_have_fallen_long_after_its_date_has_a_gap_behind_it` covers the gap.
The expected failure for the pipe let its row wait for 10 ms. Its successor waits for 2.2 s, since `echo 1 | tidewatch gauge` should not be dated before the command was given, as the pipe's coarse time would have it.

The first form compared a file's time with the date that it had just given, so a backlog of over 4 KiB counted as of unknown time, and its rain got a needless gap. `all_reads_of_rows_that_have_waited_in_a_file_have_a_sure_time` failed then.

## Attempts to break it

An independent test found three faults. Each has a test in `cli/gauge_dates.rs` that failed before.

- The cost after a kill was worse than we had judged. Rain that came in an instant restart was dated before 80 s of silence, which gave a false alert in one case and hid one in another.
  The last look is now also kept as the time of an empty file in `/dev/shm`, which wears nothing. So only a power cut still has that cost.
- All rows of one read had one date, and the rules take rain of one date for copies or corrections. Each row of rain now gets its own millisecond, up to 30 s ahead.
- A writer that waits for a named pipe to be opened writes its old row just after that. So the pipe's time is not believed in the first 2 s.

It also showed what is left: any later line in a file, even a comment, moves the date of the rows that wait before it. To date those at the last look instead would make every row of a file that is read once an hour look an hour old. That [was mended later](bug-rows-dated-by-a-later-line.md).

A further test showed that the mend for a waiting writer dated every row at its pipe's making, if that is read to its end and so keeps no watch. It is undone there, and holds only for `--follow`.

CI once saw a row dated after its file. By the code, the step to the first row and the rounding between two clocks could add 3 ms, so a file's time is now taken as that much earlier.
