# Equal tips of a bucket were logged as one, in silence

It was a documented limit. An independent review of the known bugs showed it on a real gauge.

**How it showed.** Five rows of 0.2 mm with one time, in one file, gave one reading, no gap and exit code 0.

**The cause.** A dated value is logged once however often it comes, so that downloads may overlap.

**What was weighed.** The review proposed to log equal rows of one pass as often as they occur. But downloads that are appended to one file, each beginning with the last one's final row, give just those bytes.
Their rain would be doubled, against the promise that a dated value is logged once. So the two cannot be told apart, and the safe reading is a gap.
A gap for every such row would put those honest files in doubt at each download, so the gauge looks at the amounts: a bucket's tips are all the same, and sums over intervals are not.

**The fix.** A row whose time and rain equal those of the row before it in the same input is set aside, with a gap and the advice to declare `keep_repeats`. That holds unless the rain is zero, or the input has had different amounts among its last 16.
What this needs is in the cursor, now of version 2, so a restart between two tips changes nothing. A broker's messages are left out, since a publisher repeats a dated message whenever its acknowledgement is lost.

**What it costs.** A doubled row among equal amounts of rain gives a needless gap and exit code 1.

**Test.** `equal_tips_of_one_time_leave_a_gap_and_rows_that_overlap_leave_none`, which had no gap before.
