# Where the bytes went in trouble

## The problem

On full links of 10 Mbit/s a reading cost 330 bytes against a floor of 75, and a flood on full cores waited 7 to 21 s. Nobody had traced either. We counted every shard and offer by whether
it was of use. The counters are in `73e1985b`, and most switches below in `2432fb73`. Figures are simulated unless they say otherwise.

## The trace

The thin valley has 16 nodes on 10 Mbit/s, with 10% loss in bursts, and is offered 8,000 readings a second. The flood is `moving-flood` at twice its speed, on 132 nodes with 0.18 of a core each. Each is one seed.

| A node sent, before | Thin: kB/s | Messages/s | Flood: kB/s | Messages/s | Was it needed? |
|---|--:|--:|--:|--:|---|
| Offers and their replies | **453** | 1,752 | 48 | 153 | Thin: about 20 offers for each reading logged |
| Pushed shards | 365 | 314 | **850** | 729 | A quarter came after the vertex was whole, or twice. A quarter of each was its header and path |
| Shards to relays | 49 | 42 | 76 | 65 | |
| Repair and its requests | 31 | 51 | 30 | 67 | 49% and 37% of the shards were of use |
| Votes, sums and certificates | 26 | 182 | 29 | 171 | |
| All else | 7 | 93 | 4 | 49 | |

**We had expected parity on the thin link, and it was offers.** Several nodes held each reading, and each sent it about three times. That overflowed the authors' downlinks, so they were dismissed, and a successor's lane,
which had no full vertex yet, drew the backlog of all the others. Besides, an author overrated a byte's cost on the link more than twofold, which alone held the log near 3,000 readings a second.

A node that came back from a pause of 3 s asked for about 1,000 shards each 200 ms, or four times its link. The least that a request needed went past the window, and peers chose their shards at random, so nearly half came twice.

Processor time was not split by need. On 1,000 real nodes the profile is flat: datagrams take about 45 ms/s, and Ed25519 23.

## What each change gains

These are steps on one seed of the thin valley with 10 nodes, so small differences mean little.

| | Median, s | p99, s |
|---|--:|--:|
| Before | 15.0 | 22.8 |
| Bare shards | 13.8 | 22.0 |
| And offers only three rounds ahead, and none moved to a new author | 6.4 | 17.9 |
| And the true room, shared datagrams for offers, repair within the window, and a budget for gauges' retries | 2.0 | 5.2 |

- **Bare shards** take 15 to 20% off a flood's bytes, and no datagrams. They reuse the wariness of unverified aggregates, so a forger brings back the old cost and no more. The liar `poison` tests that.
- **Repair within the window,** with a prompt and delta-coded fetch, took the seen p99 of `deep-queue` from 1.9 to 0.7 s.
- **Repeated offers go twice,** which took one gauge's backlog of 10,000 from 6.4 to 5.4 s, as the median of 24 seeds.
- **A round trip that jumps to 600 ms** made a node late in 6 seeds of 24, and now in none of 64. We blamed sync-only mode, which was the least of it. The jump cut the window to eight datagrams.
  And a node that was behind remembered only its last 45 probes, so it knew none of the replies, and kept a round trip of 7 ms.

## Where it stands

| Real processes | Before | After |
|---|--:|--:|
| 1,000 nodes, `moving-flood`, p99 in s, with refusal at the door too | 7 to 21 | 4.6, in one run |
| 1,000 nodes, `rolling-reboot`, the same | 14 | 1.3, with a catch-up of 11.1 s |
| 10 nodes on 10 Mbit/s, a surge of 10 s to 6,000 a second: p99 in s | not run | 2.2, 1.7 |
| The same to 7,000; to 8,000 | not run | 4.8, 5.5; 5.8, 5.7 |
| 90 nodes at 2,000 a second and 15% loss, kB/s | 403 | 369 |

The targets of 3 s for the flood and for 8,000 a second, and of 280 kB/s, are missed. A vertex of six shards needs ten at that loss, and votes and certificates take 57 kB/s.
The thin valley kept 3 s in one seed once it was told its link's rate and wrote a third more. The controller's mean estimate is a quarter too high, and correct authors are still dismissed there.

| 18 new seeds | Misses | Median p99, s |
|---|--:|--:|
| `thin-backlog`, `rising-hamlet`, `full-false-clock` | 0 | 1.0, 2.1, 1.5 |
| `flood-at-once`, `flapping`, `tardy-starve` | 1 each | 1.8, 2.4 to be seen, 2.0 |
| `thin-strikes` | 8 | 2.6 |
| `thin-starve` | 17 | 4.5 |
| `far-regroup` | 12 | |
| `needed-laggard` | 18 | 4.9 |

`needed-laggard` cannot keep 3 s. Its 80,000 readings take 5.3 s of the link, and the second node dies after 2.

## What failed

| Tried | Result |
|---|---|
| Vertices of twice the size | We took their cap for the flood's ceiling. On 1,000 real nodes three times the size gave 25 s against 14.5, and on 170 twice the size changed nothing |
| Slowing the pace to 250 ms at most, not 400 | 4.5 s against 6.0 on 170 real nodes, in one run each. It is worth more runs |
| Counting late shards as arrived, and asking later | No gain, simulated or on 170 real nodes |
| One deviation of parity, not two | Thin: 6.9 s against 5.3 |
| Telling a queue from a longer path by the delay's asymmetry (`656549c9`) | A link that turns narrow queues both ways, and looks like a path: `flapping` was seen in 5.7 s against 2.7 |
| Shards that fill a bare datagram | Priced at 17% of the shards' datagrams and 5% of the processor, for a further hop. Not built |

**One regression was not traced.** Before the authors' timers were replaced, these changes let liars dismiss two correct authors beside far nodes in 63 seeds of 128, against 45. Nine switches found no cause.
Its test passes on the new timers, with sync-only mode's own memory of the path put back, but the 128 seeds were not run again.
