# A spool of an earlier release took a restore for harmless

An independent test of [the fix for restores](bug-lost-rows-hidden-after-a-restore.md) found it. The valley lost saved rain, the key used as many numbers elsewhere, and the gauge signed no gap.

**The cause.** Such a spool does not know which row had which number, so it has no reading to look for. The search took "nothing to ask" for "nothing is lost".

**The fix.** If it has logged rows and can look for none of them, it says so and signs a gap.

**What was weighed.** To guess its last row's number and hand that in could sign two readings for one number. To doubt all that it remembers would set aside the overlap of every later download.

**What it costs.** One needless gap if the restore lost nothing of this gauge. The lost rows come back only through a new spool.

**Test.** `a_spool_that_noted_no_numbers_signs_a_gap_after_a_restore` takes the place of the expected failure. It was not seen failing when it was written. We later took the gap out again, and it failed for the lack of one.
