# Alerts in a stretch that is cut off

## The problem

With five of seven nodes frozen, a gate said `unknown` in the same words at 1.2 m and at 4.4 m, while its node held 59 signed readings. A gauge's signature needs no quorum.
The options below were weighed by reasoning, and only the chosen ones were built.

## Getting the newest reading out

| Option | Fault |
|---|---|
| Show the node's waiting entries | A node takes only a gauge's share, oldest first, so a flood behind a backlog never arrives |
| Sign the newest row early, as an entry | It fixes that row's number and form, which clashes with the pack that later holds it |
| **A preview, signed under another tag** | One more signature for each row while the gauge is held up |

The tag also means that no liar can get a preview logged. The first option remains for gauges that send no previews.

Trouble must not make work, and in a stall every gauge is held up at once. So a node takes previews only of gauges that a follower has asked for, and checks no other signature.
A gauge that nobody wants costs five nodes one request each in 30 s. That was not measured in a large valley, whose drills send no previews.

Gossip among nodes would load the protocol's links just when they fail. So gauge and follower work out the same order of nodes, and each uses the first four that answer.
If a third lie, all four do for 1.2% of gauges, and the gate then says `unknown` as before.

## Replays

No nonce helps, since the gauge never hears from the follower. Numbers alone fail too: a backfilled flood has a new number, and a follower that has restarted knows none.
So a reading must be above the last number seen, be dated after the saved ones, be unknown to the rule, and be dated near the present. The price is that a gauge with a wrong clock raises nothing.

## Never ending an alert

The rules run over a copy of the one gauge's memory, so windows span saved and unsaved readings, and documents stay a function of the log. Only "high" is taken from that copy.
It holds until the log reaches the *newest* high reading. With the first, a backlog with two floods would give `clear` between them, while the river is high.
The exit code stays 10, since installed sirens take any new code for `unknown`.

A document that ended with its alert would let a stolen key write two files a second. So there is one for each half hour, and it expires by itself.

## A wrong guess

The test's last step, `clear` after the links heal, failed twice, and we first blamed its repeated values. A valley with no outage and distinct values did the same.
Rows of one read share a date, and after a flood among such rows the rules want a low reading from 10 s later. The test's gauge had stopped reporting too soon.
