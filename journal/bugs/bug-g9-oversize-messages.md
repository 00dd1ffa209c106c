# G9. After some oversize messages the gauge heard nothing more

Status: fixed.

## How it showed

After 40 MQTT messages of over 128 KiB, good messages never came, and the gauge said nothing. The broker dropped what exceeded its queue.

## The cause

The gauge told the broker that it takes 128 KiB at most. Mosquitto 2.0.11 drops a larger message without a word, and seems not to give back its place among the 32 that may be unacknowledged.

## The fix

The gauge names no limit. It cuts a long message down to just over 64 KiB as it comes from the socket, before the MQTT library holds it (`mqtt/trim.rs`). So it is skipped with its reason, and acknowledged.

## The test

`messages_that_are_far_too_long_are_named_and_stop_no_others` is the first reproduction, and fails with `01c2cc0`. `a_message_of_any_size_is_named_and_not_held_in_memory` sends 70 MiB, and fails with the first fix too.

## Attempts to break it

The first fix raised the limit to 16 MiB. That let any publisher make the gauge hold so much, and a larger message was still dropped in silence. It was undone.

A second reader (a model) read the trimming, found nothing, and ran only the tests above.

A further reader sent Mosquitto 45 messages, of sizes around 64 KiB, 128 KiB and 2 MiB and of 9 MB, at QoS 0 and 1, and with 120 kB of properties. A good message followed each. All 45 good ones were logged,
39 of the others were named as too long, and 6 were logged. By reading, properties that take a packet over 128 KiB are dropped, and its payload is kept.

## What it cost

An oversize message now crosses the link to the gauge. Every packet is copied once more.
