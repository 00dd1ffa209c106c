# A broker's full queue left no gap if it was short, or if the gauge was restarted

The short queue was a known issue. An independent test of [the first fix](bug-broker-goes-back-or-overflows.md) found the restart: 50 mm were dropped, the gauge drained the rest, and was restarted before the next message.

**The cause.** Only the next message's identifier shows the loss. The gauge trusted a jump only after 100 identifiers in a row, and kept that count in memory.

**The fix.** The count is stored with each message. A jump also counts after any run, if the message before it came in a queue or a burst, unless this broker has been seen to jump with no queue.

**What was weighed.** To trust every jump would give a gap for each message, at a broker that has one count for all its sessions.

**What it costs.** Such a broker can cause needless gaps until it has jumped in a calm. The spool's head grows by about 170 bytes.

**What is left.** A broker that saves its state after the gauge has left, queues rain and crashes, has the very state of one that was sent nothing and was restarted cleanly. Mosquitto's uptime would show the restart in both.
A gap after each would follow every reboot of a computer that runs both programs, where the promise is each message exactly once. So that expected failure stands.

**Test.** `a_short_queue_that_was_full_leaves_a_gap_though_the_gauge_is_restarted_before_the_next_message`, on Mosquitto, failed before.
