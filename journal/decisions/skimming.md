# Does a node need a step for every datagram?

A round cost a node 12.4 ms against a roofline of 3.3, and waking and stepping were over half of that. The aim was half of a node's CPU at no worse a p99.
**Skimming saves 1 to 16% of the protocol's thread, and about 4% of a node at the usual load. The aim is missed.**

Unless said otherwise, real runs are without AVX-512, on six cores of a machine whose load average was 50 to 300. They have five lanes, a pace of 160 ms, 15% loss and 200 readings a second, so that rounds are nearly all of the cost.
Trial builds had the slowdown for lack of processor time switched off, so that both sides ran as many rounds.

## Why a node wakes

These are counts for each node and second, among 32 nodes that ran 6.9 rounds a second. The journal's thread slept 27 times, HTTP's 33 times, and all others under 5 times.

| The protocol's thread | Rest of 0 | 1.6 ms, as shipped | 5 ms |
|---|--:|--:|--:|
| Sleeps | 360 | 346 | 200 |
| Turns with only routine datagrams | 224 | 138 | 65 |
| Turns with nothing at all | 82 | 145 | 72 |
| A whole vertex, a new certificate or a rarer message | 43 | 40 | 31 |
| A timer | 41 | 39 | 32 |
| A job of the disk | 18 | 18 | 18 |

Of the timers, 18 were reviews of waiting entries, 8 the link's pacing, 7 the next round, 5 probes and 5 the step after pruning. A turn with nothing is the end of a rest in which nothing came, or the drill's own hold on a datagram that is not yet due. We did not tell those apart.

A profile of the released program gave about 16% of the samples to a step's own looking about, 7% to `poll`, and 10% to the driver, the drill's shim and reading the socket. No function of a step had over 2%.

## The design

`Engine::skim` passes shards on, answers requests, rebuilds vertices and adds up votes. It then says whether a step is needed. `machine/agenda.rs` names the kinds of message that are routine, and any other kind calls for a step, as do a checked vertex and a new certificate.
The driver also leaves its announcements out after a skim.

