# A new spool dated its broker's old queue as fresh

An independent test of the clients found it on real nodes. The gate said `clear` 61 s after a drowned logger's last level, where its limit was 34 s.

**The cause.** A gauge's name at its broker follows from its sensor, so a new spool takes over the lost one's session. It has no last look, and dates the queue when it comes.

**What we tried.** We gave such messages an unknown age, and so a gap behind each, as in a file. The independent test's gate then said `unknown`. But a spool of an earlier release has no last look either, nor has one whose first connection broke. Three tests failed, among them `a_message_that_c020446c_had_stored_is_known_when_it_comes_again` for a needless gap, so that is undone.

**The fix.** The messages have an unknown age only if the spool has no session, no mark of a message and no last look, and the broker has a session all the same. That ends with the queue.

**What was weighed.** One gap behind the whole queue would let its levels pass for fresh until it has ended, and for good after a kill. So each message is committed with its own gap.

**What it costs.** A gap for each such message. Messages with times get none.

**What is left.** The doubt is not stored. If the gauge is restarted before that queue has ended, the rest is dated by that first start. `known_issue_the_rest_of_a_lost_spools_queue_leaves_gaps_after_a_restart` shows that it has no gap. It starts the inbox twice with no broker, so the restart always falls within the queue.

**Test.** `a_message_that_has_waited_for_a_lost_spool_is_not_dated_late_or_leaves_a_gap` was the expected failure.
