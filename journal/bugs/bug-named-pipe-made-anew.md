# A followed named pipe that was made anew was never read

Found by an independent test of the gauges.

**How it showed.** A logger restarted with `rm rows; mkfifo rows`, and hung in `open`. The gauge ran on and said nothing.

**The cause.** The gauge opened the pipe once, as a writer too so that it would never end, and did not look at the path again.

**The fix.** [The input is the path](bug-following-loses-and-doubles-rows.md), for a pipe as for a file. An idle gauge looks at it four times a second, and opens any new pipe there.
It keeps up to three earlier ones open, and reads the oldest first. Closing the old one at once was the simpler choice, and would have broken a writer that still had it.
If the path comes to hold something else, as after `rm rows; echo 1 > rows`, the gauge fails and says so. Its next start follows the file.

**What it costs.** Four `stat` calls a second for each named pipe.

**Test.** `a_followed_named_pipe_that_is_made_anew_is_read_after_the_old_one`, which got no row of the new pipe before the fix.
