# What each reading and each datagram costs

## The problem

A node of `valley` sent 401 kB/s, and the aim was 280. **That is missed: 8% came off.** The signatures of the readings alone are 128 kB/s, and 15% loss makes that 151.

## The result

`b145035b` and `17ae04e4` took turns three times on an idle AMD EPYC of 32 virtual cores, with 16 code units, files in memory, and none of our AVX-512 code.
`valley` had 100 real nodes with five lanes and a pace of 160 ms, for 18 s, with the kill at 3 s. The rates are from `tidewatch-load --steady --seconds 4 --drain 1.5`, in thousands a second. "Never" means that over 1% were unsaved by then.

| | Before | Now | Aim |
|---|---|---|--:|
| `valley`: kB/s sent | 404, 408, 404 | 373, 374, 375 | 280 |
| p99, ms | 420, 539, 500 | 416, 530, 497 | |
| CPU, ms/s | 120, 120, 118 | 112, 125, 113 | |
| Four nodes of two cores, offered 150: p99, s | 0.80, 0.32, 0.39 | 0.35, 0.27, 0.35 | |
| Offered 200: saved | 178, 163, 202 | 220, 216, 188 | 250 |
| p99, s | never, never, 4.3 | 1.2, 0.57, never | 1 |
| Four of six cores behind gateways, offered 280: saved | 244, 267, 234 | 238, 252, 247 | 500 |

**Both aims for the rate are missed.** Two cores now carry about 200 in two runs of three. Six gain nothing that shows, and use only 2.3 of their cores, so the protocol's thread is still their limit.

## Bytes

These are the simulator's kB/s for `valley` cut to 100 nodes and 10 s, with five lanes, a pace of 160 ms, and the quarter dead from the start. That costs more than the whole scenario does.

| | Before | Now |
|---|--:|--:|
| Shards that relays push | 310 | 276 |
| Shards on their way to relays, and repairs | 47 | 41 |
| Votes, certificates, offers, probes, and each datagram's 18 bytes | 81 | 81 |
| All, in two seeds | 438, 431 | 398, 401 |

Each row below is one run of that scenario. The p99 is that of the dead authors' dismissal, so the median shows a price better.

| Change | kB/s | p50, ms | p99 | Kept |
|---|--:|--:|--:|---|
| None, at `ead3df92` | 438 | 246 | 528 | |
| Readings coded field by field | 407 | 245 | 507 | yes |
| Then no path on a pushed shard that brings the header | 398 | 244 | 504 | yes |
| Beside those: the header on the first three shards | 399 | 242 | 509 | no |
| On the first two | 409 | 250 | 506 | no: repairs more than double |
| 1.5 spare deviations of parity, not 2 | 381 | 257 | 512 | no |
| 1 deviation | 366 | 271 | 517 | no |
| Groups of 48, not 24 | 392 | 245 | 525 | no: they also add up the votes of large valleys |
| Three lanes, not five | 335 | 243 | 413 | no: see below |

`8055c59f`, on a side branch, has the switches.

**The coding.** A bit for each byte and the differing bytes took about 12 bytes beside each signature. Now the sensor, the number, the time and each value are differences from the reading before, in an exponential Golomb code that follows each field's usual size.
The bench's gauges count in step, which real ones do not. With unrelated numbers and levels, a test holds a reading under 10 bytes, and 4 below the old coding. Gaps and packs go as they are.
A header holds the hash of its body as its author coded it, so the old coding stays for the vertices in old journals. The count's top bit tells the two apart.

**The paths.** A receiver already took most shards on trust, so the path on the rest proved little. Relays, repairs and a wary valley still get every proof.

Both programs were also simulated in trouble.

| | Before | Now |
|---|---|---|
| `ten-sites` for 12 s: Mbit/s on the busiest backhaul, and kB/s | 12.5, 457 | 11.7, 418 |
| 52 nodes at 20% loss: p99 in ms, and kB/s | 302, 420 | 303, 388 |
| With 17 `worst` liars, three seeds: p99 | 2,739, 2,614, 2,529 | 2,625, 2,691, 2,746 |
| Their kB/s | 1,008, 1,046, 833 | 960, 840, 745 |

With a third of those nodes sending false bare shards, the first three seeds looked worse: a p99 of about 1,040 ms, against 585 to 831. We blamed the missing paths, but putting them back changed little.
It was chance. Over 32 further seeds the median p99 was 1,023 ms before and 978 now, and the worst 1,649 and 1,359.
In the one seed that we traced, both programs dismissed all five first authors some 4 s into that attack, after pleas. We did not find out why.

### Why the rest stays

