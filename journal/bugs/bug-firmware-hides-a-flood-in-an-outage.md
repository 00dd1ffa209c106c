# Firmware told no node of a flood that began during an outage

Found by an independent test of the clients.

## How it showed

Two of four nodes were killed, and a minute later the C example read 5 m. After a further minute a follower with `--unsealed` still said `unknown`.

## The cause

While the log is slow, the gauge asks each new node for the same receipt, since none would have a newer one in time. It sent no entry after that number. Among scripted nodes, none had heard of more than 5 readings of 40.

## The fix

In an outage, each node that answers also gets the newest five readings, once in its turn, in a request for no receipt. A thin link takes only the newest. Nodes already pass on whatever is handed in while their log is held up, so they need no change.
The request counts towards the outage's pace, and the gauge still sends under 60 a minute.

| Option, reasoned about | Against it |
|---|---|
| Ask for the newest reading's receipt | A datagram holds about ten entries, oldest first, so a longer backlog would still hide the flood |
| Put the newest readings into the same request | A node refuses a whole request for one number that is too far ahead |
| Sign previews, as the gauge on Linux does | It takes a new path in CoAP and a new callback for the key. Firmware's entries are numbered and signed already |

## What it costs

A node's turn in an outage takes up to 1.1 s longer, and five entries more.

## What is left

The gauge visits the nodes of its list in turn, so a follower that reads one of 16 may wait about a minute. Firmware in the field behaves as before, since no node can pass on what it is not sent. So no test can show that without the old firmware: a stand-in that sends no flood would test only itself.

## Test

`each_live_node_gets_the_newest_readings_however_long_the_backlog` failed before.
