# Where a node's processor time goes

A node of the full valley cost about 65 ms of CPU a second. The target is 3.5 times the cost of batch-checking the
readings, which came to 48 ms. A first search found about 1.5 ms of the difference. [A second](#the-second-search), with
a finer measure, found about 6. [A third](#the-third-search) was on CPUs without AVX-512, where a node costs about 105 ms, and found about 12.

The stand-in was `tidewatch drill` on a shortened `valley.toml` with `--nodes 40 --pace-ms 250`. It has the full load of
readings and rounds, but each node serves 25 times as many gauges, and certificates have few signers.

## The profile

From `perf` with call graphs, on the protocol's thread of 12 nodes for 12 s:

| Work | Share |
|---|---|
| BLS: checking certificates, signing and adding votes | 27% |
| Ed25519 in batches | 21% |
| Ed25519 alone: headers, and the readings of the node's own gauges | 7% |
| The kernel: sending, receiving, sleeping, syncing | 15% |
| Allocating and copying, in dozens of places, none above 0.8% | 9% |

## What was tried

Whole runs could not be compared. On the shared machine one binary's p99 ran from 1.6 to 19 s, and slow runs do fewer
rounds. So a trial build let each node pick its variant by a hash of its process id, and we compared the nodes of *one*
valley: 30 of them for 30 s, twice. Times are ms a second on the protocol's thread, with standard errors of 0.6 to 1.9.

| Change | Without | With | Its price | Kept |
|---|---|---|---|---|
| A key remembers its x between batches | 6.3 µs a reading | 5.6 | 30 lines, 48 bytes a key | yes |
| `mimalloc` | 67.2, 65.8 | 66.7, 66.1 | 37 MB a node, not 30 | no |
| Gather input for 5 ms, not 2.5 | 68.2, 67.4 | 66.0, 64.2 | 22 and 29 ms on the median wait | no |
| One codegen unit for the signature code | 5.6 µs a reading | 5.6 | | no |
| Stored Miller lines for the generator | 452 µs a check | 462 | `unsafe` calls | no |

Microseconds are the best of hundreds of runs. The waits are from two seeds of the simulator, at 200 nodes.

- **The remembered x.** The eight-lane code decoded every key again in each batch, because the curve library does not
  give out coordinates. At 2,200 readings a second, sparing those square roots saves 1.5 ms. The x is not trusted: it
  passes the same curve and sign checks as a new one, and every test vector runs with new keys and with remembered ones.
- **The allocator was our wrong guess.** The C library's took 8% of the samples and `mimalloc` 6%, yet the nodes cost the
  same. The second search, which could see a smaller difference, found one.
- **Longer gathering** cuts a third of the wake-ups and does save CPU. But the wait is the number that matters most.
- **Stored lines** lose as much as they save, since the two loops can then no longer share their squarings.

Two more were priced and not built. Reusing the hash of a vote that the node has just signed would save 66 µs eight times
a second: 0.5 ms. A link tag takes 0.7 µs for 700 bytes, so even a free one would save under 1 ms.

## The second search

Again the variants ran side by side in one valley: 48 nodes on six cores, at a pace of 200 ms, for 38 s. What blurred the
first trials was the nodes' roles. Leaving out each variant's busiest quarter, which holds the authors, brought the
standard error down to 0.2 ms. Each row is one or two such runs, on a protocol thread that cost 63 to 69 ms a second.

| Change | Saves, ms/s | Its price | Kept |
|---|---|---|---|
| Pippenger's buckets in the eight-lane code | 1.1 | 90 lines | yes |
| A round's early vertices in one batch, on top of that | 3.9 | 50 lines | yes |
| One codegen unit for the whole program | 1.5 | a release build of 2.5 minutes, not 1.5 | yes |
| A quorum's key from all who have signed lately | 0.6 at 750 of 1,000, by reckoning | none | yes |
| `mimalloc`, with its huge pages | 2.7 to 4.9 | 22 MB; **159 to 173 MB** under hostile clients | no |
| `mimalloc`, without them | 1.4 | 7 MB; **155 MB** under hostile clients | no |
| Huge pages for the first 12 MB of the C library's heap | 1.3 | `unsafe`, and a guess at that library's ways | no |
| The same by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 1.0 | a setting that tests would not share | no |
| Entries held inline, not behind a pointer | 1.1 | nearly twice the bytes for a usual entry | no |
| Fat link-time optimisation, with one codegen unit | 1.5 | a build of 4 minutes, for no more than the unit alone | no |
| The drill's shim sleeps until its next datagram is due | 0.4 | helps no real node; clients wait longer | no |
| No step for input that changes nothing | 0.4 | a list of what matters, to keep right for ever | no |

- **Buckets and batches go together.** Buckets have a fixed cost for each batch, so they barely help a vertex of 80 readings.
  A reading now costs 5.5 µs in a batch of 90, 4.6 in one of 180 and 4.1 in one of 540; it was 5.5 in 180 and 5.2 in 540.
  We had counted additions and expected 40% off. But moving buckets in and out of lanes takes up to a sixth of the time.
- **Waiting for a batch costs no time,** since the early vertices go when one is still missing. Three seeds of the simulator, at 200
  nodes, gave medians of 301 to 303 ms without and 301 to 305 with, and a p99 of 500 to 672 ms against 502 to 683.
  At 16 nodes both changes together save 10 of 197 ms. With three lanes they saved nothing, and the waiting added a tenth to the
  wake-ups, so there nothing waits.
- **A quorum lacks few of the live.** Its key takes 83 subtractions from their sum, and took about 150 steps from the last
  quorum's. The whole check fell from 1,100 µs to 1,040. With all nodes up nothing changes.
- **We were wrong about the allocator twice.** It does matter. But most of its gain is huge pages, and it broke
  [the bound on memory](memory.md) with or without them.
- **Rotating in place of shifting** kept the compiler from turning a multiplication by 19 into slower code. It changed nothing.

Priced and not built: a node's own vote can stand in for the hash in a check, with no `unsafe`, but would save only 50 µs
nine times a second, for a second way to accept a certificate. Two certificates under one final exponentiation would make one
wait for the other, half a round later.

## Small valleys

Their cost is the number of rounds, so only the pace moves it. One run each of 12 s, with 2,000 readings a second and no delay or loss,
on six cores of a busy machine, where the p99 is rough:

| Nodes | Pace, ms | CPU, ms/s | p50, ms | p99, ms |
|--:|--:|--:|--:|--:|
| 4 | 20, the default | 393 | 17 | 27 |
| 4 | 30 | 270 | 21 | 34 |
| 4 | 40 | 285 | 27 | 45 |
| 16 | 40, the default | 199 | 39 | 121 |
| 16 | 60 | 157 | 50 | 92 |
| 16 | 80 | 141 | 62 | 108 |

Half as long again would take a fifth to a third off the CPU, and add a quarter to the median wait. The wait matters
more, so the default stays, and `--pace-ms` is there for those who would choose otherwise.

## A slower pace at 1,000 nodes

The same holds there. At 350 and 400 ms in place of 200, real nodes took 51 and 49 ms a second, against 63 to 67, and sent a tenth less. The p99 went from 0.66 s to 0.71 and about
0.81, in [one run and two](../reports/earlier-figures.md#cpu-for-time). That meets the target for CPU, but we would not pay for it with the wait.

## What is left

At 1,000 nodes the simulator counts, for each node and second, 9 votes signed, 9 certificates, 23 headers and 230 steps.
With 2,200 readings that is about 22 ms of curve arithmetic on a quiet core, and half as much again on a crowded one. Some
300 sleeps take 5 ms more. So 28 ms in all is out of reach at this pace. Real gains would take fewer certificates a second,
or a pairing written for AVX-512, which is much more code to trust.

The yardstick fell too, to 10.1 ms, so the ratio to it is worse, though the node is cheaper.

The simulator's prices stay. It charges 10 µs for a reading in a batch, which is now twice too much, but nothing for
hashing, coding or bookkeeping, and too little for a wake-up. Its total was 47 ms where real nodes took 63, so
lowering that price would only make it less true, and every simulated drill easier.

## The third search

Full machines are [about half of the miss under liars](slots-or-lottery.md), and `valley` at 400 nodes on 32 cores had a p99 of 9 to 26 s. We wanted 40 ms a second
for a node, and 3 s for that valley. **We reached neither.** All drills below ran on 32 virtual cores of an AMD EPYC without AVX-512, at a pace of 200 ms, for 20 s.

We expected to find wasted work, and counted it in the simulator at 200 nodes. There was little. For each node and second:

| Scenario | Votes signed | Pairings | Of those, to measure the margin | Headers checked | Readings checked | Steps | Datagrams sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| `valley` | 10 | 10 | 0 | 25 | 1,971 | 298 | 696 |
| `starve` | 7 | 8 | 0.2 | 20 | 2,276 | 397 | 1,705 |
| `lurking-authors` | 15 | 12 | 1.2 at most | 16 | 2,209 | 483 | 2,210 |
| `bare-quorum` | 13 | 24 | 0.4 at most | 26 | 2,162 | 357 | 1,104 |

Then nine variants ran side by side in one `valley` of 162 nodes with no crashes, 18 nodes each, six times. Each figure is the median of the six runs, for the whole
process, without each variant's busiest third. The runs differ by up to 3 ms, but the variants move together.

| Variant | CPU, ms/s | Saves | Kept |
|---|--:|--:|---|
| As it was | 105.5 | | |
| Readings checked in four lanes of AVX2 | 95.0 | 10.5 | yes |
| That, with short entries inline and keys decompressed only when needed | 93.5 | 1.5 | yes |
| Those, with huge pages for the heap | 93.2 | 0.3 | no |
| ... with a heap that is never trimmed | 93.6 | none | no |
| ... with larger thread caches in the allocator | 94.7 | none, and 12 MB more | no |
| ... with `mimalloc` | 95.1 | none | no |
| ... with 0.5 ms of timer slack | 92.7 | 0.8 | no: it makes every timer late |
| ... with a rest of 4 ms between steps, not 2 | 89.3 | 4.2 | no: see below |

**The allocator was a wrong guess once more.** The second search turned inline entries down because they were sized for the longest reading. Now only those of up to
four measurements are inline. The kernel takes about 15 ms of what is left.

### Readings without AVX-512

Such a CPU ran `curve25519-dalek`'s own batch code. We first planned four lanes of 32-bit multiplications, but a count of instructions promised only a sixth off,
since the library already uses those. Tables of each key's multiples promised a third, for 9 MB and a new algorithm. We chose a third way: two fused
multiply-adds of floats give both halves of a 51-bit product exactly. That keeps the limbs of the AVX-512 code, so the field, the points, the buckets and all their tests are shared,
and only 200 lines of vector operations are new.

| µs for each reading's share of the sum, best of 60, on one CPU that has both | In a batch of 8 | 16 | 32 | 90 | 180 | 350 |
|---|--:|--:|--:|--:|--:|--:|
| `curve25519-dalek`, AVX2 | 18.7 | 16.9 | 14.3 | 18.1 | 12.5 | 11.4 |
| Four lanes, fused multiply-add | 28.7 | 18.4 | 11.6 | 9.8 | 6.8 | 6.2 |
| Eight lanes, IFMA | 9.7 | 6.3 | 4.0 | 3.2 | 2.3 | 2.0 |

Batches of under 16 readings stay with the library. **An acceptance by this code is final, so it must be trusted too.** It rests on one bound: two limbs must have a product
below 2^103, and a carried limb is below 2^51 + 2^18. The tests try limbs up to that bound, and products whose lower half is a tie in rounding, against big integers.

### Resting longer on a full machine

[Earlier trials](../reports/full-machines.md#longer-rests-good-on-a-full-machine-bad-under-attack) stretched the rest with the log's lag alone, which liars can raise on an idle machine.
We tried the thread's own wait for a core again, measured as how late its timers wake it: the rest grows by four times that, from 2 ms to 10 at most. Runs alternate, and waits are in ms.

| Case | Rest of 2 ms: p50 / p99 | Stretched: p50 / p99 | CPU, ms/s |
|---|---|---|---|
| `lurking-authors`, 220 nodes | 5,725 / 10,033; 4,407 / 8,123; 1,789 / 3,599 | 3,766 / 6,707; 2,468 / 7,338; 1,311 / 3,075 | 103 to 111, and 96 to 103 |
| `valley`, 400 | 8,886 / 17,298; 5,440 / 10,199; 7,895 / 14,274 | 6,013 / 10,609; 4,339 / 7,972; 2,732 / 6,339 | 69 to 75 for both: all that there is |
| `valley`, 400, on another machine | 2,714 / 6,626; 3,753 / 8,796; 2,975 / 6,911 | 2,572 / 6,436; 1,348 / 3,967; 2,300 / 5,952 | 77, and 74 |
| `valley`, 220 | 400 / 627; 393 / 593; 396 / 607 | **424 / 642; 404 / 633; 438 / 728** | 93 to 95, and 87 to 94 |
| `valley`, 100 | 285 / 599; 280 / 549; 286 / 576 | 288 / 619; 284 / 558; 287 / 462 | 106 to 114, and 103 to 107 |

The first two rows ran an early draft of the ordering with secret successors, while the host withheld up to a tenth of the cores' time. The rest are `2bda9ee` against `2989d93`.
It won all nine pairs on a full machine, but cost 11 to 42 ms of the median on one that was 60% busy, and fair weather comes first. So the rest now grows only when **both** signs
are there: the thread waits for a core, and rounds take over three paces to reach the log.

**That last form has shown no gain of its own.** We ran it against no stretch at `bf447d2`, with the new ordering, and not under liars:

| Case | Rest of 2 ms: p50 / p99 | Stretched on both signs: p50 / p99 |
|---|---|---|
| `valley`, 400 | 3,978 / 9,121; 5,308 / 9,158; 1,788 / 4,943 | 6,034 / 10,927; 2,279 / 5,962; 2,420 / 6,361 |
| `valley`, 220, for 13 s | 411 / 623; 444 / 716; 413 / 658 | 450 / 724; 412 / 658; 424 / 703 |

In the second row both should behave alike, so the machine's own noise is as large as the price that we saw before. The rule stays for now, on ten pairs won of twelve
and on the CPU saved under liars. If runs under liars do not bear it out, it should go.

### What else we learned

- **We blamed the drill's starved gauges for the waits at 400 nodes, and were wrong.** Given priority over the nodes, the drill took 3 cores in place of 1.5, and the p99 went from
  8 to 16 s up to 20 to 49 s. We take that for the gauges' repeated requests, which a starved drill sends fewer of. That was before hedged requests. The drill stays as it was.
- Batch scheduling with timer slack gave a p99 of 8.6 to 18 s there, against 8.7 to 26: no clear gain.
- The valley of 400 is jammed from its first second. The machine has about 66 ms a second for each node, and a healthy node needs 93.

The simulator's prices stay. It charges 10 µs for a reading in a batch, which is now about right without AVX-512, and its total is still well below a real node's.

We then ran that form under `lurking-authors` on 1,000 real nodes, for 25 s on two seeds. The p99 was 2,711 and 3,379 ms with it, and 2,775 and 2,240 without. **So the stretch is deleted.** Commit `ec9a26d` has it.
