# A follower that woke from a pause told a PLC `clear`

It was known at `48088cfe`. If a whole machine is paused with its clocks, its last state seems young for up to 5 s after it wakes.

Only a view that is newer than the request is safe, and that takes longer than most clients wait. But a PLC that gets no answers gives its connection up, and that is a sign which the follower can see. So an address whose connection has lasted 5 s gets `clear` on its next one only from a newer view.

| Option | Why, or why not |
|---|---|
| Every new connection waits for a newer view | A client that connects for each poll never sees `clear` |
| A connection lasts if it has had two requests | Nor does one that reads the heartbeat and the rules apart |
| **It lasts if its answers span 5 s** | It costs such a PLC a second or two of `unknown` when it connects again |

A PLC that keeps its connection through the pause, or connects for each poll, shows no sign, and still needs the manual's heartbeat. The test is `a_plc_that_comes_back_from_a_lasting_connection_is_told_clear_only_by_a_newer_view`.
