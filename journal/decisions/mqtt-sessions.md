# Bridges, lost sessions and older brokers

**Partly replaced by [rows-known-by-their-times](rows-known-by-their-times.md).**

## The problem

Trials of `c020446c` with Mosquitto showed three wrong answers, each with exit code 0. A bridge had one retained message signed five times, so 5 mm of rain became 25 and a dead logger looked alive.
Two instruments in one SenML pack became one series. And a broker that lost its session hid 20 mm of rain. Besides, a broker of MQTT 3.1.1 "could not be reached", and
rumqttd 0.20 [never let an earlier topic be left](../bugs/bug-g19-earlier-topic.md).

## The connection

The library has an event loop for each version. Ours for MQTT 5 already needed five devices around it: a socket in between to cut long messages, a stored session that is always empty, a new client for each connection, reads of one packet, and a smaller table.
A second loop would have needed its own, so that was not built. `crates/mqtt/src/link` uses the library's packets for both versions, on one small loop of ours, and the five are gone.

Each of these is one run through a proxy to Mosquitto 2.0.11, long enough for its packet identifiers to wrap:

| Messages without a time | Version | Kills, stops, cuts | Logged |
|---|---|---|---|
| 70,000 equal tips | 5 | 20, 26, 37 | 70,000 |
| 70,000 steps of a counter | 3.1.1 | 28, 18, 30 | 70,000, each of 1 |

It is not enough that the spool drops a repeat. By then the decoder would have moved its counter back, so the listener keeps the marks too.

## Retained messages

| Option, all reasoned about | Against it |
|---|---|
| Drop every message with the retain flag | Its first, live delivery has the flag too |
| Drop a message that equals the last, flagged or not | Two tips of a bucket are equal |
| Set aside a flagged message without a time that equals its topic's last (chosen) | A steady level that is published so is set aside too. The reason says what to change |

MQTT 3.1.1 clears the flag on a live delivery. But it sends the retained message at each subscription, so the gauge subscribes again when a topic brings its first row without a time, and learns it from that.

## A lost session

A notice alone would leave a gate's sum too low, so the gauge signs a gap. It knows that it had a session by the topics in its spool. Those used to be noted before connecting, which would have
given a false gap after a first start that never reached its broker. They are now noted between the broker's welcome and the subscription. Losses with no row between them share one gap, or a flapping link would fill the log.

## A topic that cannot be left

The gauge now waits 2 s for the broker's answer. It then acknowledges all, sends a ping, and takes an answer with no message before it as proof that the session is empty. It discards that session, and the lost session's rule signs the gap.
With rumqttd 0.20, 1,000 messages at 50 a second, and one change of topic, in three alternating runs:

| | Doubled | Lost |
|---|---|---|
| `c020446c` | 765, 760, 761, and without end | 0 |
| Now | 87, 90, 88, all within the 2 s | 1 in each run, behind a gap |

Two other ways were only reasoned about. A ping straight behind the request would end the wait at once, but a broker that answers out of order would then lose messages at every change.
A session named after the topic would lose none, but takes two connections with marks of their own, and breaks access lists that go by the client's name.

## What is left

A gauge that ends between a broker's "no session" and the commit of its gap found a session at its next start, and signed none. [That has since been mended](losing-a-row.md#a-lost-session). [The guide](../../docs/gauges.md#what-no-gauge-can-tell-apart) has what MQTT itself cannot tell apart.
