# G6 and K2. MQTT messages were logged twice, by the hundred

Status: fixed, but for [what no gauge can tell apart](../../docs/gauges.md#what-no-gauge-can-tell-apart).

## How it showed

The documents admitted one message, after a crash. But a clean stop did it too, as did a broker's restart or any lost connection, since Mosquitto 2.0.11 sends a backlog far ahead of
the limit of 32. Six clean stops turned 900 messages into 2,310 to 4,097 readings. Ten turned 3,000 mm of rain into 3,693 mm, and ten kills into 4,113 mm.

## The cause

Nothing recognised a message that came again, and a stop did not wait for its acknowledgements to leave.

## The fix

Before a message's entries are stored, the spool's file `messages` gets a mark: the packet identifier, a digest of topic and payload, and the number and checksum of each entry
(`spool/marks.rs`). A message is a repeat only if it has the DUP flag and a mark's identifier and digest. After a crash the slots show which of its rows were stored, and only the others are stored.

A broker may give an identifier to a new message once it has the acknowledgement, so the mark must go then. MQTT confirms no acknowledgement, so the gauge follows them with a request to
leave a topic that it never asked for, and takes the answer as proof. Marks also go when the broker has no session, and when 32 new messages have come on a connection without their repeat.
A clean stop takes no more messages, stores those in hand, and waits up to 5 s for that answer.

A message without the DUP flag that has the identifier and the bytes of one of the last 33, on whichever connection, shows that this broker and publisher do make such twins. Its mark is forgotten on disk before its acknowledgement leaves.
So a repeat is still known while the identifier cannot be free, and after that a doubt doubles the message and loses none.

## The test

`a_gauge_that_is_stopped_or_killed_logs_no_message_twice` and `a_message_that_waits_for_the_disk_while_the_broker_restarts_is_logged_once` fail with `01c2cc0`. `cli/gauge_brokers.rs` has a
scripted broker, and these fail with the first fix too: `a_message_without_a_time_that_comes_again_is_logged_once`, `true_readings_that_look_alike_are_all_logged`,
`a_gauge_that_is_stopped_waits_until_the_broker_has_its_acknowledgements`, `the_rows_of_a_message_that_a_power_cut_tore_are_each_logged_once`, and, with Mosquitto,
`a_backlog_of_equal_messages_without_a_time_is_logged_once_through_stops_and_kills`. The first reproduction now gives 3,000 mm of 3,000, with stops and with kills.
`a_twin_is_not_lost_once_twins_have_come_under_one_identifier` fails without the rule for twins, and `a_twin_is_not_lost_once_twins_have_come_on_different_connections` while that looked at one connection alone.

## Attempts to break it

The first fix dropped a dated sample with the DUP flag if the newest 4,096 slots held an equal one. It was undone: it logged two of five true tips of a rain bucket, and still doubled
every message without a time.

The present fix got 70,000 messages without a time from Mosquitto, so that its identifiers wrapped, through a proxy. Meanwhile there were 140 faults: kills, clean stops, cut connections and clean
restarts of the broker. That was run once with values that all differ and once with values that are all alike, and both logs held each message once, in order. No real power was cut.

A second reader (a model) sent 2,001 messages in each run, with no fault, with eight stops, and with eight kills. Mosquitto logged each once with an access list that allows only the topic, and with its dynamic security
set to refuse every request to leave a topic. So did rmqtt 0.24. rumqttd 0.20 lost none, and doubled none at stops, but doubled 260 and 315 at kills.
Its source never sets the DUP flag on a repeat, so that is the second case below.

After the changes below, the run of 70,000 equal messages was repeated, with the same result.

That reader changed two things. The forgetting of a mark was not synced, so a power cut could bring it back and widen the first case below to half a minute (`a_mark_is_forgotten_through_a_power_cut_too`).
And a gauge that had skipped a broker's row ended with 0, though refused input must give a failing exit code. It now ends with 1, as on a pipe. So `no_message_is_lost_while_the_gauge_or_the_broker_is_away`
and `a_message_of_any_size_is_named_and_not_held_in_memory` now demand 1 and the count, where they demanded 0. The port of `the_connection_is_served_while_messages_wait_for_the_disk` has its old assertions.

A further reader checked those two tests. They are as strict as before: each demands one exact exit code, and now the count too, and what they say of the log is unchanged. The later stop in the first, with nothing skipped,
still demands 0. With Mosquitto, a retained message that was ignored gave 0 too. `deploy/` has no unit for a gauge. That reader only read the synced forgetting and the marks of readings that are signed again, and found nothing,
but found that [a segment kept for its bad sector](bug-g18-bad-sector.md) misled the marks. With Mosquitto, 6,000 messages through 30 stops and kills were each logged once, in two runs.

The author of the rule for twins gave real gauges a scripted broker that broke the connection 60 times, each time just behind an acknowledgement. With equal messages all under identifier 1, and the next one lost with the connection,
`65501da` logged 287 of 347, and the new gauge all 347. With the acknowledgement lost instead, `65501da` logged each of 287 once, and the new gauge doubled 60. With identifiers that count up, or messages that differ,
both logged each once.

A second reader of that rule had Mosquitto send 70,000 equal messages, so that its identifiers wrapped, through 22 kills and 18 stops. Each was logged once. But a scripted broker that repeats a message on the same connection, as MQTT 3 allowed, had its repeat
taken for a twin, and the next repeat logged again. A twin's first sending has no DUP flag, so the rule now demands that. `a_repeat_on_the_same_connection_is_no_twin` fails without it, and the run of 347 equal messages still logged all.

That reader also sent messages in one TCP segment with the end of the connection. The MQTT library dropped those, in `65501da` too, and at QoS 0 nobody sends them again.

A later reader mended that. The library reads packets in batches, and clears a whole batch if the connection ends within it. It now reads one at a time, and `messages_that_come_with_the_end_of_the_connection_are_logged` fails without that.
The first reproduction went from 0 of 30 messages to all 30, also with a DISCONNECT at the end. A sibling case remained: a write to a connection that was gone made the library drop what it had not yet read.
The connection now ends only on its reading side (`mqtt/trim.rs`). Without that, `a_write_that_fails_costs_no_message_that_has_come` got 4 of 100.

That reader also tried the demand that a twin has no DUP flag. A scripted broker sent 60 equal messages under one identifier, repeated twins 11 times on their own connection, and lost 15 first sendings with the connection. The log had 60,
and again after the two mends. By reading, that is a doubled twin and a lost one that cancel out, in each round with a repeat. They have the same bytes.

A further reader found that reading one packet at a time had made the gauge slow if the broker names no Receive Maximum. The library then walks a table of 65,535 places at each read, which took about a millisecond in a debug build.
Of a burst of 40,000 messages at QoS 0, under 11,000 were read before the library gave up on its ping and dropped the rest. With batches all but the last 17 or fewer were. The table now has 20 places, as with Mosquitto, and all 40,000 were logged.
`a_burst_costs_no_more_if_the_broker_names_no_receive_maximum` fails without that. A ping whose answer waits 5 s behind unread messages still ends the connection, and those at QoS 0 are then gone, as in `65501da`.

The rest held. A backlog of 50,000 at Mosquitto was logged in 7 to 8 s by a debug build, and in 8 s by the release of `65501da`. Of 30,000 through 26 cut connections, each was logged once and in order. 20,000 acknowledgements came in order.
The gauge connected anew after 10 s to a broker that fell silent, also in mid-packet, and after 16 s to one that sent 40,000 messages and read nothing.

Another reader checked the smaller table against the library's source. It bounds only what the gauge would publish, and requests to take or leave a topic draw their identifiers outside it.
The library refuses a stored session with another size, and the gauge's is made anew with the same constant. The test passed 60 times, twelve at a time on one core.

`a_gauge_that_is_stopped_or_killed_logs_no_message_twice` once counted 902 entries for 900, on a busy machine, and 1,156 more stops and kills did not show it again. A second reader then had kills land in the middle of a write, which doubled messages: [G20](bug-g20-kill-in-the-middle-of-a-write.md).

## What it cost

Each batch of messages takes a second sync, and each batch of acknowledgements one more exchange with the broker. The spool has a new file, which was 117 kB after that run.
A stop can take 5 s if the broker is silent.
Each confirmation takes a sync too. A twin under the same identifier takes one more, and is logged twice if its acknowledgement is lost.

## What is left

At QoS 1, two pairs of histories look the same to a subscriber, so no rule is right for both.

- The broker gets an acknowledgement, gives the identifier to a message with the same bytes, and the connection breaks before the gauge has that message or the confirmation. It comes
  with the DUP flag and is dropped. Mosquitto counts through all 65,535 identifiers, so it takes a broker that does not.
  It also takes a message that was not itself such a twin, as the first one since the gauge's start never is.
  The test is `known_issue_a_twin_under_the_same_identifier_is_lost_if_the_connection_breaks_between_them`.
- A broker that crashes back to an old state sends again what was acknowledged, and a publisher may send a message twice. Both look like a new message with the same values, and are logged again.
  The test is `known_issue_a_broker_that_goes_back_to_an_old_state_has_messages_logged_twice`.

The first pair is in the tests as it stands: `a_message_without_a_time_that_comes_again_is_logged_once` and the expected failure both send a message, lose the connection after its acknowledgement, and send it again with the
DUP flag, and they need different logs. The gauge drops it, since the other choice would double every message that is in flight at each lost connection, on every broker.

Two other ways out were weighed, and not built. A subscription at QoS 2 is of no use, since a broker lowers it to the publisher's QoS 1. A new subscription identifier ahead of each acknowledgement would tell a twin that is published later
from a repeat, but not one that is queued already, so the pair above remains. It would also double messages on any broker that gives a repeat the newest identifier.

The broker's session could also bear witness, which was weighed and not built. The gauge would leave a real topic along with each acknowledgement, and ask at the next connection whether that is gone. But no packet of MQTT both acknowledges and changes anything
that can be asked about, so a connection can end between the two. With the witness first, that doubles a message on any broker, and with it second, it loses the twin as now. The doubt would be shorter, and still there. In the expected failure the broker reads nothing behind the acknowledgement.
