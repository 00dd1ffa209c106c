# Is our own signature code worth keeping, and can it cost less?

A node of the full valley took 69 ms of CPU a second, and we wanted 40. Every node checks every reading, with vector code
of our own, and about ten certificates a second, with `blst`. We moved our code into [a crate](../../crates/ed25519), tested
and timed it there, and then looked for savings in both. **We found 2 to 3 ms a second with AVX-512, and about 8 without.**
The rest must come from elsewhere.

All figures are from one Intel Xeon, which has both kinds of vector instructions and was busy with other work. For the
AVX2 rows we hid AVX-512 from our code alone. No AMD CPU was measured this time.

## What our code saves

These are microseconds for each reading, hashing included, from `cargo run --release -p tidewatch-ed25519 --example backends`.
Each is the middle of three runs, old and new in turn, and a run gives the best of 199 batches.

| In a batch of | 4 | 16 | 90 | 180 | 450 |
|---|--:|--:|--:|--:|--:|
| `curve25519-dalek`, with its own AVX-512 code | 28.6 | 18.1 | 15.3 | 11.7 | 10.6 |
| Eight lanes of AVX-512 IFMA, before | 31.2 | 9.5 | 5.4 | 4.6 | 4.1 |
| The same, now | 18.5 | 7.1 | 4.2 | **4.0** | 3.4 |
| Four lanes of AVX2, before | 51.9 | 20.6 | 11.7 | 9.9 | 9.0 |
| The same, now | 26.4 | 11.2 | 7.1 | **6.2** | 5.4 |

