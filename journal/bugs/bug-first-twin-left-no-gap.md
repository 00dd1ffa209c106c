# The first tip that was taken for a repeat left no gap

It was a known issue. A broker that gives each message the lowest free identifier sends a tip as 1, and the next as 1 again. If the connection breaks in between, the second comes marked as a repeat.

**The cause.** The gauge doubted a repeat only once it had seen the broker use an identifier again.

**The fix.** It stores that it has passed over such rain. As soon as the broker uses an identifier again, it signs the gap. It forgets the doubt after 100 identifiers in a row.

**What was weighed.** A gap at once would follow most broken connections at the start of a session, at brokers that count and so can have no such twin.

**What is left.** The tip itself is still not logged, since a missed acknowledgement gives the same packets. Until the next message, a sum lacks it unseen.

**Test.** `rain_that_was_taken_for_a_repeat_leaves_a_gap_once_the_broker_uses_an_identifier_again` failed before.
