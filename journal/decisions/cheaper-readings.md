# What does a reading cost a node in a flood, and how much of that can go?

By the manual's roofline, a flood of 10,000 readings a second costs 0.055 of a core. A node used twice that, and 1,000 nodes with a fifth of a core each took 6 to 18 s on a day when their hosts withheld a fifth of the time.
[An earlier look](overflowing-rounds.md#what-is-left) had found that only a cheaper reading moves that cliff.

**The protocol's thread and its checkers now take 8.5% less in a flood, and 6% less at the usual load. Without AVX-512 both are 6%.** That is far from the roofline.
It took a small flood on full cores from 3.3 to 4.4 s down to 1.7 to 2.2 s. Without AVX-512, 1,000 nodes with a seventh of a core each still take 23 s.

## How it was measured

The machines are virtual AMD EPYCs with AVX-512, and have no counters of cycles or instructions. So all figures are time, from `perf record -e cpu-clock -g` of builds with frame pointers and no link-time optimisation, or from the kernel's count for each thread.

Whole valleys cannot be compared to a few per cent: a cheaper node runs more rounds, and one program's profile differs by a tenth from run to run. So the nodes of *one* valley took the programs in turn, which the unchanged wire allows.
Each figure leaves out its program's busiest quarter, which holds the authors. With 9 to 22 nodes left, allow 1 ms/s either way. No release build was timed.

The small flood has 48 to 60 nodes on ten cores, five lanes, a pace of 200 ms and 12% loss. Three eighths of its 4,000 gauges report nine times as often, which makes 8,000 readings a second. The small calm valley is `cheap-node` with 72 nodes.

## Where the time goes

These are the ms a second of 17 nodes among 1,000, over 30 s of `moving-flood` on 24 machines. They logged about 8,700 readings a second in 3.1 rounds, and had the first three changes below.
The split by reading and by round is rough, since votes come in datagrams too. Where a part has a roofline, that is the same code's best time with warm caches.

| For each reading | ms/s | µs | Roofline, µs | Note |
|---|--:|--:|--:|---|
| Its signature | 16.3 | 1.9 | 1.4 | Keys come from memory. Without AVX-512 it is about twice as much |
| Its share of the datagrams: the kernel | 7.6 | 0.9 | | About 5 µs to send one, and 2 to take one |
| The same: their cipher and keys | 4.3 | 0.5 | | The library has ChaCha20 only together with a Poly1305 that we throw away |
| The same: parsing, relaying and the outbox | 4.1 | 0.5 | | |
| Its chains, leaf and trees | 5.7 | 0.7 | 0.3 | The state's blocks are copied for each round |
| Erasure coding and the shards' hashes | 2.7 | 0.3 | | |
| Decoding and copying it, and encoding it again for the journal | 5.0 | 0.6 | | |
| Allowances, and the log's newest entries | 2.8 | 0.3 | | Tables by gauge, each of which has left the cache |
| Allocating | 5.7 | 0.7 | | About 20,000 blocks a second |
| The journal's and the log's threads | 5.6 | 0.6 | | Nearly all in the kernel |
| **All of those** | **60** | **6.9** | 4.5, by the manual | |

| For each round | ms/s | ms |
|---|--:|--:|
| Pairings, sums of keys and votes, and signing | 6.0 | 1.9 |
| Five headers' signatures | 0.6 | 0.2 |
| Sleeping and waking | 4.3 | 1.4 |
| Steps, and all else of the protocol's thread | 14.2 | 4.6 |
| **All of those** | **25** | **8.1**, against the manual's 3.3 |

HTTP, with its receipts, took 8.5 ms/s. The drill itself took about 6 of the node's 99: 3.2 for its notes against a power cut, and the rest for its weather, its trace and its reports.

We looked for work that is done twice, and found only small pieces: the log's inner nodes, which the store still hashes again, and the encoding of a vertex. We found no signature that is checked twice.
Nine tenths of the checks' time was in batches of over 512 readings, and keys remember their multiples. Fetches by nodes that had fallen behind were under 0.4% of the bytes.

## What was changed

Each figure is from one mixed valley in the small flood. The first three shared one, and are told apart by its profile. Together they took the protocol's thread and its checkers from 90.8 to 81.2 ms/s, of which 1.3 was in the allocator and about 4 in no part that we could name.

| Change | Saves at 8,000 a second, ms/s |
|---|--:|
| A batch's sum stores no buckets, takes two square roots at a time, and borrows its messages | 2.2 |
| SHA-256 in sixteen lanes, for a whole round's chains and nodes at once. The store appends a piece at a time | 0.6 |
| A vertex's shards lie end to end, and BLAKE3 takes eight at a time | 1.1 |
| A key's weight is reduced only below 2^254, a small table says who may sign, and lists are made at their size | 2.9 |
| The journal takes a vertex's bytes as they came | 1.0 |
| A datagram's sender is found in a sorted list, not a tree | The tree took 0.5 among 1,000 nodes. The list was not timed alone |
| The drill keeps notes only on nodes that a power cut can strike | 3.2, by the profile. That is the drill's cost, and no real node gains |

With warm caches, a reading's chains, leaf and nodes took 440 ns. They take 405 in bulk, and 275 in sixteen lanes. Real nodes gained half of what that promised.

**No stored buckets.** Each of a batch's additions used to fetch a bucket for every lane, transpose it, and transpose it back. The buckets took 200 kB, which the allocator gave back to the kernel after each row, and in one profile those page faults alone cost 3.2 ms/s.
Each lane now takes its terms by falling size of digit, so its running sum *is* the sum of the buckets so far, and only the points are transposed.

| Best µs for a reading with a key of its own, in a batch of | 8 | 90 | 450 | 1,000 |
|---|--:|--:|--:|--:|
| AVX-512, before | 5.39 | 2.24 | 1.64 | 1.54 |
| With linked lists for the order (not kept) | 6.16 | 2.39 | 1.65 | 1.59 |
| **With a counting sort** | 5.01 | 2.04 | 1.44 | 1.38 |
| AVX2, before | 11.20 | 5.02 | 3.78 | 3.49 |
| **With a counting sort** | 10.51 | 4.65 | 3.42 | 3.21 |

The linked lists were our first draft. They spent on mispredicted branches all that the transposes had cost.

What is valid has not changed. The equation is multiplied by the cofactor, so a key's weight may be off by any multiple of the order. The published vectors and the tests of extreme weights pass as they were, with NEON under QEMU too.
A new test takes weights above the order, and the two new hashes are compared with the libraries' at every length.

## What they gain together

These are the ms/s of the protocol's thread and its checkers, in three mixed valleys for each row. The old program is `d3f29e16`. For the rows without AVX-512 we hid it from our own code alone, and the machine was far busier.

| | Before | Now | Now, built to abort on a panic |
|---|---|---|---|
| The small flood | 95.6, 92.9, 95.1 | 86.6, 85.9, 86.9 | 86.9, 84.8, 86.9 |
| The small calm valley | 60.4, 64.3, 60.5 | 57.0, 60.4, 56.5 | 56.2, 60.0, 55.9 |
| The flood without AVX-512 | 111.1, 104.8, 103.8 | 104.6, 98.6, 97.1 | |
| The calm without it | 54.2, 68.9, 72.3 | 51.5, 64.6, 67.8 | |

**[Unwinding](what-a-panic-ends.md) costs 1% at most:** 0.6 ms/s in the calm, and 0.3 in the flood, which is within the noise.

Near the cliff a small saving goes far. In these runs of `moving-flood` the programs took turns, and every reading was saved. The first and the last row include the drill's own saving.

| Nodes, and cores for each | p99 before, s | Now | Most memory, MB |
|---|--:|--:|--:|
| 96 with 0.10, at twice the scenario's speed, three seeds | 3.6, 3.3, 4.4 | 2.2, 1.9, 1.7 | 88, and now 68 |
| 1,000 with 0.19, with only the first three changes, one run | 2.9 | 2.1 | 94, and now 84 |
| 1,000 with 0.14 and no AVX-512, one run | 30.8 | **23.0** | 97, and now 91 |

## What did not pay

| Tried | Result |
|---|---|
| Checkers that yield to the protocol's thread, with `SCHED_BATCH` and a niceness of 10 | On 1,000 nodes the median round was sealed in 485 ms for 591, but the p99 was 2.08 s for 2.13, and repairs nearly doubled. Among 88 nodes on ten cores it was 4.1 s for 1.8. One run each |
| The same with a slice of 20 ms in place of the niceness | 3.6 s for 1.8, among those 88 |
| Lists of freed blocks for each thread, up to 16 kB | No gain, in the flood or the calm |
| A heap that is not trimmed, with longer lists | 1.7 ms/s, once the buckets were gone. It is near the noise, and holds more memory |
| Huge pages for the heap | 3.1, 1.0 and 0.6 ms/s in three valleys, for [more memory](leaner-nodes.md#what-did-not-pay) |
| Prefetching each entry's row in the tables by gauge | 0.4 ms/s for the allowances, perhaps as much for the verified entries, and none for the log. That is too little for a further `unsafe` |

**The allocator was a wrong guess for the fourth time.** It has 6% of the samples, and a quicker one got none of them back. Our guess is still that whoever touches the block next takes the cache miss.

These fell to arithmetic:

- **Larger digits** pay only from about 4,000 terms with AVX2, and never in eight lanes. A vertex has about 2,000.
- **A table of all of a key's multiples** would take 22 additions for 32, for 10 MB that would not stay in a cache.
- **Weights that are short for both R and the key,** by a lattice, need as many bits in all as now, if they are to have 128 bits of chance.
- **Karatsuba's method or chained sums for AVX2's floats** save a tenth of the instructions at best. That code already runs near three instructions a cycle.

## What stands in the way

The profile is flat: with AVX-512, no function has 5% of the samples. Much of the time is at the first touch of a table or a buffer, so we take it for cache misses, though we could not count those. A node shares its caches with forty others.
A reading's datagrams cost as much as its signature, and fewer would take less parity or larger shards.

Without AVX-512, signatures take about 4 µs each, and a node in the small flood needs about 100 ms/s before its disk and HTTP. At a seventh of a core the machines were 95% busy, and a typical reading took 1.4 s just to reach a node. No saving that we found closes that gap.

The hosts matter more than all of these changes. At a fifth of a core, the unchanged program took 2.9 s on a day when they withheld 4%.

## Release builds against `48088cfe`

A quiet machine of 32 cores ran release builds of `48088cfe` and `d961253d` in turn, three times each. The second has the trace and all cures for trouble too, and the drill's own cost counts in both.
**The two programs' ranges overlap in every figure,** so at these sizes the release build shows neither the saving nor a loss.

| | p99, s: before | after | A node's CPU, ms/s: before | after |
|---|--:|--:|--:|--:|
| `valley`, 100 nodes | 0.43, 0.43, 0.43 | 0.42, 0.42, 0.44 | 151, 150, 156 | 151, 149, 160 |
| `moving-flood`, 200 nodes | 4.1, 2.8, 2.7 | 2.7, 2.5, 3.2 | 123, 117, 119 | 116, 116, 118 |
| `smoke`, 7 nodes | 0.24, 0.26, 0.29 | 0.28, 0.25, 0.26 | 182, 163, 200 | 181, 191, 179 |
