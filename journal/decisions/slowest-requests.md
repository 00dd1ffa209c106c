# The slowest requests

A stress test had listed requests that take seconds. Each was run again before anything was changed.
Unless a line says otherwise, the figures are of four real nodes on a busy machine, with optimised builds in turns. Answers were compared by their hashes.

## The list of newest readings

4,000 gauges had logged over 2 million readings, and one in fifty had a clock that was an hour slow. An earlier reading of such a gauge could be newer, so a node's first `/v1/sensors` reads an hour back.
To skim those 4,100 pieces should take about 0.1 s. The thread rests for as long as it has worked, so a request takes twice its processor time.

| A step back | First request | Processor time |
|---|--:|--:|
| Reads one piece whole | 14.9, 16.6, 17.4 s | 7.5 to 8.8 s |
| Skims up to 64 pieces, if it follows on from the last. This had a log a fifth longer, for which the first row took 15.0 and 19.8 s | 15.8, 14.6, 15.8 s | 7.4 to 7.9 s |
| The same if it is near the last. The gauge that has come least far goes next, and datings are remembered (taken) | 0.49, 0.21, 0.45 s | 0.17 to 0.24 s |

**The wrong guess was that longer steps would be enough.** We built that from reading the code, and it gained nothing. A profile then put 72% into the search for the mark that dates a round, which reads up to a hundred pieces, and was made anew at each step.
The steps had also stayed short, since gauges at different places took turns. The three later changes were not measured apart.

To follow the log from every start would make the first request quick too, but would cost each node that work though nobody asks. It was not built.

## A light follower in dropped history

A new follower of three gauges began at index 0, and the nodes had dropped 2.36 million entries. A node borrowed every piece, four for each update, and had an archive search its snapshots again each time.
Now the archive finds those gauges' entries from one snapshot to the next. The node checks them against both snapshots' states, keeps them, and borrows only the pieces in which it looks for marks.

| On two cores, three runs each | Until the view is fresh | Nodes' processor time | Archives' |
|---|--:|--:|--:|
| Every piece is borrowed | 27.2, 25.8, 25.5 s | 7.7 to 8.2 s | 17.1 to 18.3 s |
| Only the gauges' entries | 2.8, 2.8, 2.8 s | 0.3 s | 2.2 to 2.3 s |

The rest is probably that an archive decodes and hashes a whole segment to prove one piece, which makes 0.25 s for each. So a day at 2,000 readings a second should still take three minutes, and a new gate is better started with `--from end`.
Gauges with over 8,192 numbers between two snapshots are read as before. To make `end` the default was rejected, since a follower would then leave out old alerts that it writes today.
The archives peaked at 266 MB in these runs, so [their memory](what-buckets-take-and-cost.md#a-serving-archives-memory) was no longer a fault.

## A quick radio gauge

Six gauges of 150 reported 15 times a second, while every sync took 120 ms longer. The firmware's window of 32 was suspected, but that holds only single receipts. The limit was one datagram of a dozen readings for each seal, and a seal took 0.9 s.
In `0e56125a`, a gauge may hand in 48 readings beyond the last that is proved. It does so only at a node that has served it, and on a link that is not thin. An acknowledgement does not lengthen that node's turn.

| Simulated, three seeds | p99 | Bytes a reading |
|---|--:|--:|
| One datagram | 7.2, 7.0, 7.2 s | 877 to 896 |
| Up to 48 readings | 3.4, 3.7, 3.2 s | 847 to 884 |

**It still misses 3 s.** By the code, a gauge leaves a node that has not sealed within 0.6 s, and new readings wait until the next node has proved the old ones. That wait is what passes liars, so we left it.

**The change was taken back,** because a fault test showed its price. With five readings a second over 300 ms and 20% loss each way, the p99 of ten seeds was 5.4 to 9.2 s before it, with a median of 6.1, and 6.9 to 8.9 s with it, with a median of 7.5.
Each further datagram costs such a link a round trip before the receipt is asked for, by our reading. Slow and lossy radios are commoner than gauges that report 15 times a second. Going on only where the round trip is short was not tried.

That test ran one seed, which still took 9.2 s without the change. Of 40 seeds, 4 took over 7 s at `ead3df92` and 6 do now, with medians of 5.5 and 6.0 s. The test now runs those 40, and allows 8. The change above, with 13 of 24, would fail it.

## A month as a table

`history --step` read a month of one-minute readings from 50 gauges, without AVX-512, on twelve idle cores.

| Entries come as | Time | The client's processor time | The nodes' |
|---|--:|--:|--:|
| JSON | 3.50, 3.95 s | 8.6, 9.2 s | 4.4, 4.4 s |
| Borsh | 2.98, 2.84, 3.08 s | 7.6 to 7.9 s | 3.5 to 3.7 s |

**It misses the aim of 1 s.** Over 5 s of the client's time is for 2.15 million signatures, which we keep. A node reads a piece again for each gauge in it, on one thread, and copying and checking those pieces is its largest cost.
One request for many gauges would save most of that, and was not built. Only four of the twelve cores were busy, and we did not trace why.

## Left as they were

- **An export to a broker 60 ms away** carried 162 entries a second. Mosquitto's 20 unacknowledged messages bound one connection at 333, so [`--spread`](wary-rules.md#a-far-broker) stays the only cure.
- **A node that is cut off again and again** had served 7.9 s late, in a run whose scenario was not kept. Five simulated scenarios of 40 and 89 nodes, with cuts of 1 to 4 s and gaps down to 0.3 s, gave a worst p99 of 0.7 to 1.6 s. It is not explained.

## All the other reads

We timed 22 paths and 13 commands once on the month, which was logged as one backlog. The worst was again `/v1/sensors`, which gave 503 after 30 s, with `/v1/gauges` at 8.3 s. With the taken design that list took 3.0 s, in one run.
Next came those that read the whole log, on two cores: `audit` took 11 s, and `tail --from 0` 6 to 8 s, even for one sensor. Evidence of three gauges took 1.5 s to make and 1.2 s to verify. All else took under 0.7 s.
