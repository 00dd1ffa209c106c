# A whole file was lost in silence if its rotated name had no known form

An independent test of the gauges rotated twice while the gauge was stopped, to names such as `w.11.csv`. The middle file was not read, and nothing said so.

**The cause.** The gauge found its old file by its inode, and then went on to the followed one as if it knew that none lay between.

**The fix.** The old file's new name shows how its logger names the others. If a file has that name but for its digits, and was written between the two, the gauge names it and signs a gap.

**What was weighed.** To read that file would risk signing another logger's rows, since `w.11.csv` may be a neighbour's. A gap after every such rotation would follow each nightly stop.

**What it costs.** One more list of the folder at such a rotation.

**Test.** `a_file_that_was_rotated_unseen_to_a_name_of_no_known_form_leaves_a_gap`, which failed before.
