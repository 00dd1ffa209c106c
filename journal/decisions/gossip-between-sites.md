# How does gossip cross a shared link only a few times?

Nodes chose their peers without regard to place. At 2,000 readings a second in ten sites, [the drill](shared-links-in-drills.md) showed the busiest backhaul being offered 101 Mbit/s by 100 nodes, for a log of 1.4.
Of that, 69 were pushed shards, 13 votes and 13 certificates, and all three grow with the number of nodes. The aim was 14 Mbit/s, at 100 nodes and at 1,000.

Unless they say otherwise, figures are simulated, with 100 nodes in ten sites, 2,000 readings a second and 15% loss. Each is one run of 5 s, and gives the busiest direction of the busiest link. Where the five authors happen to stand moves it by about 1 Mbit/s.

## The roofline

| Step | Mbit/s |
|---|--:|
| The log | 1.4 |
| In datagrams, of which the header, the Merkle path, the envelope and IP take a quarter | 1.9 |
| With the least parity for one hop at 15% loss | 2.2 |
| With the parity that a vertex of four shards needs for three such hops, where 61% arrive. This is **one copy** | 4.2 |
| One copy if a third of the relays swallow it, where parity reaches its cap | about 7 |
| One sum from each of nine sites and one certificate, for two statements in each of ten rounds a second | 0.4 |
| Offers and their replies, of which a quarter to a half cross | 0.9 |

So a design that sends everything once needs 5.5 Mbit/s, and 14 leaves room for two copies. Small vertices are what makes a copy dear: they need two standard deviations of spare shards.

## How nodes learn the sites

A node's record names its site, and sites lie in the order of their nodes' median `km`, which the roster had already. A list of sites would have been a second thing to keep in step with each change.
Measuring the distances would have let liars move sites, and nodes would have had to agree on the result. No hash covers the sites, as none covers addresses, so every verifier and every old roster stays as it was.

## Shards

| Design | Shards, Mbit/s | All, Mbit/s | p99 |
|---|--:|--:|--:|
| No sites | 69 | 101 | 0.26 s |
| The author sends to every site, in three seeds | 12.8 to 15.0 | 17.8 to 19.6 | 0.28 s |
| One first relay sends to every site | 10.1 to 11.1 | 15.8 to 16.2 | 0.31 s |
| Four reaches | 7.9 to 8.1 | 13.0 to 13.2 | 0.30 s |
| **Three reaches** | 6.4 to 8.3 | 11.5 to 12.8 | 0.30 s |
| Two reaches | 6.0 to 7.8 | 11.1 to 12.3 | 0.31 s |

With r reaches of s sites, the middle link carries about (r + s/r)/4 copies, which is least at r = √s. It keeps the three hops that a shard had before, and every shard takes other relays.

The other design is a **chain**: each relay hands its shard to the next site's, and makes those that it has missed once it has rebuilt the vertex. It is kept as [a patch](gossip-between-sites-chain.patch), which does not handle sites of over 128 nodes.

| Mbit/s, and p99 | Reaches | Chain |
|---|--:|--:|
| A calm valley | 12.5, 0.35 s | **7.1**, 0.42 s |
| The five seconds in which a quarter die | 11.8, 1.1 s | **8.5**, 1.2 s |
| Liars own three sites in the middle | 42, **0.53 s** | 45, 0.79 s |
| 40 sites | **21, 0.35 s** | 27, 0.53 s |

The chain beats what we had called one copy, since each site starts from a whole set, so more shards arrive and authors add less parity. It is the better design for a calm valley of ten sites, by 5 Mbit/s for 0.07 s.
But its time grows with the number of sites, so that far ones ask for repair before the shards come, and one lying site sends all behind it to repair in every round. Reaches meet the aim, and depend less on the layout, so they were chosen.
Where liars own sites, 26 of the 42 Mbit/s are repairs. The liars' own nodes get nothing from each other, so all of them become scouts.

## What each of the other changes gains

Each row undoes one change. With all of them the link is offered 12.3 Mbit/s, at a p99 of 0.35 s.

| Undone | That kind of message, Mbit/s | All | p99 |
|---|--:|--:|--:|
| Eight aggregators, not four | 1.6 → 3.3 | 13.8 | 0.34 s |
| Six root aggregators, not three | 2.2 → 4.1, with certificates | 14.4 | 0.34 s |
| A certificate goes to eight nodes of each site, not two | 0.6 → 2.2 | 14.5 | 0.33 s |
| Every node asks other sites for repair | 0.2 → 1.3, and 0.8 → 3.0 when a quarter die | 13.1 | 0.35 s |
| Offers go twice between sites | 0.9 → 1.4 | 12.8 | **0.30 s** |
| No certificates from site to site | 0.6 → 0.5 | 12.4 | 0.34 s |
| No second copy to a relay at home | none | 12.6 | 0.36 s |

The single offers are a real trade: 0.05 s for half a megabit. They were kept because at 1,000 nodes each reading travels alone, and the aim has less room there.
Three aggregators or two roots would save another 0.4 or 0.6 at no cost in a calm valley, but one attempt in nine would then have no correct root among f liars.
Keeping most of a large site's probes at home was not measured by itself. Probes take 0.5 Mbit/s at 100 nodes, so 1,000 would need 5, and they need 1.3.

| Other layouts | Mbit/s | p99 |
|---|--:|--:|
| 1,000 nodes | 12.5 | 0.45 s |
| 2 sites | 4.3 | 0.34 s |
| 40 sites | 21.5 | 0.35 s |
| Sites of 1, 55, 3, 1, 25, 10 and 5 nodes | 11.7 | 0.36 s |
| Every other node names no site, so some are taken for the next site's | 15.6 | 0.36 s |
| f swallowers at random, where no sites gave 122 Mbit/s and 0.32 s | 19.6 | 0.72 s |

