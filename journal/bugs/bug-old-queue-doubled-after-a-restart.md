# A crashed broker's old queue was logged twice, if the gauge had been restarted too

It was a known issue, left by [the first fix](bug-broker-goes-back-or-overflows.md).

**The cause.** The identifiers and digests of recent messages were only in memory.

**The fix.** A broker can only bring back what it had queued when it saved. So the spool keeps the range of identifiers of the last queue, and a bit for each digest among 64.
Once the identifiers have gone back, a queued message without a time that fits both is set aside, behind the crash's gap.

**What was weighed.** To store every digest would add up to 40 kB to each commit.

**What it costs.** If the broker saved before that queue, and new messages wait under the same identifiers, those that look alike are set aside too. After a long queue, most look alike.

**What is left.** A count that goes back to 1 shows nothing, since some brokers begin there at each connection. There an old tip and a new one have the same bytes, flags and identifier.

**Test.** `a_crashed_brokers_old_queue_is_not_doubled_by_a_gauge_that_was_restarted_too` failed before.
