# Building the checker, the simulator and the swarm

[docs/simulator.md](../../docs/testing.md#the-simulator) says what they do. This says why. Times are from a 32-core machine that was
busy with other work, which made them up to twice as long.

## A record that travels

**The problem.** A drill on 40 machines must be judged as one, from under 1 MB a machine. Its receipts alone are some
6 MB a machine.

Each machine checks signatures and paths where it sees them, and holds all its evidence against the log that its own
nodes end with. Only the outcome travels, with 12 bytes a reading: when it was due, when it was saved, and its index. If
all nodes then end with one root, all evidence agrees. The wait until *seen* is joined by index afterwards, so the
machine of a watched node need not know when a reading was due. Histograms would have been smaller, but cannot give
that join, nor a node's catch-up against what other machines had saved.

A watched node that is dead for a reading's whole wait would count as a wait of 0, once its absence is left out. With a
quarter of the valley killed that flatters the median, so such pairs are not counted at all.

## Many threads, one result

Nothing crosses a link faster than the shortest delay, so each node runs alone for that long, 5 ms in `valley.toml`.
Letters are ordered by time, sender and serial number. A test compares whole reports on one thread and on three.

## The real store at 4,000 nodes

**The problem.** The log of `valley.toml` is 25 MB, and 4,000 copies do not fit in memory. We planned a second, shared
store for big valleys, with no journal. That would have been a second implementation to keep true.

Correct logs are the same bytes on every disk. So every three seconds each memory disk drops the pages that it has in
common with the fullest one, which took about 20 lines, and every node keeps the real store.

| Run, on 8 threads | Processor time | Memory | p99 saved |
|---|---|---|---|
| `valley.toml`, 1,000 nodes, at `aa47caa` | 3,340 s | 11.9 GB | 736 ms |
| The same cut to 6 s of load, 4,000 nodes, a little later | 1,300 s | 26 GB | 925 ms |

The time goes where a real node's would: erasure coding, hashing and allocation. The stand-in for signatures does not
show in the profile.

## Watching votes on the wire

We first meant to watch each node's keys for two signatures in one slot. That accuses the innocent: a vote that is
signed, and lost in a power cut before it leaves, may rightly be cast otherwise. So the watch reads what is sent.

## Is the swarm awake?

Its first 4,572 seeds found nothing wrong in the protocol, which proved little. So we planted bugs, and noted the first
seed that caught each.

| Planted bug | At first | What we changed | Then |
|---|---|---|---|
| A quorum one short; no signature check; numbers skipped or reused | seeds 2 to 18 | | |
| No sync before a vote; votes or certificates not journalled; answers before catching up | seeds 2 to 13 | | |
| *Passed* taken as skip | seed 583, and only because nodes' heads are compared: no seal forms, so no reader sees it | | |
| The journal pruned, the log never synced | seed 561 | No run filled a 1 MB segment, so nothing was ever forgotten. Seeds now draw small segments. | seed 39 |
| A stall lifts a wiped node's fence | not in 635 seeds | It mostly repeats its old votes by luck. Now any vote below its old ones fails. | seed 120 |
| A lost journal taken as empty | not in 1,500 seeds | Peers show the node a vote that it forgot, which saves it. With that check out too: | seed 120 |

It did not catch two subtle changes to the ordering rule in 635 seeds, nor a fence forgotten in a second crash in 1,500.
The model check and the scripted executions catch those, and the swarm does not replace them.

Our first runner counted any failing seed as a catch, and so credited four bugs to a seed that failed without them.
`mutants/run` checks the untouched code first.
