# The fetch: parity, several targets, and laggards that are short of processor time

## The problem

[One window](laggards.md) had ended the laggards' livelock, but a fetch over a long path still left its link idle. And among 1,000 real nodes, the last node of `rolling-reboot` took 13.8 s to catch up, against a limit of 10.

We expected one cause for both. The records of that run showed another. Of 844 catch-ups the median took 1.9 s, and the 14 slowest were all on one machine of 24. That machine was 93% busy, and the others 65 to 82%.
Its median was 5.4 s, and no other's was over 2.3 s. So those nodes were short of processor time, and not of bandwidth.

[`busy-machine`](../../scenarios/busy-machine.toml) shows this in the simulator. In a trace, a starved node took 0.85 s for each step. It went on decoding, checking and relaying vertices that were too late to echo, and fetched the same entries afterwards.
Its own lateness had stretched its timers, so it began to fetch only seconds later. It never left the rounds in time, since that took a queue on its link.

Traces of long paths showed three more things. A piece took four round trips at 20% loss, the last two for one fragment. A dead peer held a piece for four retries. And the link stood idle at the end of each target, after which the node was again too far behind.

## The design

- **A piece has Reed-Solomon parity.** It is asked for with whatever room the window has left, so a long fetch pays for little of it. Each request goes twice, and is answered once. This replaces the doubling of a piece's last fragments.
- **A fetch has several targets.** When all is asked for, and the DAG could not go on from the last target, the newest seal is added. The log is published at each.
- **A silent peer loses its piece after one request,** unless the link has lately had a queue. Each fragment keeps its sender, so a liar's leavings no longer cost the next peer's fragments.
- **A laggard whose steps are late leaves the rounds,** as one behind a queue does, and takes no shards meanwhile. A fetched entry costs a hash, and one in a vertex a signature's check. As before, only new seals keep it out.
- **A sealed round is fetched after a second,** however long overload has made the timers. Repair still gets its round trips on a long path.

## What failed

The switches for these trials are in `3409ef4d` and `c1231339`.

| Tried | What happened | Now |
|---|---|---|
| Leaving the rounds only once the DAG has forgotten the log's next round | That is 3 s too late. With 36 nodes, the seen p99 was 5.8 s against 5.3 s with no rule | After about half a second: 1.7 s |
| Leaving a silent peer after one request on any link | Answers wait at peers whose links are full, and were then sent twice. `thin-backlog` missed in 2 of 64 seeds, against none | Three times as long for 4 s after a queue |
| A test with a twentieth of a core for each starved node | They catch up in 6.6 s against 11 to 16, but readings are seen in 2.5 to 3.2 s. Receiving what peers push takes over half of such a node's time | That is a known issue, and the passing test has a twelfth |

These are 64 seeds of `thin-backlog`, with the last second whose readings were seen over 3 s late. Its limit is 35.

| On top of the first form | Mean | Worst | Seeds missed |
|---|--:|--:|--:|
| The old fetch instead | 27.8 | 35 | 0 |
| Nothing | 28.1 | 43 | 2 |
| Full parity for the rest of the first piece | 28.1 | 38 | 3 |
| More patience after a queue | 27.8 | 36 | 0 |
| A node that is far behind stays out of the rounds for longer | 28.2 | 37 | 2 |
| A fetch begins after a second | 28.1 | 38 | 4 |
| All four | 27.6 | 33 | 0 |

With all four, none of the test's 127 seeds missed, and one of 64 new ones did. So `thin-backlog` is no better than it was. In its slow seeds the three peers' uplinks are full, and give the laggard about 30 kB/s in all.

## The question for 1,000 nodes

Do real laggards on a full machine come back within 10 s, and does the quorum miss them while they are out of the rounds? Real nodes check large vertices on other threads, which the simulator does not model.
