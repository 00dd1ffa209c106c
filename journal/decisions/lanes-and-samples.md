# Lanes, levels, samples and routes

**Partly replaced by [overlay](overlay.md).**

Four choices that could only be settled by building both sides. All losers are in commit `2ffc8dc`, behind the
variable `TIDEWATCH_TRIAL`; the number of lanes is still an option, `--lanes`.

Unless said otherwise, figures are from `tidewatch sim`: 1,000 nodes, the first 24 s of `valley.toml` with the kill moved
to 4 s, three lanes, a pace of 250 ms, one seed. The kill weighs five times more than in the whole scenario, and
differences under about 30 ms are noise. CPU is the simulator's model, which counts signatures and datagrams only.

## One signature for a round

| | p50 ms | p99 ms | kB/s | Packets/s | CPU ms/s |
|---|--:|--:|--:|--:|--:|
| **All lanes in one statement** | 378 | 622 | 454 | 549 | 42 |
| Each lane alone (`each-lane`) | 376 | 575 | 517 | 813 | 76 |

We expected no loss of time, since the log needs a whole round anyway. There is a little, in the tail. But signing
each lane nearly doubles the CPU at three lanes and grows with every further one, and that CPU buys more when spent on
a quicker pace. Lanes are still signed alone when the joint statement finds no quorum.

## How many lanes

At `3384c8c`:

| Lanes | p50 ms | p99 ms | kB/s | CPU ms/s |
|--:|--:|--:|--:|--:|
| 3 | 388 | 623 | 462 | 42 |
| **5** | 390 | 614 | 495 | 43 |
| 7 | 394 | 713 | 526 | 44 |
| 16 | 426 | 856 | 641 | 47 |

At 100 nodes, on copies of 50 or 60 s, p99 in ms:

| Lanes | `valley` | `bare-quorum` | `churn` | `thin-links` |
|--:|--:|--:|--:|--:|
| 3 | 438 | 1,224 | 860 | **3,549**, a miss |
| **5** | 604 | 1,345 | 823 | 1,808 |
| 7 | 358 | 1,144 | 757 | 2,225 |

Lanes are nearly free in CPU now. They cost bytes, since smaller vertices need more parity, and at 1,000 nodes they cost
tail, since more authors die in a kill and more of their successors are dead too. We had meant to keep three. Thin links
decided otherwise: an author's own link is the bottleneck there. Five is the most that cost nothing at 1,000 nodes, and
it cuts the odds that liars hold every lane from 4% to 0.4%. Seven and sixteen also met the 1 s target, but p99 comes first.

## One level of gathering, or two

| | p50 ms | p99 ms | kB/s | CPU ms/s |
|---|--:|--:|--:|--:|
| **Two** | 378 | 622 | 454 | 42 |
| One (`one-level`) | 396 | 631 | 443 | 39 |

This was much closer than we had guessed. One level saves two hops, and then loses them again while a collector sends
1,000 certificates down its own link: 43 ms at 50 Mbit/s, but over 200 at 10, and four times that at 4,000 nodes. We
kept two above 128 nodes for those cases, by calculation and not by a run, and use one below.

## Samples from everyone, or from those who signed lately

At `d8c9032`:

| | p50 ms | p99 ms | kB/s | Packets/s |
|---|--:|--:|--:|--:|
| **Those heard of lately** | 402 | 638 | 445 | 542 |
| Everyone (`all-nodes`) | 438 | 652 | 548 | 634 |

The gain is in bytes: nothing is sent to the dead quarter. The danger is a loop in which a slow node is left out, gets
slower, and stays out. A node that misses itself in certificates therefore greets its next group. Silence is also
counted in certificates, not seconds. Otherwise an outage would leave each node with its own idea of who is live, and
no two would send to the same gatherer.

## Coded push, or repair alone

| | p50 ms | p99 ms | kB/s |
|---|--:|--:|--:|
| **Push, then repair** | 378 | 622 | 454 |
| Porters keep their shards until asked (`repair-alone`) | 550 | 761 | 474 |

Pulling did not even save bytes, since three peers asked at once overlap. With push, repair is under 2% of the traffic.

The first design sent a whole vertex down one tree, each relay decoding before it forwarded. We never built that. By
calculation a relay's six copies take 27 ms at each of four levels, and a dead relay orphans its subtree until a timer
fires. Giving each shard its own three-hop route takes neither.

## Smaller knobs

At `d8c9032`, against a p99 of 638 ms:

| Change | p99 ms | Price | Taken |
|---|--:|---|---|
| Parity of 2.2 standard deviations, not 1.5 | 619 | 25 kB/s | 2.0 |
| The second copy of a vote at once | 630 | none | nearly |
| Also a quick third copy, and quicker sums | 624 | 59 packets/s | the sums |
| Asking for repair sooner | 632 | none | no |
| Samples of 3, not 4 | 652 | saves 38 packets/s | no |

And against 623 ms at a pace of 250: a pace of **200** gave 568 ms for 46 ms/s of CPU, and 160 gave 526 ms for 51.
The pace is the largest lever left, and is a setting of the roster.

## The Reed-Solomon decoder

A profile at 1,000 nodes showed 4% of a node's CPU in one function of the library, which evaluates a polynomial at all
65,536 points of its field to find a few erasures. `erasure.rs` evaluates it at the shards' points only.
