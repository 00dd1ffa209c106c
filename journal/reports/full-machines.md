# The overlay on full machines

The overlay and the congestion controller were designed in the simulator. We then ran them as real processes on one machine of
32 cores without AVX-512. We wanted `valley` no slower and no dearer than at `d59622b`, a p99 of 3 s under attack at 200 nodes, and of 1 s
in `valley` at 400. **The last was missed by far, and the best figures below need a change that we did not keep.**

Most runs are shortened copies, in which the start weighs more. In those under 60 s, `valley` kills its quarter at 8 s, not 20. At 200 nodes
`lurking-authors` has `key:66`. Each figure is one run, and [the summaries](../../benchmarks/reports/full-machines.jsonl) have them all. Waits are
in ms, and CPU in ms a second for each node. No run lost a reading or broke any promise but timeliness.

## The first picture: `feefe0b`, 25 s

| Case | p50 | p99 | CPU | kB/s | Datagrams/s |
|---|--:|--:|--:|--:|--:|
| `valley`, 100 nodes, `d59622b` | 244 | 529 | 158 | 565 | 832 |
| `valley`, 100 nodes | 240 | 530 | 170 | 571 | 1,054 |
| `bare-quorum`, 200 | 7,781 | 24,730 | 122 | 650 | 873 |
| `lurking-authors`, 200 | 5,579 | 14,123 | 124 | 808 | 1,318 |
| `valley`, 400 | 9,553 | 27,916 | 81 | 524 | 812 |

The host withheld up to 8% of the cores' time in these runs, and about 1% at most in the later full ones, so not all of the later gain is ours.

**We expected the controller to take a busy processor for a full link.** It mostly did not: the median node's rate stayed at 4 to 7 MB/s,
and the lowest that we sampled was 0.6. Nor was it the disk, where a sync took 1 ms. Profiles and counters showed this:

- Ed25519 takes over a quarter of a full machine. Every node verifies every reading, and fewer rounds do not change that.
- Slow but correct authors are dismissed, and their readings are carried and verified again. Repeats were 1 to 2% of a healthy valley's
  entries, 17% in `lurking-authors`, and up to 70% in a collapse of 132 nodes on 8 busy cores.
- In that collapse nothing was sealed for over 10 s. After 4 s the time that seals took is forgotten, which shortens the timers just then.
- The drill itself starves. At 400 nodes its 16 threads waited for a core 4 to 7 times as long as they ran. In one run the nodes' own median
  wait was 1.0 s, and the gauges' 4.6 s. We left the drill as it is.

## What we tried

The *trial* had the first four options at once, and ran for 18 s. It gave `bare-quorum` a p99 of 2.3 s, and `valley` at 400 nodes 14.7 s.

| Option | Result | Kept |
|---|---|---|
| Remember each sensor's last verified entry | Saves repeats, at the cost of 4,096 entries in memory. The trial remembered all entries. | yes |
| Do not verify a vertex that is already certified | About 1% of entries come so late. | no |
| A larger cap on vertices, so that long rounds are fuller | Vertices did average 40 to 58 kB in long rounds, against caps of 48 and 60. But `starve` uses the cap too: simulated, with the longer rests, its p99 went from 1.3 to 1.8 s. | no |
| Longer rests between steps | See below. | no |
| A period of 3 seals' time, not 1.5 | `bare-quorum` 2.7 s against 2.3, and `valley` 12.5 s against 14.7. | no |
| A period as long as a round takes to close | `lurking-authors`: p50 1.4 s, p99 3.7 s. | no |
| Nodes at a lower priority than the drill, as a diagnosis | `bare-quorum` 2.2 s against 2.3. | no |

We did not try removing the second check of a reading at the node that takes it, or the pairings that measure the margin.

## Longer rests: good on a full machine, bad under attack

The protocol's thread rests a hundredth of the pace between steps. We tried a fiftieth of the log's lag, taken as one to three paces.
These runs are of `a98bf7e` with that change, which `352c855` keeps. `valley` at 100 nodes ran for 30 s, alternately with `d59622b`, whose figures come first.

| Case | p50 | p99 | CPU | kB/s |
|---|--:|--:|--:|--:|
| `valley`, 100, seed 31 | 249 / 239 | 541 / 511 | 156 / 147 | 560 / 570 |
| `valley`, 100, seed 32 | 237 / 240 | 419 / 416 | 150 / 148 | 560 / 570 |
| `valley`, 100, seed 33 | 245 / 248 | 511 / 536 | 146 / 144 | 555 / 564 |
| `bare-quorum`, 200, all 120 s | 553 | 1,196 | 122 | 719 |
| `lurking-authors`, 200, 60 s | 1,156 | 3,550 | 116 | 819 |
| `valley`, 400, 60 s | 2,789 | 10,598 | 80 | 489 |

The simulator, with a core for each node, shows the price:

| Case | `a98bf7e` | With longer rests |
|---|---|---|
| `lurking-authors`, 200 nodes, 40 s, seeds 1 and 2: p50 | 617, 535 | 896, 769 |
| The same: p99 | 2,160, 1,949 | 2,936, 2,170 |
| `stolen-keys`, 30 s, seeds 1 to 6: p99 in s | 4.2, 3.4, 3.2, 2.4, 2.5, 3.3 | 2.8, 2.6, 2.6, 3.1, 2.5, 2.4 |

Liars can make the log lag while the processors are idle, so lag is the wrong signal, and we did not keep the change. A fixed fiftieth of the pace,
or a rest that follows the thread's own wait for a core, is the next thing to try. `a98bf7e` alone has not been timed on real nodes.

One seed says little in these cases. We first blamed the larger cap for a p99 of 4.4 s in `stolen-keys`, and then saw 4.2 s without it.
`hamlet` gave 23.0, 3.3, 2.9 and 2.0 s on seeds 1 to 4 at `feefe0b`, and 2.5, 2.2, 8.1 and 2.8 s with the remembered entries.

## Afterwards

We tried both on four machines of 8 cores, for 30 s, with the node of `8a457ce`. The figures are p99s in seconds, with the seed in brackets. Each seed had its own machines.

| Rest between steps | `valley`, 400 nodes | `bare-quorum`, 200 |
|---|---|---|
| The earlier gossip | 7.6 (3) | 1.15 (2), 1.29 (3) |
| A hundredth of the pace, as it is | 8.6 (1) | 2.97 (1), 1.14 (2) |
| Three hundredths | 7.0 (1), 6.7 (2), 8.0 (3) | 1.20 (2), 2.35 (3) |
| Twice the thread's wait for a core | 4.1 (1), 7.7 (2) | 1.24 (2) |

Neither is clearly better, so neither was kept. At 400 nodes the earlier gossip does about as badly here. Runs are missing because a drill that starts just as
another ends on the same port can hear the old one, and stop.
