# Liars that play for time

**Partly replaced by [tickets-and-timeouts](tickets-and-timeouts.md).**

## The problem

In `late-authors.toml` all 333 liars do everything at the last moment, and five of them begin as authors. On 1,000 real nodes the median
reading took 2 s, and the p99 was 5.7 and 7.9 s. [We had blamed the authors](complaints.md#what-is-left): they seemed to stretch the waits and stay in
office.

**That was mostly wrong.** We had counted dismissals, and never looked at who held the lanes. A trace of 1,000 simulated nodes, with each round's authors marked,
showed the last liar gone after four seconds. With five correct authors, and even with no readings at all, a round then still took over a second to certify. The real
runs' medians say the same, as they stay near 2 s for all of two minutes.

| Seen | Why |
|---|---|
| A third of all relays and gatherers did nothing. | A greeting kept a node on the routes, though none of its votes came in time. |
| A vertex took four or five retries to reach the last correct node, and a seal three. | Every correct node was needed, and one group in eight had one working gatherer or none. |
| The retry climbed from 45 ms to its cap of 250. | It was 1.25 times a third of a seal's time, and a seal took three retries. Each fed the other. |

So there were two problems, which one figure had hidden: a slow steady state, and the first seconds, in which five authors must go. The variants for both are in
commits `d34b708` and `d018fc6`.

## The steady state

400 simulated nodes on shared cores, with correct authors. Each row is two seeds of 6 or 8 s, and rows of one block share them.

| Variant | p50 | Mean retry | Packets a second |
|---|--:|--:|--:|
| As it was | 970 ms | 74 ms | 1,013 |
| Waits ignore the seals | 807 | 45 | 1,105 |
| The first repeats of each vote and request ignore them | 787 | 64 | 1,081 |
| ... and repair asks more peers each time | 702 | 61 | 1,079 |
| **Only nodes in recent certificates relay and gather** | 626 | 53 | 1,050 |
| *As it was, on the longer runs* | 959 | 76 | 1,023 |
| **Waits follow a quarter of a seal's time, not a third** | 851 | 57 | 1,054 |
| ... a fifth, with the wider repair | 802 | 50 | 1,115 |
| *Both bold changes* | 570 | 48 | 1,064 |
| ... and a third quick copy of each vote when the quorum is bare | 554 | 47 | 1,057 |

We kept the two bold rows. The first gives liars a choice: vote in time, and the quorum is no longer bare, or lose their place on every route. A liar can still vote just often
enough to keep it, which is why the second matters.

**Early repeats looked best after that, and were a trap.** On 1,000 simulated nodes with their machines just full, they raised the time spent over 3 s from 4.8 s to 7.0
and got correct authors dismissed. When a valley is short of cores, every cure that sends more is a cause.

## The first seconds

A lying author costs a timer, a dismissal, a grace, two certificates, and then the wait for an anchor three rounds on. The next liar can hold up that anchor, so
one reading can pay for three of them. The table gives the seconds' worth of readings that waited over 2 s, and over 3 s, in a run's first 10 or 12.
The promise allows 1.2 over 3 s in a whole run. Each cell is the mean of seven or eight seeds, and differences under a half are noise.

| Variant, all with the new routing | A core each (136 nodes) | Cores to spare (168) | Machines full (168) |
|---|--:|--:|--:|
| *late* 2 × *silent*, grace 4 retries | 1.2, 0.6 | | 6.7, 4.1 |
| *late* 1.5, grace 2 | 0.3, 0.0 | 1.1, 0.2 | 4.0, 2.0 |
| ... ready nil at once after a split, and sign the anchor's lane alone | 0.3, 0.0 | 0.4, 0.0 | worse in every trial |
| ... ask ever more slowly for a vertex that nobody has | | | 4.8, 2.3 |
| ... and sign the undoubted lanes together again as doubts grow | | | 6.5, 4.3 |
| *late* 1, grace 4 | | | 5.0, 2.6; seven correct authors dismissed |
| *late* 0.7, grace 6 | | | 7.9, 5.0; twenty-one |

The first column's runs also had the early repeats. With cores to spare nearly anything works, and with none, only shorter timers helped, up to the point where they dismiss correct authors.
At 1.5 that happened in one of two runs of 1,000 simulated nodes. A grace of 2 also broke a test, which demands half of *silent*. **We took 5/3 and 3.**

Three smaller ideas made no difference in 12 to 24 seeds each: signing only the anchor's lane early (0.7 s over 3 s, as without), that with the third copy and the wider repair (0.6),
and forgetting a voter after four certificates, not eight (1.0 against 0.8).

Two designs would remove the wait for an anchor, and we built neither:

- **Foresee a passed slot as skipped.** Whoever signs that head must promise never to echo a vertex that links the slot. A liar that shows the slot's certificate
  to the next authors at the right moment would then sink a whole round of correct vertices.
- **Skip a slot as soon as any kept vertex omits it.** Skipping gets quicker, but keeping must wait for a whole round, and a liar chooses which it will be.

## A liar that keeps its place

The review then wrote `lurk`, which is `late` but for a prompt vote on every third seal. It stays on the routes, and takes back much of the gain: the steady p50 at 400 nodes is 941 ms. Commit
`538174b` demands more of the last eight certificates:

| Signed, of eight | p50 under `lurk` | kB/s in a valley with no liars |
|---|--:|--:|
| **1** | 941 ms | 476 |
| 3 | 546 | 494 |
| 4 | 544 | 523 |
| 5 | 544 | 574 |

**We kept 1.** A higher bar would make the scenario pass, but only until the liar voted a little more often. And every valley would pay for it, since nodes near the bar are
judged differently by their peers, and shards sent through them are lost.

**The routing is a trade, and we knew only half of it when we chose.** The review [found three attacks](../reports/attack-review.md#the-review-of-the-routes) on it. Two are closed. In the third, liars show two halves
of the valley different signers, and the old routing bore that better. We kept the new one, because a liar that is merely late or silent needs no skill, nor does a node that is simply
slow, while that attack must win nearly every race for a certificate.

## What real machines said

1,000 nodes on 24 machines of 8 cores, as before:

| Scenario | p50 before | p50 now | p99 before | p99 now |
|---|--:|--:|--:|--:|
| `late-authors`, seed 1 | 2.0 s | 0.8 s | 5.7 s | **3.8 s**, and 3.3 s a few commits earlier |
| `late-authors`, seed 2 | 2.2 | 1.5 | 7.9 | **3.2** |
| `lurking-authors`, seed 1 | | 1.6 | | **6.2** |

**The promise is still missed.** The steady state is within it under either liar, at a p99 of 1.9 to 2.7 s in the median second. Runs of dismissals are not. Simulated with a core for each node, the
same three runs pass, at 2.5, 2.1 and 2.7 s, so full machines are part of the cause. Against the mixed liars of `bare-quorum.toml` [nothing was gained](../reports/earlier-figures.md#the-gain-over-the-baseline). The cure would be
to order a round without waiting for every lane, or to skip a slot without an anchor. Both change the ordering rule and its proof.

## A flaw found on the way

The new timers shifted one test's random draws, and it failed: a node of seven took the round trip for 3 s. Peers were probed at random, so a prompt one could go untimed until its
sample expired, and only late replies were left. The test had passed by luck. Peers now take turns.
