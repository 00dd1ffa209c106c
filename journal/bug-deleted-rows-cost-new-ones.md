# Deleted last rows cost as many new ones

An independent test of [the fix for edits](bug-edits-and-broken-downloads-double-rows.md) found it, which that fix had brought in. It deleted a followed file's last row, and the logger then added two. Only the second was logged, behind a gap.

**The cause.** The short file was taken for a download that had broken off. Once it was long enough again, the gauge went on behind as many lines as it had read, and so threw away what it had seen meanwhile.

**The fix.** The cursor keeps the least length at which the short file has rested behind a whole line. If the old last rows do not come back, the gauge goes on from there, behind the same gap.
It stops waiting as soon as the file differs from the last kilobyte that it had read.

**What was weighed.** To go on as soon as a short file grows would double the rest of any download that stalls twice. To keep more than a kilobyte would cost each of 1,000 gauges its memory for a rare case.

**What it costs.** If more than a kilobyte is deleted, new rows wait until the file is within that of its old length, and after a restart until it has that length. They are then dated early, and none is lost.

**What is left.** A row that is deleted and replaced between two looks is an edit to the last byte. The gauge passes over it, says so, and signs a gap for rain.

**Tests.** `last_rows_that_are_seen_to_be_deleted_cost_no_new_ones` failed before. `a_row_that_takes_the_place_of_a_deleted_last_one_unseen_leaves_a_gap` has what is left.
