# G19. After a change of topic, MQTT messages were logged twice

Status: fixed.

## How it showed

A gauge listened to `+`, and was started again with `weir`. Each message on `weir` was then logged twice. It was found by reading, in the review of [G10](bug-g10-dollar-topics.md).

## The cause

The broker's session keeps every subscription that the gauge ever made, and Mosquitto sends an MQTT 5 client one copy for each that fits.

## The fix

The spool's file `topic` names the subscription. If the gauge has another, it leaves the earlier one first. Messages that the broker had kept are still taken if they fit the new topic.

## The test

`a_message_that_fits_an_earlier_topic_too_is_logged_once` fails with `01c2cc0`.

## Attempts to break it

A second reader read it, and ran only the test above. By that reading, a lost file `topic` leaves the earlier subscription in place, as one made by `01c2cc0` does.

## What it cost

The spool has a new file. A subscription that `01c2cc0` made is not in it, so start the new program once with the old topic before changing it.
At a change of topic, the session has neither for the moment between two packets, so change it while the logger is quiet.
