# A missed download left no gap under `--file` or on standard input

An independent test of the gauges gave overlapping downloads of dated rain, and left one out. 12 mm were missing with no gap, though the guide promises one.

**The cause.** [That rule](bug-rain-between-files-left-no-gap.md) was only in the follower of files, and only in its memory.

**The fix.** The spool remembers whether the last input that brought new rain began with old rain. If it did, and the next begins with new rain, a gap goes before that. It is in the spool because a pipe has no name, and each download may have a new one. We removed the follower's own rule, which a restart wipes. A further test showed that only that one sees an overlap without repeated rain, so a followed file has both.

**What was weighed.** To judge by the rows' period would guess, and tips have none. An input that only repeats shows no habit, so a file that is given twice costs nothing.

**What it costs.** One needless gap when downloads stop overlapping but miss nothing. Downloads with their newest row first are still not judged.

**Tests.** `a_missed_download_leaves_a_gap_in_a_plain_file_and_in_a_pipe` and `a_missed_download_leaves_a_gap_in_a_followed_file_just_after_a_restart` failed before.
