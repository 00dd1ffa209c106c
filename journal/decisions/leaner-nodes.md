# How can a node at the usual load be quicker, cheaper and smaller?

On 1,000 real nodes `valley` [had become worse than in 0.1.0](calm-round-at-full-size.md): a p99 of 0.62 to 0.70 s against 0.55 to 0.59, 77 ms/s against 69, and 61 MB against 41.
[The pairings](pairing-in-lanes.md) and [full machines](slowing-down.md) have their own files.

## The wait

These are single runs of 45 s on 1,000 nodes and 24 machines with AVX-512. The calm figure is the median of the seconds' p99s.

| Program | p99, ms | Calm | CPU, ms/s | kB/s |
|---|--:|--:|--:|--:|
| 0.1.0 | 687 | 621 | 71.8 | 449 |
| `79f2c95c`: pairings in lanes, and seals that no longer stretch calm rounds | 691 | 593 | 72.2 | 384 |
| The same at a pace of 160 ms | 599 | 536 | 78.8 | 411 |

Above 128 nodes a seal takes two more hops, and the pace took that for overwork. By the counts of saved readings, rounds were about 235 ms apart after the kill, and are now about 215. The second row ran first on fresh machines, and its first second took 947 ms.

**We expected cheaper pairings to shorten the wait, and the median stayed at 405 ms.** The pace is what moves it, so the default is now 160 ms from 256 nodes on.
That buys 9 ms of p99 for each ms/s. [Longer rests](calm-round-at-full-size.md#the-cause) sell one back for 3 to 6 ms, so at 1,000 nodes the rest is now 3 ms.

**One later run did not bear that out.** With both changes and other work, on other machines and with no 0.1.0 beside it, `valley` took 683 ms, 598 in calm seconds, and 72.2 ms/s. Its first second took 550 ms, and its peak was 44.9 MB.
Before the kill the median was about 370 ms, but from the fifth second the p99 rose from about 510 ms to 600. We have not traced that. The longer rest, less parity and a second sync all came together, and should be run apart.

## Memory

The peak came in nodes that had restarted. Checkpoints [are further apart](checkpoint-spacing.md) than in 0.1.0, and a replay held each entry in its vertex, its shards, the tail and the log at once.
It now logs eight seals at a time, and codes only the shards that peers can still ask for. Our first draft would have stopped when the log backed up, and then forgotten the rest. A test now guards that.

The erasure code's library kept 8 MB of tables. With AVX2 we now make each as it is used, and the parity is the same.

These are MB in one run each of seven nodes with five lanes and a pace of 200 ms, of which one restarts after 19 s.

| | Private | The program's pages | Peak of any node |
|---|--:|--:|--:|
| 0.1.0 | 21 | 13 | 37.5 |
| Before | 23 | 21 | 62.6 |
| Now | 14 | 21 | 44.0 |

What is left above 0.1.0 is the program, which has grown from 16 to 31 MB. Nodes on one machine share those pages.

## What did not pay

In `bc3546fe` each node of one valley drew its own switches. The figures are the ms/s that each saves on the protocol's thread, fitted over all nodes. Allow 0.5 either way.

| Change | 33 nodes with AVX-512, three runs, of 47 to 56 | 220 without, two runs, of 73 to 78 | Kept |
|---|--:|--:|---|
| No step for a known certificate, or a shard that ends no vertex | 0.5 | 0.5 | no: a list of what matters |
| Each thread keeps its freed blocks of up to 4 kB | 0.9 | 0.7 | no: an allocator of our own |
| Huge pages for the heap | 1.4 | 0.9 | no: more memory |
| A heap that is seldom trimmed | none | 0.4 | no |
| A rest of 4 ms, not 2 | 2.8 | 2.9 | in part |

The profile had promised four times as much for the first two, and [we had been wrong in that way before](cpu.md). Our guess is that their time is cache misses, which the next code to touch the data then takes.

At this load each datagram goes to another peer, so GSO gains nothing. It was kept for runs of 16 or more, and removed in `a7348159`, since a host loses such a run whole. `sendmmsg` went, since its headers' allocations cost about what it saved.

## Half of 0.1.0's processor time is missed

These are three seeds each of 26 s, in turns, without AVX-512. The cores were too few: 0.1.0 kept them 86 to 91% busy. So the gain at 100 nodes is that of [slowing down](slowing-down.md), and **small valleys gain nothing on such a CPU.**

| Scenario, nodes and cores | 0.1.0: p99, ms | CPU | `0fb07cfa`: p99 | CPU |
|---|---|---|---|---|
| `valley`, 4 on 2 | 331, 337, 380 | 319, 300, 300 | 407, 381, 391 | 301, 304, 305 |
| `valley`, 16 on 4 | 818, 1,009, 965 | 180, 173, 174 | 1,044, 1,100, 985 | 181, 182, 182 |
| `valley`, 100 on 14 | 3,277, 3,107, 2,375 | 116, 115, 116 | 1,063, 871, 957 | 94, 94, 93 |
| `cheap-node`, 100 on 12 | 2,600, 1,801, 1,997 | 95, 93, 92 | 960, 902, 938 | 77, 77, 77 |

The next are with AVX-512, on four cores that other work kept full, for 23 and 15 s. The program is the one of the memory table. The median at four nodes is lower, and nothing else is clearly better.

| Scenario and nodes | 0.1.0: p50, ms | p99 | CPU | Now: p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| `valley`, 4 | 115, 96, 109 | 592, 276, 305 | 304, 338, 309 | 89, 91, 90 | 346, 323, 349 | 321, 355, 313 |
| `valley`, 16 | 308, 294, 265 | 1,142, 922, 1,198 | 170, 184, 172 | 258, 211, 287 | 820, 1,061, 1,102 | 177, 179, 140 |
| `cheap-node`, 32 | 322, 350, 648 | 722, 703, 1,407 | 79, 82, 73 | 482, 587, 606 | 795, 1,090, 992 | 75, 70, 69 |

A small valley's pace follows its seals, so it probably spends a saving on more rounds. We have no run of these sizes on cores with room.

With AVX-512, a node among 33 spent its ms/s on HTTP (12), steps (12), Ed25519 (8.5), the kernel (8), BLS (5), ordering and the trees (5), the disk (3), link tags (2.5), shards (2) and relaying (2).
No part is large enough that mending it would halve the whole. That would take fewer rounds, or fewer signatures for the readings.

`benchmarks/cpu.py scenarios/valley.toml --nodes 4,16,100 OLD NEW` repeats such rows, under `taskset` for fewer cores.
