# Rain between two files, or in a download that runs backwards, was lost with no gap

An independent test of the gauges found three ways.

| What happened | Why there was no gap |
|---|---|
| Some downloads of a logger's newest rows were missed | A running gauge trusted that it had seen every file |
| The gauge was paused while a file came, and was rotated and compressed | Only a start asked how long it had been away. A descriptor still led to the old file |
| A `NAN` stood between a new row and a repeat, newest first | A loss that a repeat follows counted as an old one |

**The fix.** Both ways from one file to the next now ask the same question. Rows may lie between them if the gauge has not kept watch, or if the last file began with a repeat and the next does not.
A loss straight after the newest rain is new if the repeat behind it is older than the loss.

**What was weighed.** A gap at every download without an overlap would keep a logger in doubt for ever that hands over only its new rows.

**What it costs.** Downloads that overlap only now and then get needless gaps.

**What is left.** Missed downloads give no gap if they never overlapped, or have their newest row first. Nor does a file that is empty at a stop, and is filled, copied to another folder and emptied before the start: it is just like one that was left alone.

**Tests.** `a_download_that_is_the_first_not_to_overlap_…`, `a_file_that_came_and_went_…` and `a_loss_in_downloads_that_have_their_newest_row_first_…`. All failed before.
