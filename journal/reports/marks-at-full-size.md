# Marks, log time, nonces and epochs at full size

## The questions

Marks, log time, nonces, epochs and the cures for laggards had each been measured alone, on at most 170 real nodes. Together they change every round.

1. What do they cost the main job? One machine can answer that.
2. Do they work on 1,000 nodes, and what is the moving flood's p99 there now? Four mechanisms stop at 128 nodes, and one machine holds about 300, so this needs more machines.
   The earlier runs of that size took 24 machines of 8 cores.

## On one machine

`valley` ran for 35 s on 100 real nodes and 32 otherwise idle cores. Release 0.1.0 and `2989d487` took turns.

| | 0.1.0 | `2989d487` |
|---|--:|--:|
| p99, in ms | 425, 369, 375 | 400, 375, 374 |
| A node's processor time, in ms/s | 156, 143, 148 | 155, 153, 152 |
| It writes, in kB/s | 602, 604, 603 | 761, 763, 759 |
| It holds, in MB | 37, 37, 36 | 49, 49, 50 |

So we took the cost to be 3% of processor time, and no wait. [Spacing the checkpoints](edge-review.md) then took the writes back.

## On 1,000 nodes

**That guess was wrong.** The runs are of `54b69fa8`, and their reports are `marks-*` and `released-*` in [`benchmarks/reports`](../../benchmarks/reports). The p99 was 1.03, 0.64 and 0.80 s against 0.60, 0.61 and 0.59, and in the flood 21.0 and 12.8 s against 11.7. Every reading was saved and no log forked, and 400 gates kept their views under 3.3 s old.
But `valley` was slower in all three pairs, and missed its own limit of 700 ms in two. A node took 8 to 9% more processor time, and sent at most 4% more.

The reports' series show where. In calm seconds the p99 is 530 to 660 ms, against 490 to 640 ms in the release's first run. The misses come from the load's first two seconds,
at 810 to 1,320 ms in the first against 730, and from the second in which a quarter of the nodes die. Each node has a fifth of a core here, and a third on the one machine.

**The cures for overload did not shorten the flood here,** though they had on 170 nodes. They took a fifth off the bytes, and the downlinks no longer overflow. But the release did not collapse
on these machines, where it had taken 48 to 56 s on two other sets, and the new node was no quicker in one run and much slower in the other.
Two more runs of the release failed to start, because some machines were still ending the drill before.

The cause was [traced later](../decisions/calm-round-at-full-size.md), and was none of the suspects. Those were the tree of states, which each node hashes in every round, the ticks, and the new window for repairs.
