# Throughput

## The problem

0.1.0 logged 15,500 readings a second at most. [Allowances](the-door.md) replaced that cap, but nobody had looked for the next limit. The aims were 200,000 a second within 1 s on four nodes of two cores,
50,000 without vector instructions, twice the rate of Simplex and CometBFT, and a cold start of 40,000 gauges on four cores. A first search showed none of the four. [The manual](../reports/figures-of-1-0.md#throughput) has the figures after [the second](#the-second-search) and [the third](#the-third-search).

The first aim was set for a processor with AVX-512 IFMA. The only idle machine was an AMD EPYC of family 25, which has AVX2 alone, so every rate here is from that.
Profiles are from a crowded machine with IFMA.

## What was changed

Few changes could be timed apart, so most rows give what the profile or the arithmetic showed.

| Change | How the cost showed | Its own gain |
|---|---|---|
| Vertices grow with the roster's allowances, up to 240 KiB | A round held 3,100 readings, which is 39,000 a second at 64 nodes | Full rounds hold 7,400. With 4,000 ordinary gauges and the default lanes and pace, the cap is as it was, so liars there gain nothing |
| Batches of 512 signatures or more go to checker threads | All checks of vertices were on the protocol's thread | They carry 0.43 of a node's 1.74 cores at 119,000 a second. The run without them crashed, probably in a line of tracing, and was not repeated |
| Runs lie in a table by id, and their entries in a queue | Searching and allocating trees was about a tenth of the protocol's thread | Not timed apart. A plain binary search in the queue still took 6%, so the place is now worked out from the number |
| A request's entries are counted and looked up together | The lock on the log was 4% of the HTTP thread | Not timed apart |
| Small requests share a check of signatures | Requests of nine readings spent 13% of a node's time there | Not timed apart. One forgery turns it off for 250 ms, which brings back the old cost |
| A busy gateway's readings gather for 8 ms | The HTTP thread took a third of a node's time | Not timed apart. At 105,000 a second, a request has about 30 |
| A half-full mempool takes what fills a hole | Offered 250,000, the log fell from 82,000 to 9,000, with 30,000 entries waiting at each node | A test shows the refusals. That run was not repeated |
| Up to 65,000 entries stay in memory while the log grows quickly, and paths share their upper parts | The scanner took a quarter of a core | It no longer shows. With the other changes of that hour, the most logged stayed near 120,000 |

Overloaded, four nodes logged 99,000 a second after the first four rows, and 120,000 after the first seven. A reading then takes 14.6 µs at each node: 3.6 on the checkers, 4.9 on the HTTP thread, and 6.1 on the rest.
Two cores allow 10 at 200,000 a second. So the miss is of processor time, and no single function holds much of it.

## What failed, and wrong guesses

- Offering 4,096 entries in a pass, not 512, with four times the log in memory, logged 107,000 against 99,000 in one pair of runs, and 112,000 against 120,000 in another. The pass stays as it was.
- We took the two cores for threads of one. Cores that were two apart logged the same 121,000.
- We expected an author's own readings to need other lanes. With larger vertices, uneven traffic kept 0.2 to 0.4 s at 105,000 a second, so that was not built.
- Each signature was already checked once: 0.99 to 1.03 checks for each reading while the valley keeps up.
- `top` showed every protocol thread at 100%. It gives the main thread the whole process's time.
- SHA-512 in vector lanes would save 14% of a check, and unreduced sums of weights about 7%. Together that is about 6% of a node, for a hash function of our own. Neither was built.

## Beside the peers

A fair comparison needed batches for all three. Simplex's application now checks, forwards and proves a request as one, and CometBFT's makes it one transaction and checks it as a batch.
[The benchmark's page](../../benchmarks/peers/README.md#the-highest-rates) has the runs. At 16 nodes Simplex carries 60,000 a second as we do, on a third more processor time. On one machine its leader's link costs it nothing, and all three check the same signatures, so twice its rate is unlikely there.

A first series was spoiled, since the host withheld about a third of the processors' time. All three systems then missed at rates that they otherwise carry, or near them.

## The cold start

40,000 gauges at 20,000 readings a second, on 16 nodes that share four cores with them, saved 272 a second, with 35 checks at each node for every receipt. So the log was moving, and the receipts were not being read.
The generator handed in 128 readings for every 61 polls of its tasks. We took that for the whole cause, and it was only the worst part.

| Run | Saved a second | Entries handed in for each |
|---|--:|--:|
| As it was, on the crowded machine | 272 | 36 |
| The generator yields after six readings, which undoes its batches | 1,826 | 1.8 |
| It waits behind all ready tasks after 1,024 (kept) | 2,852 | 1.5 |
| The same on the idle machine | 5,892 | 1.7 |
| With the gauges on other cores | 6,234 | 6.5 |
| And a pace of 200 ms | 10,330 | 14 |

By the figures above, that load needs at least 16 × 20,000 × 10 µs, or 3.2 cores, before any round or request is paid for. So those four cores are overloaded, cold or warm. But they log well under what they could:
the gauges' copies take the rest, and in one run nothing was saved for three seconds. That stall was not traced.

## What the first search left

- A valley that is offered a little more than it can log takes in a third of its entries twice. The portable build keeps 0.7 s at 40,000, and logs only 40,000 to 42,000 of 50,000.
- No liar has been run against the larger vertices, which a roster of 40,000 gauges has too. The simulator checks signatures at once, so only unit tests and real nodes meet late verdicts.

## With AVX-512

`d714b169` ran `steady` twice on an idle machine of 20 cores with IFMA. It carried 160,000 a second at a p99 of 0.08 and 0.20 s. Offered 200,000, it logged 182,000 and 192,000 and fell behind, with each node at 1.7 of its two cores.
What held it there was not traced.

**The question for one borrowed machine,** since ours is never idle and the idle one lacks IFMA: what holds four nodes under 200,000 a second at 1.7 cores each, and do longer rounds or more lanes lift it?

**The answer was the generator.** Its eight threads were all full, at about 40 µs for each reading that goes through the ordinary client. Longer rounds and a fourth lane changed nothing clear: that machine logged 122,000 to 142,000.
With more threads, each talking to every node, requests shrank to 20 readings. So each thread now has one stretch of the river, as a gateway has. That makes larger requests, and every comparison below has it on both sides.

## The second search

These runs were on the idle machine without IFMA, for 4 or 5 s, with a build of 16 code units. Variants took turns within each table. `ccf140ee`, on a side branch, has the switches.

| Change | Logged of 170,000 a second, in thousands | CPU at 130,000, ms/s | Kept |
|---|---|---|---|
| None | 143, 124, 129 | 1,711, 1,790, 1,773 | |
| Requests checked in large groups on a checker, and scalars reduced once | 144, 131, 130 | 1,496, 1,477, 1,597 | yes |
| That, and no stretch of rounds that are full | 146, 158, 145 | | yes |
| That, and vertices of 400 KiB | 142, 151, 167 | | no |
| That, and vertices of 720 KiB | 138, 149, 159 | | no |
| The last, and gateways that gather for 32 ms | 178, 143, 137 | | no |

The two changes of the second row were not timed apart. In the profile, the scalars were about 4% of a node, and a signature cost 1.7 times as much on the HTTP thread as on a checker.
Larger vertices gain no more than quicker rounds, do not fit the shards under heavy loss, and give liars more memory. With the files in memory the last row logged 147 to 182 of 200, so the disk is not the limit.

**A seventh less processor time logged hardly more.** Once waits pass about 0.3 s, gauges send copies, which helpers take and check as long as their lag is under 0.9 s. Those lengthen the waits, and bring more copies.
In the next runs two valleys shared the machine, one for each pair of columns.

| Change | Portable, 50,000: p99, s | Entries handed in for each | Logged of 160,000 |
|---|---|---|---|
| Groups gather for 24 ms at most, not 64 (kept) | 0.52, 0.66, 1.49 | 1.24, 1.42, 1.47 | 132, 135, 138 |
| That, and no stretch of full rounds | 2.98, 0.52, 1.24 | 1.65, 1.16, 1.74 | 162, 157, 137 |
| Those two again | never, 0.79, 1.20 | 1.73, 1.50, 1.54 | 145, 155, 150 |
| Those two, and vertices of 400 KiB | 1.31, 0.59, 2.38 | 2.01, 1.25, 1.54 | 136, 158, 149 |
| **The last, and a lag at which copies are held** (that lag is kept) | 0.72, 0.49, 0.55 | 1.15, 1.04, 1.07 | 162, 164, 149 |

Both kept rules go by the sizes in the seals, where the trial went by vertices and always gave that lag. Liars can pad a vertex, and could then have denied a starved valley its longer rounds.
Both apply only where the roster allows the largest vertices, so the usual valley and its attacks are as they were. The price is that above 30,000 readings a second, a gauge whose node censors it waits 1.5 s or more for a helper. No liar was run at such a rate.

**Wrong guesses.** One node is home to 42% of the uneven load, so we expected it alone to be full. The busiest node had at most 6% more than the mean. And we expected larger vertices to be the cure, since batches get cheaper with size. They lengthened the waits, and so brought the copies sooner.

## The third search

**We were not level with Simplex at 16 nodes, but behind.** Nobody had offered it more than 60,000. Pushed, it carried 105,000 there and 18,000 at 64 nodes, where we carried 90,000 and 24,000. Those are single runs.

### Signatures

In a profile of 16 nodes with IFMA, SHA-512 was a fifth of the checkers' time, the scalars a tenth, and a sort by the keys' bytes 4%. The first search had priced these at 6% of a node, and left them.
The table has µs for each signature, from `cargo run --release -p tidewatch-ed25519 --example backends`. Each pair of rows ran side by side on crowded cores, so compare only within a pair.

| Change | IFMA, batches of 180 | Of 1,000 | AVX2, of 180 | Of 1,000 | Kept |
|---|--:|--:|--:|--:|---|
| Before | 5.07 | 4.02 | 8.47 | 6.94 | |
| SHA-512 in lanes, hashes left unreduced, and a sort by the keys' addresses | 3.65 | 3.10 | 7.06 | 6.21 | yes |
| That again, twice | 3.45, 3.69 | 2.92, 2.98 | 6.42, 6.38 | 5.47, 5.60 | |
| And two square roots side by side | 3.32, 3.40 | 2.92, 2.56 | 6.22, 6.30 | 5.30, 5.10 | no |

The library's path has the scalars and the sort but not the lanes, and gained 0.1 and 0.6 µs. The rest is the hash's. The square roots would save about 2% of a node, and made batches of four a tenth slower.
They are `598951c2`, on a side branch, with the switches of the next table.

### The authors' threads

| 16 nodes, offered 130,000 a second | Median wait, ms | Cores busy, % |
|---|---|---|
| Before the cheaper signatures | 1,331, 893, never | 78, 80, 67 |
| With them | never, never, 3,377 | 67, 68, 66 |
| And batches cut into parts of 4,096, not 1,024 | 985, 1,764, never | 73, 73, 66 |
| Or a pace of 70 ms, not 40 | never, 1,809, never | 55, 73, 69 |
| Or a heap that keeps its freed memory | 256, 3,927, 252 | 76, 72, 78 |

No run kept 1 s at p99, and no switch was kept. The last is the most promising, but it is a setting of the C library that works against the limit on memory.

**We first blamed that limit,** since the nodes had stopped at 82 MB. These runs have 400, and fail alike, with a quarter of the cores idle. So something serial was full, and cheaper checks on other threads could not help.
A profile at a tenth of the rate and of the pace gave an author's protocol thread about 0.65 of a mean node's time, which at 1,500 ms/s is a whole core. An author checked its offers on that thread, 256 at a time.

The checkers now take those. A batch with no verdict by the time of the vertex is checked at once, since an author that leaves out what it has taken looks like a censor.
With IFMA, the four busiest protocol threads went from 1.19 and 1.22 times the others' time to 1.14 and 1.08. We had no idle machine left to time this change alone.

`cheap-node` had nothing to cut: with 32 nodes its largest function, SHA-256, is 5% of a node. We did not attack the bytes written again, since [every option left](writing-once.md#the-options) weakens the journal or changes its timing.

## Each miss and its cause

[The final figures](../reports/figures-of-1-0.md#throughput) are of the code of `db133893`, but for a comment. The backlogs and the thin link are of `bc6f872f`.

| Row | Attacks | What is known of the cause |
|---|---|---|
| 200,000 within 1 s | Larger vertices, checkers, groups, held copies, cheaper signatures | The rate is logged on 1.4 of two cores, at a median under 0.2 s, so processor time no longer explains the tail. One run saved only 65,000 in its first second, and then worked that off. We guess that the busiest gauges do so last. **It is not traced,** and an earlier build and generator kept 0.2 s at 160,000, so it may be a regression. Try it without the lag of a rush first |
| Twice Simplex at 16 nodes | Memory, signatures, parts, pace, the heap, offers on the checkers | We still fail with 30% of the cores idle, where Simplex fills them. **So moving the offers was not the cure that we expected.** The protocol's thread is half of a node's time, and is the next suspect |
| Twice at 64 | Signatures, offers. A trial of longer rounds was cut off | A reading takes 15 µs of each node, and 36,000 a second allow 14 |
| Half the CPU | [Five small savings](leaner-nodes.md#what-did-not-pay), pairings in lanes, signatures | No function holds much. **Without IFMA, on cores with room, a node takes 15% more than 0.1.0.** That is not traced |
| 280 kB/s sent | [Bytes](bytes.md) | Not measured again by kind |
| 400 kB/s written | [A second sync, and rarer snapshots](writing-once.md) | Met only in the run with a steady host. Slow syncs presumably bring the twin back |
| 40,000 gauges | Spaced requests, and slowing down | Met with a steady host. The more time the host withheld, the more copies came |
| Ten minutes in 10 s | Packs | One run on a shared machine took 2.1 s to resume, and 9.0 to drain |
| 700 and 1,000 nodes | [Slowing down](slowing-down.md), signatures, larger vertices | The two runs that missed did so by under 0.2 s, with the cores 80 and 83% busy. 0.1.0 was not tried above 400 here |
