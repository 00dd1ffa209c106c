# A surge as the links turn slow

After a quiet minute the gauges report 75 times as often, just as the links become slow and lossy. Readings then waited 3 to 11 s, and the
valley took ten seconds to settle. `scenarios/squall.toml` shows it. Figures are simulated, and are the worst p99 of any 10 s, in seconds.

## Where the time went

We guessed that an idle link has proved too low a rate. It had not: authors had proved 340 to 500 kB/s while idle. Two switches split the cause.
All links lose 20%; *far* is 80 to 150 ms one way, and *cellular* is 30 to 70 ms with losses in bursts.

| One seed | Far, 7 nodes | 31 | Cellular at 10 Mbit/s, 7 | 31 | Far at 10 Mbit/s, 7 | 31 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 11.5 | 5.0 | 4.6 | 5.0 | 4.0 | 5.4 |
| No queue is ever believed | 2.5 | 5.1 | 1.3 | 4.1 | 2.5 | 5.7 |
| A fixed rate of 5 MB/s | 1.7 | 2.0 | 1.3 | 1.3 | 2.1 | 3.8 |

**At seven nodes, [the controller](congestion-control.md) took the slower path for a queue of its own.** It is meant to find that out with a second survey, and to undo
the cut. A trace of the rates showed three ways in which it did not.

1. The second survey used the threshold of the moment, which grows with the round trip. The slower path had just raised it to about the delay itself, so the
   delay seemed to have drained. The survey now asks whether two thirds of the *first survey's* delay remain.
2. With a few replies lost, the second survey never ended, and the next cut overwrote the rate that was to be restored. Ordinary probes now count toward it.
3. Where there was a true queue as well, the path's part was counted as waiting, which showed 740 kB/s on a link of 1,250. What remains after the draining is now taken off.

In each case the gain then had to climb back from 0.85, by 0.005 a probe. Those were the ten seconds.

**At 31 nodes there was a second cause.** Every node undid its cut within half a second, and yet the log stood still for 5 s. Of the slowest readings' 4.7 s, 1.6
went on spreading and 2.1 on dismissals and anchors. Timers that follow the old round trip run out before a vertex can cross the new one. We did not trace why a high fixed
rate avoids that. The election of authors by ticket has since replaced that code.

## What we tried

These runs have 5 to 8 quiet seconds, and the old election of authors. `hamlet` shows what each cure costs on links that really are full.

| Cure | Cellular, 7 nodes, two seeds | `hamlet`: median p99, and seeds over 3 s |
|---|--:|--:|
| None | 3.2, 4.4 | 2.40, 3 of 32 |
| The first two mends | 3.1, 2.9 | 2.39, 3 of 32 |
| Those, and a cut of only 30% until the second survey confirms it | 3.1, 3.0 | 2.32, 4 of 24, the worst at 13 s |
| That, and a gain that climbs ever faster | 2.1, 2.3 | 2.62, **11 of 24** |
| That, but faster only after a link's first queue | | 2.62, 4 of 24 |
| **All three mends, and nothing else** | 1.5, 1.6 | 2.42, 4 of 32 |

A quicker climb only hid the wrong measurement, and overran thin links. Mending the measurement did better on both.

## What still missed

These are on far links, with authors elected by ticket, after 10 quiet seconds. The limit is 3 s.

| | Readings a second | Worst p99 of any 10 s |
|---|--:|--:|
| 7 real nodes, three seeds | 300 | 1.8, 2.0, 1.9 |
| 7 simulated nodes, two seeds | 2,000 | **3.9, 3.7** |
| 31 simulated nodes, two seeds | 2,000 | **4.3, 4.4** |
| 7 real nodes and their gauges on four cores | 1,000 and 2,000 | **over 12, and falling behind** |

In the simulated tails, offers take 0.7 to 1.9 s, and spreading and echoes 0.8 to 2.2 s. Dismissals take 0.5 s at most. These gauges have never had a receipt,
so each [sends its first readings three times](hedged-requests.md), just as the surge begins. Before the election by ticket, twelve runs without early copies had a mean of 2.4 s,
against 2.6 s with them.

On four cores the gauges and the HTTP threads took half of the processors' time. The old sending policy and ordering fell behind there too, though less: after 10 s of the surge,
2,900 readings waited, against 4,300 and 5,400 now. 
## At 100 real nodes

