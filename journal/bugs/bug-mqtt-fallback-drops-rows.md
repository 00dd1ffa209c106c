# An MQTT gauge dropped rows after it fell back to 3.1.1

Found by an independent test of the clients.

## How it showed

A logger published rain with the retain flag. A proxy hung up on two of the gauge's connections, as one does while its broker starts. Of 1, 20, 30, 40 and 2 mm the log then had only the first, with no gap, and the gauge ended with 0.

## The cause

Some brokers refuse MQTT 5 by hanging up, so the gauge fell back to 3.1.1, and resumed its session in that. MQTT 5 had subscribed with Retain As Published, so live messages kept their flag.
In 3.1.1 that flag marks an old message, which the gauge acknowledges and drops. Later messages were lost too, so Mosquitto 2.0.11 keeps the option through a new subscription.

## The fix

- The gauge believes a fallback only when it comes three times in a row, a second apart. Until then it hangs up with nothing acknowledged, and offers MQTT 5 again. A spool that last spoke 3.1.1 does not wait.
- The spool notes which version has subscribed the session. Under the other one the gauge asks for no topic, so no old message can come, and each flag is the publisher's. It empties the session, discards it, and signs a gap for the instant in between.
  That holds from 3.1.1 to 5 too, where a subscription without the option would hide a bridge's repeats.

| Option, reasoned about | Against it |
|---|---|
| Never fall back once MQTT 5 has worked | A gauge whose broker is replaced by an older one would be shut out for good |
| Take every flagged message as live | Each subscription in 3.1.1 brings the old message, and a stale level would be signed as new |
| Discard the session at the first fallback | Each start of a broker behind a proxy could cost a gap |

## What it costs

The first start at a broker of 3.1.1 takes 2 s longer. A true change of version leaves a gap.

## What is left

A spool of an earlier release does not say its version until its first connection. If the broker stops speaking MQTT 5 just then and keeps the session, flagged messages are still dropped.

## Tests

`hang_ups_cost_no_retained_message_and_leave_the_gauge_on_version_5` and `a_session_of_the_other_version_is_emptied_and_begun_anew_behind_a_gap` run against Mosquitto, and both failed before.
