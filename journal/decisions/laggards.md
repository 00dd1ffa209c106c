# Laggards: one window, and sync-only mode

## The problem

Among 1,000 real nodes in a flood, the nodes of one machine served nothing new for over two minutes. There were two causes.

**The drill turned a real delay into loss.** The shim gave its modelled downlink each datagram's planned arrival. One that came on time moved the queue's clock to the present, and any that the real network had held up
for 250 ms then seemed to find the queue full. Arrivals now never go back in time. By reading, a small error is left: held-up datagrams between two timely ones count as one burst.

**A laggard kept its own link full.** A surge filled the queue, so shards came late. Repair asked for four times what was missing, and again before the answers could come. The fetch repeated its requests too.
The node went on voting, so its peers went on pushing. The old cure, a *hush* message to every peer, was off above 128 nodes, and one prompt reply prevented it.

[`deep-queue`](../../scenarios/deep-queue.toml) shows this with 30 nodes. Five have a downlink that the usual load fills to about 80%, with a queue of 800 ms. A surge lasts from 4 to 8 s, and the load until 26 s.

## The design

Repair and the fetch share one window and one timer (`peers/inflow.rs`). If the rounds still overrun the link, the node leaves them (`sync/sync_only.rs`), and its peers pass over it by the rule that they have for the dead.
[The protocol](../../docs/protocol.md#gossip) has the rules. The commit is "Give repair and the fetch one window, and let a laggard only sync".

These are real processes with cores to spare, in three seeds, old and new in turn. Both have the mended shim, and the new one also has [the rules for overload](spare-work.md).
*Level* is when the last reading was seen that was over 3 s late. The p99 leaves out the readings from 4 to 12 s.

| `deep-queue` | Level at, s | Seen p99, s | Saved p99, s | kB/s | Datagrams/s |
|---|--:|--:|--:|--:|--:|
| Before | only after the load | 14.4, 14.4, 14.3 | 0.38, 0.38, 0.37 | 251 to 266 | 564 to 591 |
| After | 15.0, 15.3, 14.5 | 1.8, 2.1, 2.0 | 0.35, 0.36, 0.55 | 207 to 234 | 506 to 545 |

In one simulated seed of `large-deep-queue`, 132 nodes were level at 11.8 s against 18.8 s, and 400 nodes at 9.3 s. No valley of 1,000 was run.

## What each part gains

These are four simulated seeds of `deep-queue`, as the median and the worst, on a version just before the last tuning.

| | Level at, s | Seen p99, s | kB/s | Datagrams/s |
|---|--:|--:|--:|--:|
| Before | after the load | 14.3; 14.5 | 255 | 571 |
| The window and its timer alone | after the load | 14.3; 14.5 | 247 | 570 |
| Sync-only mode alone | 24.5; 26.5 | 3.7; 4.5 | 225 | 519 |
| All but the limit on spare shards | 19.9; 26.4 | 2.7; 2.9 | 214 | 516 |
| All but the timer that follows the queue | 16.9; 20.1 | 2.8; 3.4 | 209 | 507 |
| All but cutting the window | 15.4; 15.8 | 2.2; 2.7 | 211 | 511 |
| All | 14.5; 16.5 | 1.7; 2.7 | 211 | 517 |

## The fetch

One simulated node returns from 20 s away. These are the seconds until it is level, as the median and the worst of three seeds.

| Link | Readings missed | Before | After |
|---|--:|--:|--:|
| 1 Mbit/s, 10% loss | 2,300 | 3.1; 3.7 | 3.7; 3.8 |
| 10 Mbit/s, 10% loss | 38,000 | 5.4; 6.1 | 4.0; 4.3 |
| 20 Mbit/s, 15% loss, three liars of 13 | 38,000 | 2.6; 3.0 | 2.3; 2.4 |
| 50 Mbit/s, 15% loss | 77,000 | 1.7; 1.8 | 2.1; 2.1 |
| 10 Mbit/s, 20% loss, round trips of 450 ms | 23,000 | 11.1; 22.1 | 11.7; 12.4 |

So two rows are worse. With the start included, the fetch uses about three quarters of 10 Mbit/s and three fifths of 50. On the long path a trace showed that each target ends with three or four round trips
for lost fragments, in which the link is idle. Parity for pieces, or asking beyond the target, should cure that, and neither was built.
The median p99 of `needed-laggard` went from 8.9 to 7.5 s, and the time to resume in `far-regroup` from 5.8 to 5.6 s. Both still miss.

## What failed

All of these were simulated, in three to ten seeds each. The design's first form is `19143c4c`, and the last row is `a8e052aa`.

| Tried | What happened | Now |
|---|---|---|
| Timing shards and fragments as well as probes, against the node's own best round trip | They wait at their senders too. With all links full, windows collapsed and nodes left the rounds for nothing: `thin-strikes` was seen in 12.4 s against 6.6 | Only probes are timed, less their wait on the way out. A delay that most peers report too is no queue |
| Entering the mode on late answers alone | A path that turns long looks like a queue: `satellite-one` missed in 6 seeds of 8, against none | The node must lack most rounds, and the delays must be uneven |
| Waiting for one and a half delayed retries first | That cured the satellite, and took `flapping` from 2.6 to 3.4 s | Dropped |
| Keeping any node in the mode that is far behind | On round trips of 450 ms a fetch never gets close: level in 21 s against 11 | It takes a queue or a full window |
| Spare shards as soon as the queue had gone | A returning node repairs whole rounds, and filled its link again: level at 18 s or later | None for 4 s after a queue |
| Ignoring pushed shards in the mode | Seen p99 2.1 s against 1.5 | They are used, and not relayed |
| Asking for a quarter more than is missing | Too little at 20% loss: `flood-at-once` took 3.6 s against 2.5 | The measured yield sets it |
| Ending the mode as soon as delays are even | No gain for far nodes, and `deep-queue` was level 2 s later | Dropped |

## Liars

`drag` was written against the window. It relays nothing, hands in late answers together, and lets its history drip. No peer may therefore give over a third of the timed answers, and a dripping answer
holds its room for about three retries only. With a third of 13 nodes dragging, the fetch at 20 Mbit/s takes 3.3 s. With four of 30 dragging, `deep-queue` is level at 16 s on links of 1.9 Mbit/s.
On its own 1.6 Mbit/s, the parity that makes up for those liars made the narrow nodes late without any surge.

## What is left

- A node whose link the load nearly fills can fall back once or twice after it is level. In one seed of eight it was 3.3 s late again.
- A node whose round trip jumps from 3 to 600 ms enters the mode for nothing in about one seed of five, and serves readings up to 5 s late until it believes the new path. The hush did not do that.
  That has since been [mended](bytes-in-trouble.md#what-each-change-gains).
