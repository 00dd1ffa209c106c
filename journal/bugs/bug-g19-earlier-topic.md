# G19. After a change of topic, MQTT messages were logged twice

Status: fixed, but for one instant. Copies are now [counted by their filters](../decisions/losing-a-row.md#a-change-of-topic). A session whose topic cannot be left has since come to be [discarded](../decisions/mqtt-sessions.md#a-topic-that-cannot-be-left).

## How it showed

A gauge listened to `+`, and was started again with `weir`. Each message on `weir` was then logged twice. It was found by reading, in the review of [G10](bug-g10-dollar-topics.md).

## The cause

The broker's session keeps every subscription that the gauge ever made, and Mosquitto sends an MQTT 5 client one copy for each that fits.

## The fix

The spool's file `topic` lists every topic that the session may hold, and a new one is added before it is asked for. If there are others, the gauge takes the new topic and then leaves them.
Messages that the broker had kept are still taken if they fit the new topic.

## The test

`a_message_that_fits_an_earlier_topic_too_is_logged_once` fails with `01c2cc0`. `a_topic_that_was_taken_just_before_a_kill_is_left_at_the_next_change` was an expected failure at `65501da`, and has the same assertion.
`a_change_of_topic_asks_for_no_earlier_topic_and_drops_no_message` fails with the try that was undone.

## Attempts to break it

A second reader (a model) read it, and ran only the test above. By that reading, a lost file `topic` leaves the earlier subscription in place, as one made by `01c2cc0` does.

A further reader changed between `w/a` and `w/+` while Mosquitto got 6,000 messages, one a millisecond. The gauge then left the earlier topic first, and 9 messages were lost without a word in 38 changes, and 79 in 28.
With the same restarts and no change, none was. The order is now the other way round, and two runs of 39 changes lost none and doubled 13 and 16.
`an_earlier_topic_is_left_after_the_new_one_is_taken_even_through_a_kill` fails without that.

A last reader ran eight series of changes against Mosquitto, among plain, wildcard and shared topics and through a malformed one, with a message during each run and after it. Each was logged once.
With a scripted broker, that reader found that a topic which was taken just before a kill was never left. By reading, the earlier order had it too, and the earlier topic is left even if the broker refuses the new one.

A try at the instant of the change was undone. It made three requests. The first took the new topic and lowered the others to QoS 0, all under one subscription identifier. The second left the others, and the third took the new
topic without the identifier. A copy with QoS 0 and that identifier was dropped. Its author restarted a gauge on one of four overlapping topics at random, mostly by kills, while Mosquitto got about 900 messages a second. A first form took the second of two equal copies at QoS 0 for a message
that was published so. It doubled 14 and 52, since three topics give two needless copies, and then 12, since the copies of twins can come side by side. The last form logged each of 46,916 different messages once
through 228 restarts, and each of 47,361 mostly equal ones through 237.

The MQTT library sent an unanswered request again on the next connection, so a broker that hangs up on a forbidden topic would have done so for ever. Each connection now has a new client
for its requests. That stays.

A second reader broke the three requests with rumqttd 0.20, at 50 messages a second and QoS 1. Three runs of 7 starts lost 30, 32 and 41 messages without a word, where `65501da` lost none.
rumqttd does not let a resumed session leave a topic, so `65501da` never left it, and doubled about 650 of 770. Once the topic is asked for again it can be left, and what was kept for it while the gauge was away is then gone.
The standard allows a broker that. By reading, the try could also drop the only copy of a message at QoS 0, and for as long as the broker kept the identifier. A lost reading is worse than a doubled one, so it was undone.
Two runs then lost none, and doubled 643 and 647. Mosquitto had held: 4,683 messages through 34 changes were each logged once, where `65501da` doubled 26 in 41.

With Mochi 2.7.9 and no change of topic, every version lost from 1 to 27 of about 740 messages through 19 restarts. By its source, that broker forgets a message that had to wait for the gauge's limit of 32 as soon as it sends it.

That reader checked the changed tests. The scripted broker's answer with one code for each filter was right, and the new test of the instant was fair to its mechanism. But that test was no replacement for the expected failure, since its broker
had only one conforming behaviour. All went with the try, and the scripted broker and the expected failure are again as at `65501da`.

A third reader ran rumqttd 0.20 again, through 4 changes: none of 322 messages was lost, and 206 were doubled. That reader weighed dropping a copy only when its twin is known to be stored, and did not build it. A subscription identifier shows which topic
a copy came by, but not which message it is a copy of. A tip that was published before the new topic was taken comes by the old topic alone, and an equal tip after the old one was left comes by the new one alone. The broker's answers can overtake
messages that wait for the limit of 32, so both tips may arrive side by side, just as the two copies of one tip do. A rule that goes by their order would lose readings on a broker that keeps a queue for each topic, as rumqttd does.

`an_earlier_topic_is_left_after_the_new_one_is_taken_even_through_a_kill` once failed by accepting a dead connection, and now kills the gauge before its broker goes. A fourth reader found it as strict.
The broker used to be dropped first, so the gauge could connect again in the instant before its kill, which was the test's own race. The kill still comes with the request to leave unanswered, and the messages, limits and assertions are the same.

## What it cost

The spool has a new file. A subscription that `01c2cc0` made is not in it, so start the new program once with the old topic before changing it.

## What is left

The two copies of a message in the instant of a change look just like two true tips of a rain bucket, so both are logged: `known_issue_a_message_in_the_instant_of_a_change_of_topic_is_logged_twice`.
With rumqttd 0.20 that instant lasts as long as the session, and the gauge never says that it listens: `known_issue_a_broker_that_never_lets_the_earlier_topic_be_left_has_messages_logged_twice`.

One way has no such instant, and was weighed but not built: never to leave the earlier topic, and to drop each copy that comes by the new one's identifier alone if its name fits the earlier. That loses every such message once the broker no longer serves the earlier topic,
as after a change of its access list, of which MQTT tells a subscriber nothing. A lost reading is worse than a doubled one.
