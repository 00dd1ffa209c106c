# What signatures cost, and how that was cut

Every node checks every reading and every certificate, so these two set the size of the machine that a node needs. The
design expected 7.4 µs a reading, from an AMD EPYC. The first measurement here, on an Intel Xeon, gave twice that.

All figures are from `cargo run --release -p tidewatch-proof --example costs`: one core, 1,000 nodes, 4,000 sensors. The
machine was shared, so they are each the best of some hundreds of runs. Medians were up to 60% higher while it was busy.

## Readings

| Each reading, in µs | Alone | Batch of 8 | 32 | 180 | 2,200 a second, in 180s |
|---|---|---|---|---|---|
| `curve25519-dalek`, AVX2 | 45 | 21.8 | 19.0 | 15.5 | 34 ms |
| `curve25519-dalek`, AVX-512 IFMA | 43 | 19.4 | 15.6 | 12.0 | 26 ms |
| One point in each IFMA lane (chosen) | 43 | 15.7 | 8.3 | 6.2 | 13.6 ms |

All three use our own batch equation. `ed25519-zebra` has the right rules, but takes keys as bytes, needs randomness, which
the protocol's core may not have, and cannot use a `curve25519-dalek` with sound IFMA code. It serves as the tests' oracle.
Our weights are hashed from the batch, and one sensor's readings share a term: a backlog of 180 costs 3.3 µs each.

**The guess that was wrong:** that switching on IFMA in the library would bring the expected figure. It saved less than
a quarter. The library spreads one point's four coordinates over four lanes, and takes each R's square root without
vectors at all. That suits one signature, but a batch has hundreds of points that do not depend on each other. So
our code gives each of eight lanes its own point, for the square roots too. It uses small tables and no buckets,
since buckets would need a scatter to memory for each addition. In a profile, additions now take about half of the time.

That is 430 lines of our own curve arithmetic, which we would rather not have. It saves 12 ms of each node-second, and
these things keep it safe:

- It only verifies, so it sees no secret. Its one `unsafe` block is the call made after detecting the CPU's features.
- A batch that it refuses is checked again by the library, so a slip cannot make correct nodes refuse a sound vertex.
- Types hold the limbs' bounds, and a test drives each operation to those bounds against big integers.
- Both paths must agree with `ed25519-zebra` on RFC 8032's vectors, ZIP-215's 196, the 12 of "Taming the many EdDSAs", and
  every one-bit change of a signature.

A CPU without IFMA gets the first row, from the same binary; we ran the vectors under QEMU as a Haswell and a Nehalem to see
that. **So "the cost of batch-checking the readings" is 13.6 ms a second here, and 34 on such a CPU.** A node's cost as a
multiple of it looks worse for this work, though the node is cheaper.
([Later changes](cpu.md) brought the IFMA figure to 10.1 ms, with buckets after all, and found a quorum's key sooner.
CPUs with AVX2 alone now have [lanes of their own](cpu.md#readings-without-avx-512). [The newest figures](own-signature-code.md) are lower for both.)

## Votes

| One check, in µs | 1 signer | 667 of 1,000 up | 667 of 750 up | 667 of 667 up |
|---|---|---|---|---|
| `blst`'s own check; absent keys taken from the total | 1,044 | 1,326 | the same | the same |
| Both Miller loops run together | 956 | 1,245 | the same | the same |
| Starting from the last quorum's key when it is nearer (chosen) | 957 | 1,247 | 1,121 | 963 |

A key costs 0.85 µs to add, so adding up all 667 would cost 570 µs. Signing a vote takes 177 µs, and adding one to a sum 17,
nearly all of it to decompress it. Only the sum gets a subgroup check; a test adds a point of order 11 to show that it does.

What is left is the pairing itself. Checking several certificates under one final exponentiation would save more, but
the protocol would have to hold one back to wait for the next, and waiting is what we are judged on. We did not build it.

## Loading the roster

Checking 1,000 proofs of possession and 5,000 subgroups takes 1.4 s. A valley that restarts on one machine would spend
23 minutes of CPU on it, and a node has 5 s to return.

- *Skip the check in nodes:* then one rogue key in a roster that nobody checked forges every seal.
- *Batch the pairings:* each key signs a different message, so 1,000 Miller loops remain.
- *Remember that it passed (chosen):* the network's hash covers every key, so a node writes that hash beside its own data,
  and skips the check while it matches. Whoever can write that file can swap the roster too. Keys are decompressed on first
  use. A load then takes 16 ms.
