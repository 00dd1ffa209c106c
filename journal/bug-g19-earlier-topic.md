# G19. After a change of topic, MQTT messages were logged twice

Status: partly fixed.

## How it showed

A gauge listened to `+`, and was started again with `weir`. Each message on `weir` was then logged twice. It was found by reading, in the review of [G10](bug-g10-dollar-topics.md).

## The cause

The broker's session keeps every subscription that the gauge ever made, and Mosquitto sends an MQTT 5 client one copy for each that fits.

## The fix

The spool's file `topic` names the subscription. If the gauge has another, it asks for that, and then at once to leave the earlier one. It changes the file, and says that it listens, when the broker has answered both. Messages that the broker had kept are still taken if they fit the new topic.

## The test

`a_message_that_fits_an_earlier_topic_too_is_logged_once` fails with `01c2cc0`.

## Attempts to break it

A second reader read it, and ran only the test above. By that reading, a lost file `topic` leaves the earlier subscription in place, as one made by `01c2cc0` does.

A further reader changed between `w/a` and `w/+` while Mosquitto got 6,000 messages, one a millisecond. The gauge then left the earlier topic first, and 9 messages were lost without a word in 38 changes, and 79 in 28.
With the same restarts and no change, none was. The order is now the other way round, and two runs of 39 changes lost none and doubled 13 and 16.
`an_earlier_topic_is_left_after_the_new_one_is_taken_even_through_a_kill` fails without that.

A last reader ran eight series of changes against Mosquitto, among plain, wildcard and shared topics and through a malformed one, with a message during each run and after it. Each was logged once.
With a scripted broker, that reader found the second case below. By reading, the earlier order had it too, and the earlier topic is left even if the broker refuses the new one.

## What it cost

The spool has a new file. A subscription that `01c2cc0` made is not in it, so start the new program once with the old topic before changing it.

## What is left

MQTT cannot swap two subscriptions in one step. A message that fits both, and is published between the two requests, is logged twice: `known_issue_a_message_in_the_instant_of_a_change_of_topic_is_logged_twice`.
Subscription identifiers might tell the copies apart, and were not tried.

The file names one topic, and only once the broker has answered. If the gauge ends before that, or the disk is full, and it is next started with any other topic, the one in between is never left.
Every message that fits both is then logged twice: `known_issue_a_topic_that_was_taken_just_before_a_kill_is_left_at_the_next_change`. To list each topic in the file before asking for it was not tried.
