# Rows that a restore had lost stayed lost, if their numbers were used again or their spool was old

The first was a known issue. An independent test of [the fix for restores](bug-rows-that-a-restore-lost.md) found the second: the rows were in neither the log nor `skipped`, with exit code 0.

**The causes.** The gauge compared only last numbers, so one `submit` after the restore hid the loss of one row. And an earlier release had not noted which number each row got.

**The fix.** The roster says when the valley was last restored. When that changes, the gauge hands in its last earlier reading again. If something else has that number, it finds the first such by bisection, logs those rows under new numbers, and signs a gap.

For an old spool, it looks for the log's last reading among its rows. If that is as many rows back as it is numbers, the later rows had their numbers one by one, and are handed in again. Otherwise it says that rows may be lost, and exits with 1.

**What was weighed.** To read the entries back would need a token on a private log. To guess an old spool's numbers unchecked could sign two readings for one.

**What it costs.** After a restore, each gauge asks one question and hands in one old reading, or about 20 if it has lost some. The rows that get new numbers come after later ones.

**Tests.** The former expected failure, and `lost_rows_are_each_logged_once_whether_some_or_all_of_their_numbers_were_used_after_the_restore`, failed before. `spool/tests/restores.rs` has the old spool.

**What is left.** An independent test joined the two: an old spool, all of whose lost numbers were used again. That gauge has no reading to ask for, and sees a log that is long enough.
