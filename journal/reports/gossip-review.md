# The overlay and the controller, read by an attacker

The reader wrote none of the aggregation, the relays, the congestion controller or the write-ahead log. The aim was
first a wrong answer, a panic, an endless loop, the ban of a correct node or an unbounded resource, and then time.

**Nothing of the first kind was found, by reading. Promise 4 could be broken:** the new `worst` took the p99 of 200
nodes to 11 s. After the mends it is 1.7 s. **On thin links it is still 7.3 s,** and `starve` alone does about as much.
`worst` was not run at 1,000 nodes.

All runs are simulated, with f liars and 4,000 gauges, and of seed 1 unless seeds are listed. *200* is 200 nodes for
12 s, with 20% loss and 50 Mbit/s. *1,000* is the same for 6 s. *Thin* is 100 nodes for 20 s on the links of `thin-links`.

## Attacks that were run

| Liars | 200: p50, p99 | Thin: p50, p99 | 1,000: p50, p99 |
|---|--:|--:|--:|
| none | 252, 352 ms | 682, 1,156 ms | 317, 436 ms |
| `false-clock`, racing | 255, 387 | 708, 1,246 | |
| `false-clock`, standing | | 694, 1,225 | |
| `overwork` | 264, 397 | 731, 1,234 | |
| `burst` | 273, 1,067 | 931, 1,565 | 410, 1,413 |
| `starve` | 584, 1,321 | 1,993, **7,793** | |
| `worst` | 2,849, **11,356** | 2,040, **7,391** | |
| `worst`, with the yield mended | 4,046, **10,375** | | |
| `worst`, with that and `overwork` mended | | 2,655, **13,946** | |
| `worst`, with only the burst cut to 2 kB | 554, 1,805 | | |
| the same, seed 2 | 837, 2,696 | | |
| `worst`, with all mends | 562, 1,656 | 2,013, **7,264** | |
| `burst`, with all mends | 262, 405 | 716, 1,263 | |

**Bursts: mended.** Replies with certificates pass the pacer, and each peer could have 20 kB of them at once. The rates of f
peers add up to an eighth of the link, but their bursts added up to 6.6 MB at 1,000 nodes, which is a second of it. Two cures
were tried against `burst` alone:

| Certificates in replies | 200: p99 | Thin: p99 |
|---|--:|--:|
| as they were | 1,067 ms | 1,565 ms |
| through the fair queue | 404 | 1,459 |
| with a burst of 2 kB | 408 | 1,275 |

The smaller burst was kept, and covers the answer to a hello too. With it, 1,000 nodes and no liar started as before, and had a
p99 of 437 ms. It was not run against a blackout of 1,000 nodes, where a peer's share starts at 47 bytes a second.

**Starving on thin links: open.** Repair then takes 326 kB/s of each node's 1,250, where it takes 7 with no liar.

**Overwork: mended.** Any node that had voted would send a sum of whatever votes it was sent. Now its own vote counts only if it
is among its own aggregators. At 200 nodes, sums fell from 161 a second to 96 (73 with no liar), and CPU from 63 ms/s to 57 (48).
A false warning still has every aggregator verify, as it is meant to.

**Steering the yield: mended.** A vertex weighed as much as it had shards. An author could pad one, and send only its
last shard by the usual route. Now a vertex counts for a tenth at most. The runs above do not show a gain: while `worst`
overloads the valley, the differences between them are within what chance gives.

**False clocks: open, and harmful only near saturation.** One reply without a wait closes a survey, so one liar on the panel can keep
a node from seeing its queue. One with a racing clock starts a survey twice a second. Four nodes on the links of `hamlet`
were unharmed at its load. At twice that load the p99s of four seeds were:

| Liar | Seed 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| none | 2.2 s | 2.4 | **23** | 3.4 |
| standing clock | 2.7 | 2.4 | 2.5 | 2.9 |
| racing clock | **30** | 2.6 | **78** | 5.7 |

So that valley can tip over with no liar. At `hamlet`'s own load, `withhold` gave a p99 of 3.7 s, and `starve` 2.9 s.

**A false count of fragments: mended.** A liar could claim more fragments than a piece has, and send all that really exist.
Each correct peer was then asked for nothing and given up on, until the fifth failure. A new source is now always asked
for the first fragment. A scripted execution shows it.

