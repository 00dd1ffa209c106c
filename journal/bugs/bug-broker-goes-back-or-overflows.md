# A broker's crash doubled or lost rain, and its full queue lost rain, with no gap

The doubling was a known issue, argued to be past mending. The two losses were found while mending it.

## How it showed

All three are with Mosquitto 2.0.11, and rows without a time.

| What happened | The log had |
|---|---|
| The broker saved a queue of 20 and 30 mm, delivered it, and was killed | 1, 20, 30, 20, 30, 2 |
| It queued 20 mm for a gauge that was away, and was killed | neither those nor a gap |
| It got 150 tips for a queue of 100 | 100 tips, and no gap |

## The cause

MQTT reports none of this. [The earlier argument](bug-g6-k2-mqtt-twice.md) was that an old message looks just like a new one. That holds for one message, but Mosquitto counts identifiers up through a session, saves that count, and spends one on each message that it drops.

## The fix

The spool keeps the newest identifier. If a resumed session's first new message does not follow it, the gauge signs a gap. Until the old queue has come, a message without a time is also set aside if its identifier and bytes are those of one of the last 4,096.
It is not simply dropped, since a new, equal tip gets the same identifier after the crash.

If the identifiers jump after 100 in a row, the gauge signs a gap too.

A count that begins again at 1 shows nothing, since a broker may do that at each connection. Nor does that of a broker that has been seen to use an identifier again.

| Option, reasoned about | Against it |
|---|---|
| Refuse rain that has no time | It stops working gauges, and mends neither loss |
| Set aside all messages until the count has caught up | That can be half an hour of true readings |
| Keep the digests on disk | Each commit would write more, for a case that has its gap already |

## What it costs

A gauge takes up to 128 KiB more memory. A dated message that comes again now costs a commit. A broker's crash leaves a gap even if nothing was lost.

## What is left

A gauge that was restarted too logs the old queue twice, behind the gap. A crash is unseen if the gauge has had no message since the broker's last save, or none before it.
A full queue is unseen if it is shorter than 100, or if the gauge is restarted near its end. Other brokers were not tried.

## Tests

`a_broker_that_crashes_back_to_an_old_state_…`, `rain_that_a_brokers_crash_has_taken_…` and `rain_that_a_brokers_full_queue_has_dropped_…` gave the table above.

## Attempts to break it

An independent test crashed a broker that had nothing queued, and published new tips 16 s later. They had the old identifiers and bytes, and were set aside. The gauge now forgets the old messages once a resumed session has fallen idle, and still signs the gap.
`a_tip_that_comes_after_a_resumed_session_has_fallen_idle_is_not_of_its_old_queue` failed before. That test of the gauge also showed that a restart just after a full queue hides the overflow, which is open.