At 2,000 readings a second in batches of 180, the lanes save 15 ms a second on a quiet core. Without AVX-512 they save 18, since the
library [then takes 15.5 µs](signature-costs.md#readings). So both stay.

## Why all machines accept the same signatures

A batch that our code refuses is checked again by the library, so only a wrong acceptance could split the nodes.

- The tests run each backend alone, and `ed25519-zebra` as the oracle, on Wycheproof's cases, ZIP 215's 196, RFC 8032's and those of
  "Taming the many EdDSAs". Each case runs alone and in batches, with new keys and with remembered ones. ZIP 215 accepts one
  case that Wycheproof refuses, number 151, whose R has an x of minus zero.
- Random bytes are never a signature, so the fuzz target `signatures` makes true ones and then spoils them. Hashed weights never
  reach the corners of the arithmetic, so in `sums` the fuzzer chooses the points and weights. Seven minutes each, 89,000 and
  100,000 inputs, found no difference. That is a short search.
- The library has three backends of its own. We ran the tests against each, by setting `curve25519_dalek_backend` to `serial` and to `simd`.
- A test can run only what its CPU has. On a machine without AVX-512 that code is neither tested nor used.

## What made readings cheaper

The variants took turns in one process, with the core's caches emptied before each batch, as on a shared core. These are
median microseconds for a reading in a batch of 180, in three runs. Each row includes those above it.

| Change | AVX-512 | AVX2 |
|---|---|---|
| As it was | 4.9, 5.2, 4.8 | 10.2, 11.1, 9.8 |
| A key's weight is cut in two | 4.6, 4.7, 4.5 | 8.7, 9.7, 9.1 |
| A product's halves share their columns | 4.4, 4.5, 4.2 | does not apply |
| A product is not inlined | no gain | 9.2, 7.8, 7.4 |
| The compiler cannot see the multiplication by 19 | no gain | 7.0, 7.3, 6.9 |

**A key's weight is cut in two.** An R has a weight of 128 bits, but a key had one of 253. So the upper half of the buckets served only
half of the points. Now a key A remembers 2^127 × A as well, and all weights have 128 bits. That halves the doublings and the
sets of buckets, and a key is never decoded again. It costs 1 MB for 4,000 gauges. Our code now matches the library from two signatures on, or
four with AVX2, so the thresholds for small batches are gone.

It is sound because w × A = low × A + high × (2^127 × A) for any point of the curve, whatever its order. The multiple is computed by the node, from the
key's own bytes, after the same decoding as before. An R's weight is now read as a signed number, which spares its top digit a
carry. There are still 2^128 weights, all different modulo the group's order, so a forged batch still passes with a chance of 2^-128.

**The other three change no result.** They give the same limbs by other instructions, and the test of extreme limbs is as it was.
We found two of them by reading the compiler's output. It had copied seven products into each addition of points, and had
turned our two shifts into a 64-bit multiplication, which AVX2 must piece together from two shorter ones.

These gained 2% or less, and were not kept: one carry fewer in an addition, no negation of scalars, and other prices for a bucket when choosing the size of a digit.

## What made certificates cheaper

These are median microseconds to check 667 votes among 1,000 nodes. The variants took turns, and three runs agreed within 16 µs.

| Change | 1,000 nodes up | 750 | 667 | Its price | Kept |
|---|--:|--:|--:|---|---|
| As it was | 1,243 | 1,043 | 958 | | |
| The statement's hash is remembered from signing it | 1,174 | 976 | 891 | 56 lines, with two `unsafe` calls | yes |
| That, with the next two together | 1,007 | 898 | 823 | | |
| Our own Miller loop, with stored lines for the generator | 68 less | 68 less | 68 less | 60 lines of `unsafe` calls | no |
| A table of the sums of every four keys | 99 less | 10 less | none | 20 lines, and 768 kB | no |

The remembered hash is sound because it is found by the whole message, and the library computed it. Liars who push it out only bring back the old cost.

Our own Miller loop worked, and would save 0.7 ms a second. But it relied on how `blst` lays out a line, which that library does not
promise, in the one check on which every receipt rests. The table helps only while nearly all nodes are up and few have signed.

## On real nodes

We ran 14 nodes with five lanes, a pace of 200 ms, the valley's full load and no loss, for 16 s. With the drill they nearly filled their three cores. Old
and new took turns, four times with each kind of vector. The figures are ms a second for each node, and those of the protocol's thread are from `perf`.

| | Before | Now |
|---|---|---|
| AVX-512: our lanes | 10.1, 10.8, 11.0 | 7.2, 9.4, 8.2, 8.8 |
| AVX-512: the whole process | 132, 130, 132 | 122, 137, 130, 135 |
| AVX2: our lanes | 23.0, 22.9, 23.5 | 15.5, 15.3, 15.2 |
| AVX2: the whole process | 139, 137, 131 | 133, 129, 124 |
| BLS, in all those runs | 18.4 to 22.3, and 20.1 on average | 17.6 to 21.0, and 19.2 |

**With AVX-512, the gain is lost in the noise of the whole process.** Three more runs, two old and one new, fell behind on those full cores, with a
p99 of 13 to 15 s. They are left out because they did less work.

**We had taken readings for the larger cost, and that holds only without AVX-512.** With it, BLS costs a crowded core about
20 ms a second, and batches of readings 13, of which hashing and scalars are 4.

[A valley of 400 on 32 cores without AVX-512](cpu.md#what-else-we-learned) has 66 ms a second for each node, and needed 93. This work
takes that to about 85, by reckoning, so it cannot mend that valley alone. We did not run it.

## Priced and not built

| Option | Would save, ms/s | Why not |
|---|--:|---|
| A pairing in lanes of AVX-512 | 5 on a quiet core | It is the largest saving left, but much more of our own code would decide what is saved. |
| SHA-512 in lanes | 0.8 | It would be a hash function of our own. |
| Sorting the points by digit, so that buckets need one addition and not two | 0.4, or 1.2 with AVX2 | The sorting takes back much of the gain. |
| Weights of 64 bits, from a secret seed | 0.7 | A forgery would pass with a chance of 2^-64. |
| Checking a reading once, not twice, at the node that takes it from its gauge | 0.1, but 5 in a valley of 16 | The proof of the check would have to cross from the HTTP thread into the protocol. |
