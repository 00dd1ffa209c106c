# Retained messages were dropped if a broker stopped speaking MQTT 5 as its gauge was upgraded

It was known from reading [the fix for fallbacks](bug-mqtt-fallback-drops-rows.md).

**The cause.** In a session that MQTT 5 has subscribed, new messages keep their retain flag. In MQTT 3.1.1 that flag marks an old one. The gauge notes a session's version, but earlier releases did not.

**The fix.** Only a subscription brings old messages. So if a session of unknown version brings a flagged one when none is due, it is of MQTT 5. The gauge then empties it and begins anew behind a gap, as it does when it knows.

**What was weighed.** To treat every inherited session so would give each gauge at a broker of MQTT 3.1.1 a gap at its upgrade.

**What is left.** If no retained message was queued, one that is published within about 5 s of the subscription still looks like the old one that any subscription brings.

**Test.** `a_retained_message_is_taken_from_an_inherited_session_whose_broker_has_dropped_version_5` failed before. Its broker is scripted.
