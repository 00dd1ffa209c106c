# Why does a flood fall off a cliff when processors fill?

On 1,000 nodes, `moving-flood` took 0.8 s at half a core each, and 6.3 s at a fifth. **One cause is mended here, for 2 to 15% of a simulated p99. The cliff stands.**

## What real nodes show

We ran a shorter flood of up to 7,500 readings a second on 32 real nodes, without AVX-512, on six cores of a machine whose load average was over 100. The p99 was 4.4 s and 5.8 s in two runs. A node got about 95 ms/s, and its protocol's thread woke only 24 times a second, so [the slowdown](slowing-down.md) was doing its work.

A node's status showed the rest. A vertex holds 626 readings there however long its round is, and rounds took about 400 ms. So the log's ceiling had fallen to the flood's own rate. Runs of rounds with five full vertices took turns with rounds that were half empty.

A round was put off until the newest vertices' rate would fill three quarters of the next. But a slow node has the newest vertices late, and with none it took the rate for zero. One light round after a burst could mislead it likewise. We read both from the code, and a test shows the first.

## Options

The machine was too busy to compare real runs: the drill's own gauges starved. So a trial build let the simulator's nodes feel their wait for shared cores, as real ones do. These are 16 nodes in that flood, with the p99 in seconds.

| | 1.3 cores | 1.8 cores | 2.3 cores, three seeds |
|---|--:|--:|--:|
| No slowdown | 14.5 | 5.6 | 3.1 |
| As it was | 12.6 | 5.8 | 3.0, 3.5, 3.3 |
| **Until half full, by the fullest of the last three rounds** | 12.3 | 5.4 | 2.8, 3.3, 2.8 |
| That, with vertices twice as large | | 6.2 | 3.0 |

The rule that was kept goes by a round's middle vertex, so one liar's padding does not cancel the slowdown. It costs 2 to 4% more processor time, for its further rounds. The source grew by 7 lines.

**Larger vertices were our wrong guess,** as they were [twice](spare-work.md#what-was-not-kept) [before](collapse-on-full-machines.md#since-then). Single real runs with no slowdown, with a delay of 1.5 paces in place of 4, and with a later onset took 28.7, 9.9 and 12.0 s, but the machine's load rose meanwhile.

## What is left

At 1.8 cores a simulated node checked 4,633 entries a second, which is no more than it logged, and only 5.9 sums of votes. So no signature was checked twice, and rounds were a small part of the cost.
The cores simply lacked the time for the flood's peak, and 3.0 s of the tail's 5.5 passed before a node had taken the reading. No pace lowers the cost of a reading, so the cliff moves only when that does.