## Liars who own a site

The first version passed the scenario in which liars own three whole sites. It failed one that we made afterwards, `mesh/captives`: they own all but one node of each, and withhold their votes, so that the quorum needs those few.
We had thought that widening retries would cost such a node time and the valley nothing. But every round then waits for the third attempt of each, and correct authors are dismissed.

| | p99 with silent liars | with `worst` |
|---|--:|--:|
| No sites, on links with no cap, which were offered 89 and 159 Mbit/s | 0.7 s | 1.7 s |
| The first version | 4.5 s | 6.9 s |
| Aggregators from the whole site, the same live roots in every attempt, and small sites' sums twice | 2.4 s | 11.4 s |
| And a site's voters alone carry for it while the quorum is bare | 1.9 s | 14.2 s |
| And only votes for slots and seals make a voter, repeats come sooner, and scouts ask for spare shards | 1.2 s | 2.2 s |
| That, but anyone carries | | 4.5 s |
| That, but no spare shards | | 2.8 s |
| That, with four scouts, as now while the quorum is bare | | 1.4 s |
| As it is now, for 12 s on backhauls of 100 Mbit/s, in two seeds | | 2.6 s and **3.5 s** |

The second seed misses. Its busiest link carries no correct author's shards, and 18 Mbit/s of repairs, so lying authors that starve whole sites seemed the likely cause. [The trace](flooded-backhauls.md#liars-who-own-most-of-some-sites) came later.

The rule on carriers at first did nothing against `worst`, whose liars sign timeouts and so passed for voters. It is a reputation, which the protocol otherwise avoids, but the only way to earn it is to help a certificate along.
Liars who vote in just one certificate of four keep it, and leave the others to the retries. No liar of the drill does that yet. The row in which anyone carries is our estimate of it, and misses the 3 s.

The rule also had a hole that was found on paper. A site that is merely slow is in no certificate, so it had no carrier, and would have stayed slow. A site with no voter is now exempt.

## On real processes

Sixty nodes of the debug build shared eight cores with other work, and those cores were 95 to 99% busy. Every reading was saved. Each figure is one run.

| Scenario, cut to about 15 s | Mbit/s | p99 | Aim |
|---|--:|--:|---|
| `ten-sites` | 7.1 | 0.88 s | met |
| `backhauls` | 8.4 | **1.3 s** | 1 s, missed |
| `lying-sites` | 18 | 1.2 s | met |
| `dark-sites` | 26 | **11 s** | 3 s, missed |

The simulator gives `backhauls` 0.50 s and `dark-sites` 0.62 s. No backhaul dropped anything, and a calm reading took over twice its simulated time, so the processor is the likely cause of both misses.
With 30 nodes on the same cores, which were still 94 to 97% busy, `backhauls` took 0.84 s. `dark-sites` took 3.5 s, and its busiest backhaul dropped 2 Mbit/s, which is not traced.
Full cores also make rounds fewer, which flatters the bytes. Three earlier runs on a still busier machine all failed: `ten-sites` with 3.0 and 4.0 s at 10.5 and 10.2 Mbit/s, and `lying-sites` with 17 s.

### On a quiet machine

A release build on 32 idle cores then met all four aims with 100 nodes, in three runs of three: see [the figures](../../docs/performance.md#between-sites). So the processors did cause those misses.

### Liars who fill a backhaul

One seed of the sparse swarm stalled for 64 s once its sites were named. Two flooding liars offered 23 Mbit/s to backhauls of 14, so half of all that crossed was lost. We ran its scenario on six seeds.

| Program | Worst p99, s |
|---|--:|
| Before sites and the throttle | 12 to 23 |
| With both | 24 to 66 |
| With sites, and the throttle off (five runs ended in time) | 18 to 72 |
| With both, and no limit on the backhauls | 3.8 to 6.8 |

We first blamed the throttle, which was wrong. [The trace](flooded-backhauls.md) came later. It is a known issue, and the sparse swarm names no sites where a liar floods a limited backhaul.

## What it costs

A calm reading takes 220 ms, and took 182. A shard has one first relay where it had two, and votes take two levels even in a small valley.
When a quarter of the nodes die at once, the p99 of the five seconds around that is 0.61 s, and was 0.51, on links with no cap.

On backhauls of 50 Mbit/s it was 0.9 to 1.2 s. We blamed the dead relays, and spent two batches of runs on more scouts and quicker repeats, which changed nothing. But the drill brings the dead back when its load ends.
They fetched the log from random peers, filled the backhauls, and held up the last readings, for 11.7 s after a run of 40 s. Taking the cap away showed it. The chain's row above has that in it too, on both sides.

A roster with no sites behaves as before, bit for bit: 40 seeds of the swarm and one large seed gave the same output. About 530 lines of source and unit tests came, and 110 went.

## The odds of one attempt

Sites trade some of [the samples' odds](../../docs/protocol.md#the-odds-of-sampling) for bytes. These are calculated for 20% independent loss, in large sites of which a third lie:

| In one attempt | Odds |
|---|--:|
| A vote reaches no correct aggregator | 1.7e-2 |
| A site's sum misses a given root aggregator | 4.7e-2 |
| No root aggregator is correct | 3.7e-2 |
| A site gets a certificate neither from one maker nor from the sites on either side | 3.7e-2 |
| A shard does not reach a given node, which parity and repair make up for | 0.77 |
