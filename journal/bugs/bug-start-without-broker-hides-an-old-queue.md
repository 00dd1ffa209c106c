# A start that never reached the broker let a lost spool's queue pass for fresh

An independent test of [the fix for such queues](bug-new-spool-dates-an-old-queue-now.md) found it.

**How it showed.** A new spool's first start found its broker down, or had its login refused, and was stopped. The second dated the lost spool's queue as fresh. The gate said `clear` 41 s after the last level, where its limit was 34 s.

**The cause.** The queue was doubted only if the stored session was empty, but every stop stores the broker's habits in it.

**The fix.** The gauge asks whether the stored session has a topic, which is how it tells elsewhere that there has been one. A spool with a topic, a mark or a last look starts as before.

**What was weighed.** Storing nothing at such a stop would not help a spool that has already been stopped so.

**What it costs.** The same gaps as at a first start.

**Test.** `a_queue_is_doubted_after_an_earlier_start_only_if_that_had_no_session` failed before.