At `0dbf123`, on eight machines of eight cores, the whole scenario's worst 10 s had a p99 of **5.3, 5.8 and 3.2 s** in three seeds. A rate that
[may double with one probe](regrouping.md#the-fetch-again) had taken seven simulated nodes from 4.2 to 4.8 s down to 3.3 to 4.1.

The first two runs dismissed honest authors as the weather turned. A trace of 31 simulated nodes shows why. The round trip jumps from 30 to 230 ms, and the author timeout, which was 230 ms too, runs out before one new sample can
have come. Some nodes have echoed those authors' vertices by then. The split takes 1.4 s and the election and anchor 1.6 s, so the next seal comes after 4.1 s.

The vertices of those seconds are also a quarter of full size, since their room follows the pace and not the time that rounds really take. Sizing them by that time gave 4.5 to 6.0 s
against 4.4 to 5.3, so we dropped it. A cure must make the timeout notice that all authors are late at once.

## The cause was parity, not the timeout

**That last guess was wrong.** A trace of every vertex showed that most of the time went on spreading. Links that had lost nothing got no parity, so each vertex
lacked a shard that only its author held, and took 1 to 1.6 s to repair. The yield is measured on closed rounds, so it stood at 1.0 for two seconds and at 0.87 after four. And a
vertex of one shard was lost whole one time in five, which is what had its author dismissed. The surge hardly matters: the same weather on a valley that was busy already took 5.2 to 6.9 s.

These are simulated, with 5 quiet seconds and 7 of the storm. The last column is what a node sends at 2,000 readings a second on links that lose nothing.

| Worst p99 of any 10 s: the median, and seeds over 3 s | 31 nodes | 100 nodes | kB/s |
|---|--:|--:|--:|
| As it was | 4.1; 8 of 8 | 2.7 and 5.0 | 349 |
| The yield is never taken for more than 0.9 | 3.6; 4 of 4 | | |
| Never for more than 0.75 | 2.2; 1 of 8 | 2.1; 0 of 6 | 675 |
| That, with a timeout that knows the new round trip in advance | 2.2; 0 of 8 | | |
| A request for repair takes it down to 0.75 | 3.6; 6 of 8 | 3.1 and 4.6 | |
| That, and the author is always among those asked | 4.6; 6 of 8 | | |
| That request, and half the wait before a split is given up | 3.2; 4 of 8 | | |
| That request, and an overdue vertex starts a survey, which the timeouts follow | 2.6; 2 of 8 | | |
| That request, and at least two spare shards for every vertex | 2.1; 0 of 4 | 2.1; 0 of 4 | 537 |
| **That request, and at least three shards for every vertex** | 2.1; 0 of 8 | 2.1; 0 of 4 | |

In the row with two spare shards, the author of a valley of one group also sent each shard twice on clean links, as it did on lossy ones.
Surveys would cost most under attack, when the processors are full. Parity for the worst weather at all times is the simplest cure, and doubles the traffic on good links.

With entries delta coded, the chosen cure takes 31 nodes from 3.2 to 6.4 s (four seeds) to a median of 2.1 s (twelve). It is paid for on good links. At 31 nodes and no loss, a node sends 351 kB/s where it sent 299, and 170 against 125 in a quiet valley. At 2% loss it sends 444 against 364, and the p99 falls from 398 to 237 ms.
At 15 or 20% loss it sends up to 3% more, but `hamlet` sends 64 kB/s against 56. It missed in 1 seed of 32 (3.03 s), where it had missed in 3 (5.7 to 12.6 s).

Three seeds of 24 still took 3.5 to 3.8 s at 31 nodes. In the one that we traced, an honest author was dismissed before anyone had seen a loss. A valley of one group has one first relay for each shard, and not two,
so its authors now send small vertices twice in any weather. That costs 2% more bytes on clean links.

| Worst p99 of any 10 s | Before | After |
|---|--:|--:|
| 31 simulated nodes, 24 seeds, without and with sending twice | 1.8 to 3.8 | 2.3 at most |
| 100 simulated nodes, 2 seeds before and 6 after | 2.7, 5.0 | 2.0 to 2.5 |
| 13 real nodes and 300 readings a second, without sending twice | 2.6, 2.9, 3.0 | 1.8, 1.8, 1.7 |

We also let a round wait two or three times as long for its authors while earlier rounds were open. That looked like a cure on twelve seeds, and made no difference on twelve more.

**Left open.** On 100 real nodes the whole scenario then took [3.7, 2.2 and 2.1 s](../reports/earlier-figures.md#before-and-after-the-savings), so one seed of three still misses. Seven simulated nodes at 2,000 readings a second took 2.4 to 4.1 s under the cures that we compared. They
have proved only 400 kB/s while quiet, and their vertices stay small until the rate has grown.

## The seeds that still miss

Of 36 further simulated seeds at 100 nodes, cut to 72 s, 32 had a p99 under 2.5 s, and one was just over 3 s. We looked at the three worst and at a usual one. In each of the three, one or two correct authors were dismissed
in the first second of the storm, when the round trip had grown eightfold and the timeouts had not. The log then stood still for about 2.5 s. The usual seed lost no author.
The real run that missed probably did the same, but we have no trace of it. It has since been [mended in small valleys](../bugs/bug-t3-links-turn-slow.md).
