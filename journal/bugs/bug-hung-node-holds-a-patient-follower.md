# One hung node dropped a relay under a long `--stale-after`

An independent test of [our fix for paused gates](bug-gate-paused-with-its-follower.md) found it. With `--stale-after 60s`, one paused or dead node of four held `clear` over MQTT for 11 to 14 s. An alert of silence that was due in 16 s took about 40.

## The cause

A follower for which gates wait, or which has a rule on silence, drew its nonces sooner only while they were proved. It still gave a node that did not answer a fifth of its `--stale-after`, and as long again for the log's entries.

## The fix

Such a follower asks further nodes once a proof is half again as late as the last one, and after 1 s at the least. Unless it is catching up, its node gets 1 s and a round trip for the entries. Both waits double at each failure, up to the usual ones.

We had tried the default pace throughout, and a follower on 2.4 kbit/s was then never fresh. So these waits go by what the link has shown, and a light follower keeps to its budget of bytes.

With each node paused in turn, the longest time between two pulses is now 2.6 s for a light follower and 4.2 s for another. The alert of silence takes 18 or 19 s.
At 2.4 kbit/s, at 9.6 kbit/s with the whole log, and on round trips of 6 s, 45 answers of 45 were `clear`.

The same trial twice dropped the relay of a whole-log follower on default settings, on busy processors. Its node's time began only at its next look, up to 1 s after the proof. While gates wait, it now begins with the proof.

## What it costs

A burst on a thin link can make such a follower leave a sound node. A liar that slows down a little with each proof can still stretch the wait to the old one.

## The tests

`under_a_long_stale_after_a_node_that_hangs_holds_up_no_gate_at_a_broker` in `cli/gates.rs`, and `a_follower_in_a_hurry_soon_passes_over_a_node_that_hangs`.
