# An old row without a time passed for the present level

It was a documented limit. An independent review of the known bugs named the harm: a gauge that starts beside a dead logger signs that logger's last low level as new, and a gate says `clear`.

**The cause.** A row without a time was dated when it was read.

**The fix.** A follower that has not been at its file's end for 10 s, as at a start, gives such rows the time of the file's last change, if that is over 2 s ago. No row can be newer than that.
It takes the later of the file's two times, since a download may carry over a logger's wrong clock.

**What was weighed.** To date the rows at the gauge's last stop would make a flood that is still rising look old. A gap behind them would put every restart in doubt.

**What it costs.** If a file server's clock is behind, rows that waited are dated too early by as much. A plain `--file` is dated as before, since whoever gives it says that it is current.

**What is left.** Pipes, brokers and rotated files [were mended later](bug-rows-that-waited-unwatched.md).

**Test.** `a_row_without_a_time_that_has_waited_in_a_file_is_no_newer_than_that_file`, which failed before.
