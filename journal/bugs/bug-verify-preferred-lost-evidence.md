# `verify` preferred a lost log's evidence

Status: fixed. An independent test of 7c0900c6 found it.

**How it showed.** Offline and under the first roster, `verify` was given evidence of a restored log, and beside it evidence and a receipt of the lost one. It exited with 0, and called a true receipt false.

**The cause.** It took the roster with the highest epoch among the evidence, and the lost log had come further. It also judged no evidence by what other evidence had brought.

**The fix.** It takes the roster that outranks the others, as followers do. Evidence that lacks that roster's last restore, or has a change that it lacks, is checked again under it.

**The test.** `evidence_that_has_a_restore_voids_the_lost_logs_beside_it`.

**The cost.** All files' texts stay in memory until the roster is known.