A vertex of this load takes five or six shards, and a node gets each with odds of 0.8. An echo needs all five lanes, and a quorum needs nine in ten of the living. So about 9.5 shards are pushed, where 6.4 would do on average.
**That spare parity is a quarter of all bytes, and only larger vertices reduce it.** Three lanes give those, but [miss on thin links](lanes-and-samples.md#how-many-lanes), and let liars hold every lane ten times as often. A roster may choose them.

These fell to arithmetic, and were not built.

| Design | Would save | Why not |
|---|--:|---|
| A relay pushes the XOR of all lanes' spare shards | 5% | It must wait for every lane, and mends only a node that lacks one vertex |
| Votes and certificates name vertices by four bytes | 6% | A node that has missed a header could read no certificate of that round |
| Varints in all framing | 2% | Headers and statements are signed in Borsh, so each would have two encodings |
| Shards of 570 bytes | 4% | Half as many datagrams again |
| One first relay, or three | none | The parity costs more than the one saves, and the third more than the parity |

## Processor time

These are per cent of the nodes' samples in `perf`, from three runs in turns of four real nodes at 20,000 readings a second, with 16 code units. The machine was overloaded, so only shares can be believed.
Our own code used no AVX-512. BLAKE3 chooses it by itself, which flatters the old cipher.

| | `ead3df92` | Now | Now, with mimalloc |
|---|---|---|---|
| SHA-256 and the trees | 6.3, 6.1, 6.3 | 4.4, 4.5, 4.6 | |
| The cipher, and the hashes of shards | 4.3, 4.5, 4.3 | 3.6, 3.2, 3.1 | |
| The coding of entries | 0.6, 0.5, 0.6 | 1.0, 1.1, 0.9 | |
| The allocator | 6.5, 7.4, 7.3 | 7.3, 7.6, 7.4 | 5.6, 5.9, 6.0 |
| A node's peak, MB | 65, 58, 59 | 61, 63, 60 | 74, 72, 70 |

So all of it saves 2 to 3% of a node, and most of that on the protocol's thread. Ed25519 is over a quarter of these samples, and BLS about an eighth.

mimalloc was preloaded, and is not kept. It saves 1.5% for 11 MB, and the limit on clients' memory rests on glibc's `malloc_trim`. We had expected the coding to be quicker than the loop over bytes that it replaces.

### The link's cipher

These are µs to seal one payload without AVX-512, on a busy machine. Opening costs the same.

| | 257 B | 900 B | 1,180 B |
|---|--:|--:|--:|
| BLAKE3 for the tag and the stream, as [before](encrypted-datagrams.md) | 1.1 | 3.3 | 4.1 |
| **Poly1305 under BLAKE3 for the tag, and ChaCha20 for the stream, from `ring`** | 0.9 | 1.3 | 1.5 |
| The same from RustCrypto, whose Poly1305 takes 1.2 to set up: the sum of its parts | 1.9 | 2.6 | 2.9 |

AES-GCM-SIV took 0.7 for 1,000 bytes in an earlier trial. But both ends need AES instructions, which the cheapest ARM boards lack, and a datagram has no spare bit with which to agree on that. `ring` has NEON code for both of our parts. We have not timed it on ARM.

The construction is that of GCM-SIV and Daence: a universal hash, then a pseudorandom function of it as the tag. Two payloads of a link share a sum with odds of 2^-96 at worst. For a year at the highest rate, which is 2^39 datagrams, that bounds a collision on a link by 2^-19, and at the usual load by far less.
A collision could let an eavesdropper speak on that link as a liar can. Nobody from outside has reviewed this.

Letters and payloads of up to 256 bytes keep the old form. So an old program still sees that its peer is newer, and can follow it across an epoch's end.

### Hashes

Two SHA-256 side by side take 67 ns for each inner node, where the library took 106. As a loop they took 85, so the rounds are spelled out. Leaves, the ledger's frontier, both chains and the states' tree go that way. The store still hashes its inner nodes one by one. ARM's SHA instructions have no such path.

Shards keep BLAKE3. SHA-256 is three times as quick only with its instructions, and slower without. It would also change the roots of the vertices in old journals. BLAKE3 can hash eight shards side by side, but only through an interface that it calls unstable, for about 1% of a node.

## The upgrade

The wire is now version 4, and the protocol 3. The program still speaks protocols 1 and 2 on the new wire, since old folders must open. So the number changes no rule: it lets a valley of `8bd0aed1` [hand over](changing-the-protocol.md) at an epoch's end.

Four real nodes of `8bd0aed1` took about 900 readings a second from four gauges of that release. Each way was run once. All 16,000 readings were logged once, every receipt verified, and the four logs agreed.

| Way | The longest pause at a gauge |
|---|--:|
| Stop all nodes, and start the new program | 2.3 s |
| Kill them, likewise | 2.2 s |
| `tidewatch-protocol-3`, and `roster set-protocol 3` | 2.6 s |