[Two earlier trials](leaner-nodes.md#what-did-not-pay) skipped steps, and were dropped as "a list of what matters, to keep right for ever". Here a step follows every skim within half a retry, so a mistake in the list costs that long and nothing else.
Those trials also stepped for every vote. Only a busy valley skims, since a quiet one would wake twice for each probe.

The source grew by 187 lines and lost 34.

## What it gains

Each pair is the protocol's thread in ms/s, without and with skims. Waiting is that thread's time in the queue for a core.

| Nodes, and rest | Cores a node | Waiting, ms/s | Without | With |
|---|--:|--:|--:|--:|
| 32, 1.6 ms, in turn | 0.19 | 200 to 260 | 55.4 | 46.4 |
| 12, 3 ms, side by side | 0.25 | 150 to 180 | 58.3 | 52.1 |
| 16, 1.6 ms, side by side | 0.19 | 360 to 470 | 51.4, 61.0, 59.1 | 50.8, 60.3, 56.6 |
| 32, 1.6 ms, side by side | 0.09 | 600 | 49.6 | 47.9 |

On crowded cores a thread finds more input at each turn, so fewer turns are routine. The waits did not differ beyond the noise: the p99s of these rows were 301 and 286 ms, 269 and 277, 300 to 403 and 316 to 382, and 442 and 396.

At the usual 2,090 readings a second, 32 nodes of 0.19 cores ran three seeds in turns. The thread took 87.9, 93.4 and 88.4 ms/s without skims, and 85.9, 84.7 and 78.9 with them.
**The whole node took 118, 131 and 121 ms/s without, and 123, 116 and 113 with,** which is 4% less and within the noise. The p99s were 1,318, 504 and 491 ms, against 759, 505 and 540.

On 32 idle cores without AVX-512, `8bd0aed1` and `3e1014a5` then took turns at 30 s of `valley` on 100 nodes. The second has all other changes since the first too. The host withheld some time in the first pair.

| | `8bd0aed1` | `3e1014a5` |
|---|--:|--:|
| A node's processor time, ms/s | 184, 165, 170 | 159, 152, 154 |
| Sent, kB/s | 468, 471, 471 | 469, 469, 472 |
| p99, s | 0.40, 0.37, 0.41 | 0.36, 0.42, 0.41 |

That is 0.91 of the processor time, where the aim is 0.5.

## What did not pay

- **Resting only after a turn that brought two datagrams or more.** By a Poisson model, a rest adds wake-ups when under one datagram comes in it. But among 10 nodes the thread slept 240 and 261 times a second with this rule, against 204 and 217, and its time fell no more than the HTTP thread's did. Datagrams come in bursts.
- **Longer rests.** Among 300 simulated nodes, of which a quarter were killed, rests of 1.6, 3, 5 and 8 ms gave medians of 300, 306, 325 and 357 ms, and p99s of 622, 623, 646 and 686, in one seed. The aim allows no worse a wait.
- **A second socket for urgent datagrams,** chosen by a byte in the clear, fell to reasoning. Relayed shards, the first copies of certificates and a round's last shards would still wake a node about 20 times a round, against 35 to 50.

**Our wrong guess was that the steps were most of a turn's cost.** Steps fell from about 245 a second to about 105, and the thread's time by a sixth at best. What is left is the kernel's sleeping and waking, the datagrams, and the pairings.

## The simulator

The simulator always skims. At first only `tidewatch sim FILE` did, since any change of timing deals the tests' seeds anew, and so what was tested was not what shipped.
A swarm of 486 seeds from 700000 broke no promise with skims. These tests failed, and no skim was at fault in any.

| Test | What the trace showed |
|---|---|
| Nodes that are put back to before an edge | The one node that knew better lived for 0.1 s. That was time to show the edge, but not to hand over the log up to it. So the node had no machine at all, where the test looked for one with a lost journal. It now allows that at 0.1 s, and has a fourth seed |
| Liars that answer late throttle no node | It had passed by its seed. Among ten nodes in two sites, some node was throttled in 11 of 24 seeds with skims, and in 7 of 24 without. A site's first reply speaks for all its nodes, and is a liar's when the probes to its one or two correct nodes are lost. In six of ten cases that site was the asker's own |
| A liar cannot oust correct authors beside a far node | This failed later, with other changes, in one of its 127 seeds. All lanes were dismissed in the first seconds after the path turned long. In 250 seeds of those first 7 s, one took over 3 s without skims, none with them, and two with the later changes. It has since been [mended](two-tests-restored.md) |
| `fickle` finds an occasion | It had failed once with skims and wider shortcuts together. It passes with skims alone, and we did not trace that failure |

## A small valley with delay

Sixteen nodes that are 25 ms apart waited twice as long as Simplex's. We suspected the rests, but valleys of under 32 nodes have none. A reading crosses seven hops: one to its author, two as a shard, and two for each certificate.
The direct ways make that four, but began only at a round trip of 100 ms. These are one simulated seed each, at 2,000 readings a second.

| | p50, ms | p99, ms | kB/s | Busiest node's | Modelled CPU, ms/s |
|---|--:|--:|--:|--:|--:|
| As it was | 242 | 367 | 284 | 347 | 68 |
| A seal's round trip does not slow the pace | 207 | 259 | 321 | 385 | 79 |
| Direct ways from 40 ms | 156 | 190 | 495 | 1,097 | 90 |
| That, and half a round trip does not slow the pace | 153 | 186 | 508 | 1,042 | 93 |

Simplex's real nodes have a median of 134 ms, for 2,265 kB/s and 488 ms/s.

**The product takes the direct ways from a usual round trip of 45 ms,** while the valley is busy and a node has room on its link and its processor. It goes by the round trip without any queue, since shortcuts would lengthen one.
A simulated trial of direct ways from 45 ms took the median from 240 to 156 ms, and the p99 from 372 to 191. A node sent 1,625 datagrams a second for 815, and 474 kB/s for 290. Simplex's median is still missed by a sixth.

Ten real nodes with 400 gauges took turns on three busy cores. Their medians were 248, 257 and 280 ms before, and 179, 182 and 199 after. The p99s were 367, 432 and 489, against 281, 290 and 280. A node sent 1.7 times the bytes, for up to a tenth more processor time.
Sixteen real nodes at the full load found no room on that machine, and so seldom took the direct ways. Their medians were 502, 644 and 453 ms before, and 640, 904 and 375 after, in step with each run's wait for the cores. So that row has no real figure.

## A head's vote on the next echo

This was not built. A round has two waves of votes, each with a signature, a pairing, about 22 datagrams sent and about a third of the wake-ups.

- **One signature for both** would halve that: about 1.7 ms of BLS and 1.5 ms of datagrams and waking in a round, or a fifth of a node in `valley`. But a seal would then sign a digest of echoes beside its head, which every verifier must learn.
- **All nodes must put the same head on the same echo,** or their votes do not add up. Among 1,000 nodes, round r's certificate comes about 70 ms before the echoes of r + 1, and at some nodes after them. So either those echoes wait for it, which ends the overlap of rounds, or the head rides on r + 2, which costs a whole period. Nodes that find no quorum would sign the two apart, as they do lanes.
- **The seal comes about 70 ms later at best.** A quicker pace buys that back for about 8 ms/s, which leaves a tenth of a node.

Sharing only the aggregators and the datagrams would keep the seal's format, and save the datagrams and a third of one pairing, for the same wait. [A slower pace](fewer-ways.md#the-trade-between-time-and-processors) buys more with that wait.
