# A broker's crash, or its second use of an identifier, lost rain with no gap

Both were known issues, left by [two](bug-full-queue-unseen.md) [fixes](bug-first-twin-left-no-gap.md) of ours.

## A crash

Mosquitto queued 20 mm for a gauge that was away, and was killed before it had saved them. Its session is then that of a broker which was sent nothing, so no packet of that session can show the loss.

Only a broker that has run all the while is known to have kept everything. So after an absence of over 12 s, a gauge that has had rain fetches `$SYS/broker/uptime`, and signs a gap unless that reaches back to when it left. The open question is stored, so a kill or a broker that hangs up on it also gives the gap.

| Option, reasoned about | Against it |
|---|---|
| A gap at every connection | Each break of a mobile link would cost a whole window |
| Ask on a second connection | A broker that names sessions by their login would discard the real one |
| Publish a marker that a crash would take back | It needs the right to publish, and a later save keeps the marker |

It costs a gap after a clean restart of the broker that takes over 12 s, and after any such absence at a broker that does not give its uptime. A counter needs none.
Mosquitto renews that figure only every 11 s, so a broker that is back within 12 s of the gauge's leaving is not seen to have crashed. To doubt that too would give a gap whenever both were started together. The expected failure has that case.

## An identifier that is used again

A tip that looks like a repeat had its gap only with the next message, which in dry weather may take days. The gap now comes as soon as the connection falls idle, unless the broker has ever passed over an identifier that it knew to be free. One that counts does so with its second lone message, so it gets a needless gap only for a break in its session's first burst.

## Tests

`an_absence_leaves_a_gap_for_rain_unless_the_broker_shows_that_it_has_not_been_restarted` and `a_twin_under_the_same_identifier_leaves_a_gap_though_no_message_follows_it` failed before. `a_repeat_leaves_no_gap_at_a_broker_that_has_passed_over_a_free_identifier` guards the other side.
