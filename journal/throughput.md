# Throughput

## The problem

0.1.0 logged 15,500 readings a second at most. [Allowances](the-door.md) replaced that cap, but nobody had looked for the next limit. The aims were 200,000 a second within 1 s on four nodes of two cores,
50,000 without vector instructions, twice the rate of Simplex and CometBFT, and a cold start of 40,000 gauges on four cores. **None of the four has been shown.** [The manual](../docs/performance.md#throughput) has what was.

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
[The benchmark's page](../benchmarks/peers/README.md#the-highest-rates) has the runs. At 16 nodes Simplex carries 60,000 a second as we do, on a third more processor time. On one machine its leader's link costs it nothing, and all three check the same signatures, so twice its rate is unlikely there.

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

## What is left

- Run `benchmarks/rates steady` on an idle machine with IFMA.
- A valley that is offered a little more than it can log takes in a third of its entries twice. The portable build keeps 0.7 s at 40,000, and logs only 40,000 to 42,000 of 50,000.
- No liar has been run against the larger vertices, which a roster of 40,000 gauges has too. The simulator checks signatures at once, so only unit tests and real nodes meet late verdicts.

## With AVX-512

`d714b169` ran `steady` twice on an idle machine of 20 cores with IFMA. It carried 160,000 a second at a p99 of 0.08 and 0.20 s. Offered 200,000, it logged 182,000 and 192,000 and fell behind, with each node at 1.7 of its two cores.
What held it there was not traced.
