# A thousand gauges in one process

## The problem

An authority's loggers mostly report to one server, as files or through one broker. `c020446c` needed a process for each of them.

## The options

| Option | For 1,000 gauges | How known |
|---|---|---|
| A process for each, under a template unit | One takes 14 MB, 5 threads and 17 descriptors. So 5,000 threads, a connection from each to a quorum, and each seal verified again by each gauge | One was measured, and the rest is arithmetic |
| A task for each, with its own spool and its own session at the broker (chosen) | [The guide has the figures](../../docs/gauges.md#install-a-real-one) | Measured |
| One spool and one session for all | Fewer syncs and sockets. But MQTT acknowledges in order, so one gauge that cannot store would hold up all, and no gauge could be moved to another machine by its folder | Reasoned |

The gauges share their connections to the nodes, their verified seals, and 32 threads for the disk. A single gauge runs through the same code, as a list of one, and one struct holds both its options and a config's keys.

## Failures

A slip in the config, or two gauges with one key, stops the start, since it is not known whose rows would go under which sensor. A missing key, a revoked sensor or a wrong declaration costs only its own gauge:
after a reboot in a flood, the other 999 must come up. A gauge that fails later is started again, as its service manager would have done for a process.

## What it showed

We expected the syncs to be the limit, and at 500 readings a second they were not, on a server's disk. No SD card was tried. Followed files cost a tenth of a core at rest and about 0.2 s of the wait, since each is polled four times a second.
The valley had four nodes, so the connections to a large one were not measured.