**Slow voters as relays: harmless.** A node that is in no certificate greets its group, but other groups pass it over, so they
may disagree on who the relay is. With a quarter of 1,000 nodes on slow disks, repair rose from 7 to 18 kB/s, and the p99 to 497 ms.

## Attacks that were only reasoned about

- **Grinding collectors.** The last author of a round can try digests until six liars collect its echoes. Six stand in a row in
  about 60% of the shuffles of 1,000 nodes. That costs the round two attempts, or seven retries.
- **Filling the tracked statements.** Liars may open 1,665 at a node of 1,000, and each liar may add a sum to each. That is bounded,
  but at over 100 MB, and every step visits them all. Seals clear them, so it takes a stall. The simulator measures neither cost.
- **Pushing replies out.** The queue holds 256, and many tiny requests sort ahead of one that is needed.
- **Empty offers.** Five bytes draw a reply of 13, outside any share.
- **Reading pieces.** A request for one fragment is charged 4 kB, so f bursts are 13,000 reads of the log at 1,000 nodes.
- **Poisoned sums.** An unverified one makes the valley wary, once. A verified one bans its sender. Parts with keys that cancel
  verify together as they do apart, so no correct node vouches for a sum that fails, or bans itself.

## Changed tests, and whether they are as strict

| Change | Verdict |
|---|---|
| Liars behind the pacer | **Weaker; restored.** A liar took over a vertex only if one step sent enough of its shards. On thin links the first step fell short for 49 of 63, and `starve` showed a p99 of 2.5 s where it now shows 7.8 s |
| `next:N` aims at aggregators | **Weaker; restored.** It missed about a third of the groups, and those of seals |
| A node is restarted after a refused write | **Weaker; restored.** It would have hidden a node that went on after the error. Now only a refusal since its last step counts |
| `starve` pads with old entries | As strict once the padding has built up, which takes its first rounds in office |
| Twins wait for three sends of a seal vote | As strict: the test still demands a fork at every seed |
| Three executions wait for the pacer | As strict. Their upper bounds now hold for longer. Needless parity had no planted bug, and has one now |
| Every certificate is forwarded | Stricter: it holds in every round, and not only where the node is the first aggregator |
| Planted bugs aimed at new lines | Each still plants the fault that it names. All were read. Five were also planted, and caught, as was the new one for parity |

## A second check

Another reader, a model that wrote none of it, checked the changes above and those to the protocol up to `d18baf8`.

| Change | Verdict |
|---|---|
| Twins that are too many pool their votes | As strict. The test is unchanged, and still demands a fork at each of its seeds. Twins keep in step only if there are more than f, as before, so the attack of f twins is what it was |
| The strength of f twins | **Modest, and now measured.** With a quorum one short, correct nodes voted for two logs in 5 of 16 runs of 5 s, and in 7 of 12 of 30 s. One of those runs is now a planted bug |
| A liar's shards wait until its vertex can be rebuilt | Stricter, by reading: no vertex escapes the liar |
| `next:N` | Restored, by reading: it aims at every group, and at seals again. Echoes and seals now share the N nodes |
| Only a refusal since the last step restarts a node | Stricter, by reading: the simulator helps a node in fewer cases |
| Greetings left an execution, two liars and the fuzzer's seeds | As strict. The execution sends another message that does nothing, and its planted bug is caught. The liars only passed greetings on |

**No bug was found in the protocol.** The memory of verified entries compares every byte, and takes only from vertices that
passed. A node that is passed over might never have got back without greetings, but it does: after 50 of 200 nodes were
away for 2 s, a node pushed 107 kB/s of shards and repaired 5, against 106 and 4 with no fault. One limit remains: a node that is
late for its steps overlooks a queue of twice its lateness, up to a second, so whoever can load its processor can hide one.

**Planted bugs.** All 86 were run, and 84 were caught.

- `repair-waits-by-an-old-round-trip` passed its execution. A new one waits until a request has left under the long round trip, and catches it.
- `swarm-votes-not-recalled` fails 14 of its 29 seeds, but not with the double vote that it is meant to show. An execution shows that.

Seven more were added and caught: the twins', one for the memory of verified entries, and five for mends that had no test.
