# A fleet from one list, on one subscription

## The problem

Set up by the manual of `8bd0aed1`, seven nodes and 200 gauges took about 250 commands, and a config with a table for each gauge. Each LoRaWAN device also had its own connection and its own session at the broker.

## The list

A secret must be made where it is used, so each machine needs at least one command, and nothing can do with fewer. The rest is arithmetic, for seven nodes, a gateway, a holder and an officer on ten machines:

| Step | Commands of `tidewatch` | Its own gain |
|---|--:|--:|
| Before: 209 keys, one roster, seven times `init` and `node`, one gauge | 225 | |
| `keygen list` makes all of a machine's keys | 26 | 199 |
| `init --start` | 19 | 7 |

`keygen list` also writes a node's config, and the gateway's config names the list, which spares seven files and 200 tables. No row counts the copying of files, or installing the package. Under systemd a node still takes `init` and `systemctl`, which makes 26.
A test runs the manual's lines in ten folders, and counts them.

`init --start` only joins two commands. A node could instead take a blank stamp for its first start, with no `init` at all. But a backup from before that start would then vote a second time without anyone's word, so that was not built.

| Question | Chosen | Against the other way, all reasoned |
|---|---|---|
| Where do the facts come from? | The list. Parts give only keys | With facts in the parts, a new period would need a visit to the gateway |
| A row is gone | It is named, and stays | A filtered sheet would revoke most of a valley |
| A cell is empty | Nothing changes | A list with few columns would wipe the rest |
| What names a key's file? | The gauge's name | A column `id` is often the row's number, and sorting the sheet would swap keys |
| A gauge has no `device` | An error | With its name as the default, a misspelt column would leave every gauge silent |
| `1,200` | It needs the mark that the list's other numbers have | It is 1.2 km or 1,200 km |
| Not UTF-8 | An error with its line | A guessed code page would put wrong names into a signed roster |

The CSV library counts lines from where the last row ended, so the list counts its own. The library also takes an unclosed quotation mark to run to the next one, which in a column of notes would swallow whole rows unseen. That is an error here.

## The subscription

[An earlier entry](many-gauges.md) turned down one session for all, since MQTT acknowledges in order and one stuck gauge would hold up the rest. These ways round that were weighed, and only the last was built:

| Option | Against it |
|---|---|
| Acknowledge out of order, as each spool commits | The standard forbids it, and a stuck gauge's messages still fill the window |
| Acknowledge what a stuck gauge cannot take, and sign a gap | A full spool or a missing key would lose readings that a single gauge leaves with the broker |
| Hand messages straight to the spools, and park only those that are late | Two paths and a timer, of which the one that matters runs only on a bad night |
| Make every message durable in one folder, acknowledge it, and let each gauge take its own | Each message is written once more |

Messages that come together share one file and its two syncs. The file goes when every gauge has stored its own, so nothing is ever compacted. A spool commits the place of its last message with the rows, so a file that outlives a kill counts once.
The session's logic and the decoding are the single gauge's own. They were one struct, and were split where the folder now stands.

Four things in the first sketch were wrong, and were found by reading it, before it ran:

- It kept an unknown device's messages, and gave them to the gauge that later got that device. A sensor that is tried on a bench sees the floor 30 cm away, and would have logged a flood. They now go to a file for a person.
- It found a waiting message's gauge by its topic. A device that moved to another gauge would have taken the old site's levels along. A message now names its gauge.
- It noted QoS 0 for the whole session, so one stray publisher would have given every gauge a gap at each start. Each gauge now notes its own.
- It numbered the folder's starts by a counter. After a restore of that folder, new messages would have looked stored. The number is now at least the time.

A test found a fifth. A message that waited for a gauge whose row was then deleted, while its device went to another, was passed over without a word, since that other gauge had stored later ones. Such messages now go to the file too.

Messages without a time are refused. A single gauge answers a late one by beginning a new session, which here would cost every other gauge a gap. Both networks date every uplink.

## What it costs

One program ran both ways in turns, three times, under `benchmarks/many_gauges.py`, which checks every logged value. Its messages are short rows, not whole uplinks. [The benchmarks](../../benchmarks/README.md#gauges) have the method, and the worst runs.

| 4,000 gauges, 2,000 readings a second | A connection each | One subscription |
|---|---|---|
| Start, s | 7.7, 10.1, 7.3 | 5.8, 5.9, 6.3 |
| Descriptors | 8,015 | 4,017 |
| Cores at rest | 0.05 to 0.06 | under 0.01 |
| Cores at work | 2.3, 2.4, 2.3 | 2.9, 2.9, 2.8 |
| From row to receipt, median, ms | 60, 24, 24 | 41, 30, 40 |
| The same, p99, ms | 1,062, 53, 41 | 107, 81, 167 |

So the folder costs about a fifth more processor time, and some 15 ms. Memory is the same, at 78 kB a gauge. The gain is one session at the broker, and a start that does not open 4,000.

Offered 10,000 readings a second for 5 s, 4,000 devices had 3,760 and 3,060 saved a second, and 200 devices 2,870 in one run. With a connection each, 4,000 had 2,530 in one run. One more run of each way ran out of its time slot. What limits that was not traced: the publisher waits for each
acknowledgement, and builds shared the disk. It is over 500 times what 4,000 devices send at one uplink in 15 minutes. Making 4,000 keys took 19 s on that disk, and 0.2 s when they were there.

## What is left

The uplinks in the tests are written from the networks' formats, and go through Mosquitto. Neither network's own server was run.
A gauge that never stores, such as a revoked one whose device goes on sending, keeps its files for ever. If the subscription's own disk is full, all gauges wait, and the broker's queue holds their messages.
