# One congestion controller

## The problem

Trouble made work. Each kind of traffic had a fixed budget of its own, and none knew the link. In `hamlet`, on 1 Mbit/s, a node's uplink
dropped 60% of what it sent, votes among it. The timers then asked for more. The p99 was 36 s simulated and 32 s on real nodes.
Numbers below are simulated unless they say otherwise, and `e1f71ba` has a switch for most of the options.

## Learning the rate

| Option | Result |
|---|---|
| Back off on loss | Not built. An idle link here may lose a fifth. |
| Only priorities, and no rate | `hamlet` missed 3 s in 27 seeds of 28. |
| Start high, and cut on delay, along CUBIC's curve | It found 137 to 150 kB/s on a link of 125, but ran away between cuts. `hamlet` took 8 to 34 s. |
| Start low, and send at the rate that probes have proved, times a gain, as in BBR | Chosen. `hamlet` missed in 5 seeds of 28 at the time. |

A round trip includes the peer's queue, so probes measure the delay one way, against the quickest that the same peer has shown. One delayed
probe proves nothing, so it starts a survey of 15 peers. A second survey after the link has drained tells a queue from a slower path.

Liars on that panel are a trade-off that we did not escape. At first one undelayed reply closed a survey, and one liar could hide a queue.
If a majority decided, then 9% of panels, in a valley with f liars, could feign a queue and cut a good link's rate. Three replies now close it.
That stops the one liar of a small valley. In a large one, liars can still keep most nodes from seeing their queues.

## Fewer, fuller rounds

| The period follows | Result |
|---|---|
| The time that a round takes to close | It helped `hamlet`. But liars end rounds by timers, which differ, so nodes fell out of step: the median of `lurking-authors` was 2.2 s against 0.81. |
| The time from a vote for a seal to the seal | Chosen. All nodes see about the same, though liars can stretch it where every correct vote is needed. |

| A vertex's size follows | Result |
|---|---|
| The backlog on the link, down to an empty vertex | Peers took that for censorship and shunned the author. The p99 reached 13.8 s. |
| The proved rate | An idle link has proved little, so a surge on 20 nodes took 3.0 s, where the old node took 0.45. |
| The sending rate | Chosen: 0.35 s. |

## How slow may rounds get?

This we found only on 1,000 real nodes. Under `starve` a seal needs every starved node, so rounds slowed to one a second. A vertex has a largest
size, so they got no fuller: the log took about 1,400 readings a second of 2,000, and the p99 of a minute's run was 25 s. The earlier gossip had 6.5 s.
**We first blamed the verifying of the liars' padding.** Skipping it did not help.

Each cell is one run of 30 s, p50 / p99 in seconds. A star marks a build without link-time optimisation, which uses about a quarter more CPU.

| Slow seals lengthen the pace | `starve` | `lurking-authors` |
|---|--:|--:|
| Freely, as at `7ddf0a3` | 3.6 / 15; 6.3 / 15* | 1.1 / 4.6 |
| Freely, and logged entries are not verified | 10 / 26* | |
| Not at all | 3.5 / 8.2* | |
| Not while rounds are full | 3.3 / 9.2* | |
| To 400 ms, as at `ead4d64` | 2.8 / 6.9* | 2.3 / 6.8; over 60 s, 6.2 / 22* |
| **To 400 ms while rounds are full, else freely** | 2.5 / 8.2 | 1.9 / 5.5 |
| The earlier gossip | 4.1 / 6.5, over 60 s | 1.5 / 3.0 |

Quicker rounds carry more, but under lurking liars they fill the processors. With the plain cap, a starred run of `late-authors` was also very slow; we
stopped it unjudged, with machines showing a p99 of 10 to 39 s. The last rule is a compromise that meets neither target, and single runs cannot rank its neighbours.

**We then blamed both attacks on rounds that wait for their authors, and that was wrong too.** [Measured](slots-or-lottery.md#our-diagnosis-of-the-slots-was-wrong), that wait is
0.1 s of `starve`'s 2.4 s. Spreading and repair are half of it, and on twice the cores the unchanged node nearly keeps the promise. Only the tail of
`lurking-authors` belongs to the authors: it is the price of dismissing them.

## Fair shares

Each peer gets 1/f of the rate, served by a virtual clock, and no more in all than it could need. Without that second bound, flooders
drew 13% more bytes.

`stolen-keys` had a p99 of 8.4 s. Offering a sensor's readings only as fast as the log takes them gave 3 to 6 s. **The rest was not congestion at
all:** an author filled its vertex with its own share of the sensors first, so a greedy sensor there starved honest ones elsewhere. With only a
head start for that share, it gave 1.4 to 1.7 s in those short runs, and 2.4 to 4.2 s in longer ones with the final liars.

## Two mistakes in the pacer

**Strict priority starved a laggard.** Rounds run as fast as a thin link lets them, so history got about 18 kB/s from each peer. A restarted
node was then still behind when the next one failed. We first guessed that requests were being refused or sent to the dead peer; a trace showed
that they were served, slowly.

| What goes ahead of shards | `hamlet`: seeds over 3 s | Worst | At twice the load, with no faults |
|---|--:|--:|--:|
| Nothing | 12 of 35 | 23 s | 7 of 18 |
| All replies, for a quarter of the link | 7 of 35 | 19 s | |
| All replies, for half | 7 of 35 | 5.6 s | |
| All replies, for a third | 14 of 72 | 6.9 s | **18 of 18** |
| **History alone, for a third** | 12 of 72 | 12 s | 7 of 18 |

Repairs that go first delay the shards being pushed, and so call for more repairs. One variant missed in only 1 seed of 35, and much the same
node then missed in 12 of 70, so differences among the middle rows are chance.

**A starved processor looked like a thin link.** With 32 tests on one core, readings went unsaved for 30 to 90 s, in five runs of five. The old node passed.
Each flush sent 30 ms of the link, however seldom it came, and probes that had waited for the processor were taken for a queue. Ignoring
all queues, or pacing nothing, cured it. A node now measures how late its own steps are, and allows for that in both places. Three runs of three passed.
The simulator had not shown this. [Full machines](../reports/full-machines.md) of many cores fail in another way.

## What still misses

- **`hamlet` misses in one seed of six.** With one node of four away every vote is needed, on links that lose 15% in bursts. In the two seeds that we
  traced, the long waits came while a restarted node caught up, and from the dismissals just after.
- **Those links carry about 240 readings a second.** Offered 300, the valley falls behind in 7 seeds of 18 even with no fault, and then spends a
  quarter of its bytes on offers. At one and a half times `hamlet`'s load, with its faults, the median seed has a p99 of 14 s; the old node's was 95 s.
- **A starving author on thin links** took the p99 to 4.9 s in one seed of three, and to 7.8 s in [the review](../reports/gossip-review.md). Asking for fewer spare shards gave 4.5 and
  5.4 s, and asking half as often gave 11 s, so repair was left as it is.
- The controller sees only the uplink.
