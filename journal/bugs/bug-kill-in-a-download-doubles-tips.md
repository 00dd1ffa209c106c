# Under `keep_repeats`, a kill in one download had the next one's tips doubled

It was a known issue, left by [the fix for downloads](bug-fixed-ends-hide-new-rows.md). 620 tips were stored as 1,090.

**The cause.** A new file was held against the rows that had been read of the last one. After a kill within that, those were only a part of what was stored.

**The fix.** The rows that were still awaited count too. The cursor had them already, and the new file must still have them all, so it costs nothing.

**What is left.** A part of a download that has its newest row first is also a whole one of only the last hours. To wait for its rest would hide a flood from such a logger, so it is logged whole. And a kill among over 4 KiB of new rows in that order leaves a hole in what is stored, which a count and a sum cannot describe.

**Test.** `tips_that_all_count_are_stored_once_though_the_next_download_comes_after_a_kill_in_the_last` failed before. No kill of a real gauge was timed so.
