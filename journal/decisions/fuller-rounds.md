# Can a flood on full processors have fuller rounds?

On 1,000 nodes with a fifth of a core each, `moving-flood` had taken 6 to 18 s, and larger vertices had made more rounds give up a slot. **We found out why, and kept no change. Beyond the processors' limit the aim of 3 s is still missed.**

## Where the time goes

These are single runs of 1,000 real nodes. The hosts withheld 4% of the time, where they had withheld 18% in the runs of 6 to 18 s.

| 24 machines with AVX-512 | p99, s | Correct authors dismissed |
|---|--:|--:|
| Before | 2.86 | 0 |
| With [the cures for weather](slow-is-not-dead.md), and longer waits for living authors | 2.70 | 0 |

So the flood sits at the edge of those machines, and what the hosts take decides it. A trace of every vertex in the second run showed this:

- **Putting rounds off seldom binds.** Nodes wished for 800 ms more, but rounds came every 300 to 550 ms, since they are put off only until they would be half full.
- **The lanes fill evenly,** mostly within a factor of two of each other. 21 of about 690 vertices were full, and under 1% of the entries were carried twice.
- **The slowest rounds waited for one author.** It had a busy machine, saw its peers' vertices over a second late, and wrote 0.7 to 1.0 s after the rest for five rounds. An author gets no more of a core than its neighbours, and a typical reading was offered 2.5 times, a slow one 5 to 8 times.

Three rounds are in flight, with 5,015 entries each. So the log falls behind 10,000 readings a second once a round takes 1.5 s to close.

## Trials

[The patch](fuller-rounds.patch) has these changes. All but the last act only on a node that is short of processor time.

- **Fewer offers:** a repeat waits up to 200 ms longer, and no offer goes twice.
- **Later pleas:** a plea waits up to 2.4 s longer.
- **Larger vertices:** up to 2,507 entries, with rounds put off no longer than before.

Each cell is one run. The first column is a flood of 24 s on 270 real nodes and 20 cores, which were 99% busy. The second is the whole scenario on 1,000 nodes and 18 machines without AVX-512, which is far beyond their limit.
There the trials also read up to eight times as many datagrams in a turn, as did the third run of the first column.

| p99, s; authors dismissed, the dead included | 270 nodes | 1,000 nodes |
|---|--:|--:|
| Before the cures for weather | | 30.8; 9 |
| With them, and the longer wait for living authors | 5.1; 1 | 26.1; 4 |
| And fewer offers | 7.8; 1 | 29.9; 9 |
| And fewer offers and larger vertices | 4.7; 6 | 26.5; 13 |
| And fewer offers and later pleas | 5.0; 1 | |
| And all three | 4.7; 1 | |

On 270 nodes the offers of a typical reading fell from 3.2 to 1.5, and the p99 did not follow. We had been sure that it would.

## Why larger vertices cost authors their lanes

1. **They make a busy log look idle.** Pleas count only while the log takes under half of what it could. With 2.5 times the room that is true in a flood, so the slow offers of starved nodes ended the older terms.
   Five of the six dismissals among 270 nodes came from pleas, and with later pleas there were none. Among 1,000 nodes there were 56 pleas against 2.
2. **The wait for a living author has a cap, and the time for a vertex has none.** Among 1,000 nodes, at least six correct authors fell whose vertices most nodes were still receiving or checking, after 1.5 to 2.6 s.
   A longer wait is [what liars use](slow-is-not-dead.md#what-failed).

With the first cause cured, larger vertices gained 6 to 8%, which is within the noise of these runs. The wait only moved: a typical reading took 160 ms less to find a vertex, and its round 470 ms more to close.
That is not worth 2.5 times the room for lying authors, or vertices that older nodes would not echo.

## What stands in the way

At two rounds a second, little fixed cost is left to save. 270 nodes used 63 to 65 ms/s each under every variant, which is all that their cores had. On 18 machines nodes used about 90 ms/s, and in most runs the slowest readings waited longest before any node had taken them.
Only a cheaper reading moves that limit.
