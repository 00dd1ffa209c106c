# Rows without times were logged again after an edit, or a download that was slow or broke off

The edit was a known issue. An independent test of the gauges found the downloads: `curl > weir.csv` took 3 s to its first byte.

**The cause.** A cursor had one hash of all that was read, so any other file was a new one. A short file had a second to come back.

**The fix.** For rows without times, a cursor also keeps the file's first 256 bytes, and a digest of its last 256.

- A short file that begins as the old one did is waited for, until it may have a new row: it has grown after a pause, past the bytes that can be compared.
- In an edited file the gauge goes on behind the last bytes, wherever they now are, or else behind as many lines if the beginning is the same. It says so, and signs a gap for rain.

Each needs rows that differ enough not to come again by chance, since one dry day's file is like the next.

**What was weighed.** To wait until a short file has its old length would hide a flood for days, if a power cut had only shortened it. To keep all that was read would take a second copy of the file.

**What it costs.** About 270 bytes of the spool's head. An edited file is read twice more. If the last rows are deleted and new ones added, as many of those are lost behind the gap.

**What is left.** An edit in a file of a few rows, or of nearly equal ones, looks like a new file. A download that stalls in its middle for over a second, and then goes on slowly, looks like a logger that goes on in a shortened file.

**Tests.** `a_download_that_is_slow_to_begin_or_breaks_off_doubles_no_row` and `an_edit_anywhere_among_rows_without_times_doubles_none` failed before.

**A fault of the fix.** An independent test wrote `0.2 0.4` over `0.2 0.4 0.2`, and then another file. The two rows were waited in, and lost with no gap.
The wait now needs three changes of value, and rows that go unread after it leave a gap. `a_short_file_that_begins_like_the_last_is_stored_or_leaves_a_gap` failed before.
