# A file's last value was signed though it had lost whole digits

It was a known issue, left by [an earlier fix](bug-cut-row-behind-a-zero.md). A download broke off after the `1` of `12.4`, behind a row of `3`, and 1 mm was signed.

**The cause.** A last row with no newline counted as whole if it ended like the row before it. But nothing in a whole number shows where it ends.

**The fix.** Such a row is set aside if it ends in a whole number that would be signed. The message names the newline. To learn whether the last digit is part of a value, the gauge changes it and decodes the row again, so a time or an ignored cell at the end costs nothing.
A value with decimals must have as many as any row before it. That replaces the special case for zeros, and outlasts a restart.

| Option, reasoned about | Against it |
|---|---|
| Set aside every last row that has no newline | Many programs save files so, and the last row is the newest level |
| Allow as many digits as all earlier rows had | `1` behind `3` has those |

**What it costs.** A whole file that ends in a whole number and no newline now has that row set aside, with exit code 1 and a gap for rain. So it is for a last `0`, which may have been `0.2`.

**What is left.** `12.4` of `12.45` is signed if no earlier row had two decimals. It is wrong by less than its last digit, and a whole file that ends in `12.4` has the same bytes.

**Tests.** `a_last_row_without_a_newline_is_set_aside_if_its_last_value_may_have_lost_whole_digits` failed before. `a_regular_files_last_line_needs_no_newline` had the very bytes of the bug, so it now has decimals, and wants the message for its old input.
