# A burst on too few cores

## The problem

[The quiet audit](../reports/independent-check.md#after-resting) wakes a resting valley with 3,995 readings at once, each on a new connection. With seven nodes and all the clients on two cores, two runs of twelve missed 3 s.
On four cores the p99 was 0.6 to 1.1 s.

A profile of such a burst showed both cores full. The clients took 40% of the time, and the nodes' HTTP threads a quarter, spread thinly over allocation, parsing and the kernel. Most of the
rest went to the pairings that verify votes. The protocol's threads got the processor whenever they asked, so seals stayed quick, and [the pace](../../docs/protocol.md#timers) never slowed. Rounds began 40 times a second and
carried about 30 readings each, while the other threads starved.

## Options

These are runs of the burst alone, on two cores, with five or six at a time on one machine. Rows in one block ran side by side, and only they can be compared.

| | Runs | Median p99, s | Over 3 s | Nodes' median processor time, s |
|---|--:|--:|--:|--:|
| As it is | 3 | 2.4 | 1 | 3.7 |
| A pace of 50 ms at least, not 26 | 3 | 2.5 | 1 | 4.2 |
| A pace of 100 ms at least | 3 | 1.9 | 1 | 2.2 |
| | | | | |
| As it is | 8 | 3.0 | 3 | 3.9 |
| Between rounds, a node leaves 8 times as long as it has lately waited for the processor | 8 | 2.3 | 1 | 3.0 |
| The same with 20 times | 8 | 2.2 | 0 | 2.6 |
| | | | | |
| As it is | 8 | 2.3 | 2 | 3.2 |
| 20 times, but a node begins a round as soon as any author has written in it (`f8500ef`) | 8 | 2.0 | 1 | 2.6 |
| The same with 40 times | 8 | 2.0 | 1 | 2.6 |

A longer pace slows every small valley that has processors to spare. The rule of 20 times had a cost too: 16 nodes on four cores had a p99 of 0.8 s in both runs with it, against 0.5 and 0.8 s without. We took that to be
nodes falling out of step, since each has its own wait. The variant that follows the first author cost that valley nothing in six runs, so we committed it, and later took it back.

## Why none was kept

A second reader (a model) then showed, by calculation, that this variant could be turned against correct authors. Nodes that do not write have less to do, so they would keep the usual pace, run three rounds ahead, and time out on the
authors. A liar could bring that about by giving its vertex only to them. And vertices were still sized for the short rounds, so a thin link would have carried several times less, just when it was needed.
To protect the authors, every timeout for an author would have to grow by 160 ms or more, which doubles the cost of a failure in a small valley. That is too high a price for saving a sixth of the nodes' work on an overfull machine.

So **the miss stands.** The pace may depend only on what all nodes see alike, such as slow seals. Here the seals stay quick, so the nodes have no common sign of the overload. Even a pace of 100 ms missed once, when the clients alone took 2.5 s of processor time.
For seven nodes and 4,000 clients, four cores were enough, and two were not.
