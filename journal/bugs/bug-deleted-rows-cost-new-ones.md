# Deleted last rows cost as many new ones

An independent test of [the fix for edits](bug-edits-and-broken-downloads-double-rows.md) found it, which that fix had brought in. It deleted a followed file's last row, and the logger then added two. Only the second was logged, behind a gap.

**The cause.** The short file was taken for a download that had broken off. Once it was long enough again, the gauge went on behind as many lines as it had read, and so threw away what it had seen meanwhile.

**The fix.** A running gauge has the last kilobyte that it read. If the file rests within that, behind a whole line, and then grows by other lines than the old ones, the gauge goes on at the first of those, behind the same gap.

Our first form went on from any length at which the file had rested, also after a restart. A further test stalled a download that had a footer, and 50 of its 60 rows were doubled. Without the old bytes, that looks just like a deletion.

**What was weighed.** To go on as soon as a short file grows would double the rest of any download that stalls twice. To keep more than a kilobyte would cost each of 1,000 gauges its memory for a rare case.

**What is left.** A row that is deleted and replaced between two looks is an edit to the last byte. So, to the gauge, are a deletion of over a kilobyte and one around a restart. The gauge passes over as many lines, says so, and signs a gap for rain.

**Tests.** `last_rows_that_are_seen_to_be_deleted_cost_no_new_ones` failed before, and `a_download_with_a_footer_that_stalls_behind_a_whole_line_doubles_no_row` with the first form. `a_row_that_takes_the_place_of_a_deleted_last_one_unseen_leaves_a_gap` has what is left.
