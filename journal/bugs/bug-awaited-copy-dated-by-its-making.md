# Old rows in an awaited copy were dated by its making

An independent test of the gates found it. [The fix for fresh rows](bug-fresh-row-dated-early.md) had brought it in.

**How it showed.** A followed file was absent at the gauge's start, and came back by `cp -p` and a rename. Levels without times that were 46 s old got the copy's time, and the gate said `clear`.

**The cause.** The gauge took the making of an awaited file as the earliest date of its rows, even if its last write was earlier.

**The fix.** The making counts only if the last write is not before it. Otherwise the rows are dated as before that fix.

**What was weighed.** The earlier of the two times would still date all rows but the last too late.

**What it costs.** Such rows may be dated early, by an earlier gauge's last look.

**What is left.** A copy that does not keep the last write, or that is written to before the gauge looks, cannot be told from a new file.

**Test.** `old_rows_are_not_dated_by_the_making_of_an_awaited_copy_that_keeps_its_last_write` failed before.
