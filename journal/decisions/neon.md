# Signatures on a cheap ARM gateway

## The problem

Our vector code for Ed25519 ran only on x86-64, and a cheap gateway is more often a 64-bit ARM. There a node fell back on `curve25519-dalek`, which has no vector code for ARM. Signatures are a seventh of a node's processor time at 2,000 readings a second, and a quarter at 10,000, even with AVX2.

## What was built

A Cortex-A72 or A76 takes about seven cycles for a whole product of 64 bits, but one for two products of 32. So the third backend has two lanes of NEON, and cuts each limb of 51 bits in two for the length of one multiplication. The sum, the points and the field are the code of the other two backends. Plain code hashes the messages, since two lanes are no quicker there.

As on x86-64, only the library may refuse a batch, so a slip in this arithmetic could only accept one.

## The gain is an estimate

**It has never been timed on ARM.** We counted how often each block of code ran in a batch of 320 under QEMU, and priced each block with `llvm-mca`. That knows no caches and no mispredicted branches. The count is of the first trial of this code, whose arithmetic is unchanged.

| For one signature | Instructions | Cycles on a Cortex-A72 | On a Neoverse N1, for the A76 |
|---|--:|--:|--:|
| `curve25519-dalek` | 121,801 | 67,028 | 147,421 |
| NEON | 95,128 | 53,758 | 58,629 |

So a check should be 1.25 times as quick on an A72, and 2.5 times on an A76. At 2.4 GHz, 10,000 readings a second would then take a quarter of an A76's core, and not three fifths.
`cargo run --release -p tidewatch-ed25519 --example backends` gives the true figure on such a machine.

## How it is tested

`.ci/arm` runs all the crate's tests under QEMU as a Cortex-A72: the extreme limbs, the published vectors, and the comparison with `ed25519-zebra`. The emulated node that it then starts uses this backend too.
