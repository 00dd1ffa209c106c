# G19. After a change of topic, MQTT messages were logged twice

Status: partly fixed.

## How it showed

A gauge listened to `+`, and was started again with `weir`. Each message on `weir` was then logged twice. It was found by reading, in the review of [G10](bug-g10-dollar-topics.md).

## The cause

The broker's session keeps every subscription that the gauge ever made, and Mosquitto sends an MQTT 5 client one copy for each that fits.

## The fix

The spool's file `topic` lists every topic that the session may hold, and a new one is added before it is asked for. If there are others, the gauge makes three requests. The first takes the new topic and lowers the others to QoS 0,
all under one subscription identifier. The second leaves the others, and the third takes the new topic without the identifier. So at every instant one copy of a message has QoS 1, and a copy with QoS 0 and that identifier is dropped.
Messages that the broker had kept are still taken if they fit the new topic. If the broker has no subscription identifiers, or hangs up during the change, the gauge takes the new topic and then leaves the others.

## The test

`a_message_that_fits_an_earlier_topic_too_is_logged_once` fails with `01c2cc0`. `a_topic_that_was_taken_just_before_a_kill_is_left_at_the_next_change` was an expected failure at `65501da`, and has the same assertion.
`a_message_in_the_instant_of_a_change_of_topic_is_logged_once` has a broker that sends each copy on the terms that the gauge asked for. The earlier test's broker ignored those, and it is kept below for a broker without identifiers.

## Attempts to break it

A second reader read it, and ran only the test above. By that reading, a lost file `topic` leaves the earlier subscription in place, as one made by `01c2cc0` does.

A further reader changed between `w/a` and `w/+` while Mosquitto got 6,000 messages, one a millisecond. The gauge then left the earlier topic first, and 9 messages were lost without a word in 38 changes, and 79 in 28.
With the same restarts and no change, none was. The order is now the other way round, and two runs of 39 changes lost none and doubled 13 and 16.
`an_earlier_topic_is_left_after_the_new_one_is_taken_even_through_a_kill` fails without that.

A last reader ran eight series of changes against Mosquitto, among plain, wildcard and shared topics and through a malformed one, with a message during each run and after it. Each was logged once.
With a scripted broker, that reader found that a topic which was taken just before a kill was never left. By reading, the earlier order had it too, and the earlier topic is left even if the broker refuses the new one.

The author of the three requests restarted a gauge on one of four overlapping topics at random, mostly by kills, while Mosquitto got about 900 messages a second. A first form took the second of two equal copies at QoS 0 for a message
that was published so. It doubled 14 and 52, since three topics give two needless copies, and then 12, since the copies of twins can come side by side. The present form logged each of 46,916 different messages once
through 228 restarts, and each of 47,361 mostly equal ones through 237.

The MQTT library sent an unanswered request again on the next connection, so a broker that hangs up on a forbidden topic would have done so for ever. Each connection now has a new client
(`an_earlier_topic_is_not_asked_for_again_if_the_broker_hangs_up_on_it`).

## What it cost

The spool has a new file. A subscription that `01c2cc0` made is not in it, so start the new program once with the old topic before changing it.
A message that is published at QoS 0 during the change, and fits both topics, can be dropped, where it was doubled. MQTT promises such a message at most once.

## What is left

Without a subscription identifier, the two copies of a message look just like two true tips of a rain bucket, so both are logged:
`known_issue_a_broker_without_subscription_identifiers_doubles_a_message_at_a_change_of_topic`. So it is if a connection breaks during a change, and the gauge does without the identifier.
