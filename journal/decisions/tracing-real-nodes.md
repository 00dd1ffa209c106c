# Tracing real nodes, and giving simulated ones stalls

## The problem

Only the simulator could say where a reading's time went, and it had been wrong about real nodes before. On 1,000 of them it missed half the bytes across a backhaul, and a node that was throttled on links with no cap.
A first trace of real nodes was a patch with an environment variable, a file for each node and a script. It showed rounds, but not what happened to a reading before its round, which in a flood was most of the tail.

## The trace

Every correct node of a drill has a tap around its engine, as a liar has its mask. Four times a second it hands a slip to the drill, over the pipe that its costs already take. The record holds the machine's slips, and the judge draws the tables. The simulator uses the same tap, so the two can be compared line by line.

| Question | Chosen | Passed over |
|---|---|---|
| Where to look | At the messages, from outside | Counters inside the protocol would be cheaper, but would ship in every node, and differ between the designs that they are to compare |
| Reading a datagram twice | The ordinary decoder | A parser that skips shards would have saved about a third of the cost below, and would have to follow each change of the wire |
| Clocks | Each machine's steady clock, from the load's start, on which machines agree within one trip | Their wall clocks agree only within tens of milliseconds |
| Readings | Up to about 20,000, picked by sensor and number, so that all nodes follow the same ones | All of them would be 600,000 in a flood |
| Shares of time | The thread's counters at each round's first shard and at its seal | Samples by the second cannot tell the first 90% from the last tenth |
| Sending | A transport around the shim | A hook in the shim |

**What it costs.** We profiled 50 real nodes at 2,000 readings a second, with the trace and without. The tap, its decoding, its JSON and their allocations had about 1.7% of the samples, which is 1.5 ms a second, or under a hundredth of a fifth of a core.
Three pairs of runs in turn gave 89 to 98 ms a second with it and 85 to 90 without, on a machine whose speed drifted by as much. Their p99s were 305 to 313 ms, and 303 to 314. The records of 1,000 nodes on 40 machines are 13 MB for 60 s.

**One thing that we got wrong.** The judge first drew the liars again from the scenario, and called a lying author correct. Liars that are aimed at authors depend on the roster, so the record names them.

**What it cannot see.** Liars are not traced, so a reading that a liar passed on has no early legs, and their bytes are missing. A vote that goes to nobody has no time. A node that is killed loses its last half second. Dismissals are timed by the nodes' status, to a quarter of a second at worst.

## Stalls

The trace counts how late a node's timers are served. They fall due at all sorts of moments, so that is how long any input waits. A simulated node was never late by a millisecond.
A scenario's `[[stalls]]` gives each node spells in which it does nothing. Equal time goes to each doubling of their length, which has three parameters and fits at the first try:

| Timers late by at least, % | 2 ms | 3 | 5 | 7 | 10 | 15 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 100 real nodes on ten cores | 18 | 11 | 5.5 | 2.9 | 1.2 | 0.3 | 0.1 |
| Simulated, with 0.4 of the time in stalls of 1 to 15 ms | 18 | 12 | 6.6 | 3.6 | 1.2 | 0 | 0 |
| 1,000 real nodes on 40 virtual machines, whose hosts withheld 7% | 29 | 7.6 | 2.7 | 1.6 | 0.8 | 0.4 | 0.2 |
| Simulated, with 0.08 in stalls of 1 to 35 ms | 19 | 3.9 | 2.5 | 1.9 | 1.2 | 0.6 | 0.3 |

Real nodes take the same key. Their protocol's thread sleeps, so like stolen time it does not count as a wait for a core.

## Does the simulator match then?

These are of `rough-sites` on 100 nodes with 1,500 gauges, for 28 s, at `7d9e9739`.

| | Three real runs | Four simulated | Four with stalls |
|---|--:|--:|--:|
| p99, s | 2.1, 2.1, 5.0 | 2.2, 2.3, 2.7, 3.0 | 2.1, 2.1, 2.8, 6.1 |
| Nodes throttled at most, % | 1, 3, 41 | 0 to 4 | 0, 1, 1, 40 |
| Correct authors dismissed | 5 to 6 | 2 to 6 | 5 to 6 |
| Mbit/s across the middle | 16.6 to 17.4 | 17.8 to 19.9 | 18.0 to 18.5 |
| Of that, probes | 3.5 to 3.7 | 3.5 to 3.8 | 3.4 to 3.9 |
| Rounds | 126 to 153 | 161 to 176 | 154 to 167 |

**We expected stalls to explain the bytes, and they do not.** The simulator matched those with and without them. The twofold excess on 1,000 nodes is gone since the drill's routers were rewritten. In one run each of `ten-sites`, 1,000 real nodes sent 20.8 Mbit/s across the middle and 375 kB/s each, and simulated ones with stalls 21.7 and 374, in 8 s of load.
Their p99s were 554 and 470 ms. Trouble was compared only on 100 nodes.

With stalls one seed also shows the false throttle that makes the bad real runs, but one seed of four is little evidence.

Simulated nodes still never put rounds off for want of a processor, so they run a tenth more rounds than real ones on full cores. Nor do neighbours stall together, as those on one virtual machine do.
