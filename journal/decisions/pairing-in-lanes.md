# Should certificates be checked by our own vector code?

BLS was the largest cost of a node after the kernel: 18 of its 77 ms a second [on 1,000 nodes](calm-round-at-full-size.md). Each round also waits for two checks.
[We had priced a pairing in AVX-512](own-signature-code.md#priced-and-not-built) at a saving of 5 ms/s, and left it. That price was for a quiet core, and a crowded one saves twice as much.

## Fewer pairings came first

None of these was built. Each fell to arithmetic.

| Design | Why not |
|---|---|
| Check a seal together with the next round's echoes | One of them waits half a round. The second check still costs about half, for its Miller loop, its key and its subgroup |
| One vote for a round's echoes and the last round's head | The seal comes a round later |
| Send a witness that replaces the final power, as Novakovic and Eagen do | It adds hundreds of bytes to 110 datagrams a second, and finding it delays the certificate |
| Vote for a head on an unchecked certificate | A ready on a false certificate is a lie |

## The design

[`crates/pairing`](../../crates/pairing) holds the six coefficients of one element of Fp12 in six of eight lanes. Every product is a sum of products from a table of lanes, reduced once.
So one small function does nearly all the work, which matters when each check begins with cold caches. Numbers have 35 bits to spare, so no sum is ever reduced.
The inversion, the Frobenius maps, the subgroup checks, hashing and signing stay with `blst`. The same field code decompresses eight votes at once.

These are microseconds on one AMD EPYC with AVX-512, the best of 499, from `cargo run --release -p tidewatch-pairing --example pairings`.

| | `blst` | Lanes | Two reductions taking turns |
|---|--:|--:|--:|
| Two pairings | 637 to 716 | 248 to 264 | **219** |
| Decompressing 24 votes | 269 to 309 | 90 | 88 |
| Decompressing one | 11 | 30 | 29, so fewer than three go to `blst` |

In `perf` profiles of 30 and 33 real nodes on four cores, all of BLS fell from about 16.5 to 5.2 ms/s for each node. The second valley was short of cores and ran fewer rounds, so about 10 ms/s is the fair figure.

**A CPU without AVX-512 IFMA gains nothing.** With AVX2's floats, a partial product takes five instructions for four lanes, and a number has eight limbs in place of six. That is no better than `mulx`, so we did not build it.

## Why it can be trusted

Whatever the lanes refuse is tried again by `blst`, so only a wrong acceptance matters. That needs a wrong result to be exactly 1 in a field of 4,572 bits.

- One test compares the whole value with `blst`'s on 256 false claims. It found our only slip, a missing conjugation, which changed no verdict.
- One takes limbs and sums to their stated limits, against big integers.
- The fuzz targets `pairings` and `votes` run each backend alone. Two minutes each, 93,000 and 574,000 inputs, found no difference. That is a short search.
- A test can run only what its CPU has. Nobody from outside has reviewed the code.

## Does it still pay?

The crate was to go unless it saves 5% of a node. **It saves 5 to 8%, and stays.**
These are BLS's per cent of the nodes' samples in `perf`, over 4 s of `valley` with 64 real nodes and AVX-512. The two took turns in one program, `8055c59f`.

| Seed | 1 | 2 | 3 |
|---|--:|--:|--:|
| `blst` alone | 11.5 | 12.0 | 11.1 |
| With the lanes | 5.3 | 4.0 | 6.4 |

Each run has only about 2,000 samples, and the cores were overloaded. Such a valley runs fewer rounds, so with cores to spare the saving should be larger. Whole nodes' times differed by more than the saving from run to run.

## What is left

Signing, hashing and the subgroup check are now about half of BLS. The sum of a quorum's keys costs about 0.2 ms while all 1,000 nodes are up, and lanes might halve that.
