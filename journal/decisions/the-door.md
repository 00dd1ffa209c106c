# The door: shares, held copies, a budget and batches

## The problem

Four real nodes on one core saved 2,000 readings a second at a p99 of 0.15 s. Offered 5,000, they saved 662. On links of 3 Mbit/s, a flood made gauges hand in 40 to 87 entries for each one saved, and each node checked 13 to 28 signatures for it.
The simulator hid this, since its HTTP is free. So the first step was a load generator for real nodes, `benchmarks/load`.

[The manual](../../docs/retries.md) has the rules that came of it.

## What each step gained

These are four nodes on one core with 4,000 gauges, and a surge of 5 s. Each figure is one run on a shared machine, whose speed varied by about a third.

| Step | Saved a second, of 5,000 or 6,000 | Requests a reading | Of 40,000 or 60,000 | Entries handed in for each, on thin links |
|---|--:|--:|--:|--:|
| Before | 662 | 1.95 | 2,625 | 40 |
| Shares, held copies and a budget | 1,180 | 3.32 | 2,483 | 8 |
| And batches, no repeats over TCP, silence paid from the budget, and runs checked once | 6,032 | 0.38 | 11,234 | 9 to 15 |
| And the allowance in place of the cap | | | 12,595 of 150,000 | |

The third row's changes were made together, and were not measured apart.

**Our first guess was wrong.** We expected the signatures of refused entries to be the cost, as the simulator suggested, and the second row hardly helped a full processor. A count of requests by cause showed why.
In the surge's first 3 s, gauges sent 5,950 new requests to their own nodes and 32,082 repeats to helpers. A request with no first line after 70 ms was sent again, though TCP had lost nothing, and three such misses called in another node.
The drills drop whole requests, so the policy must still repeat. The cure is in the transport: a repeat of an unanswered request shares its answer, and whatever waits leaves as one batch.

## The result

The surge is 4 s, and old and new took turns. "Old" is the commit that added the generator. The rates are readings saved a second, over the surge and the 8 s after it.

| Offered a second | | Saved a second | Requests a reading | Handed in | Signature checks | HTTP bytes |
|---|---|--:|--:|--:|--:|--:|
| 200,000, on one core | old | 2,626, 4,199, 3,765 | 0.64 to 0.93 | 3.4 to 5.1 | 3.4 to 4.9 | 4,279 to 5,644 |
| | new | 12,833, 11,915, 11,284 | 0.05 | 2.4 to 2.6 | 1.2 | 660 to 714 |
| 25,000, on 3 Mbit/s | old | 988, 865, 1,028 | 8.4 to 12 | 61 to 87 | 21 to 28 | 27,784 to 35,509 |
| | new | 1,366, 1,324, 1,038 | 0.6 to 1.0 | 4.8 to 6.3 | 1.6 to 1.8 | 2,049 to 2,285 |

The new program also has other changes of those hours, among them smaller shards and a window on offers. Its curves, one run each, over the surge and its drain:

| One core: offered | 5,000 | 10,000 | 20,000 | 40,000 | 200,000 |
|---|--:|--:|--:|--:|--:|
| Saved a second | all | all | 8,847 | 10,805 | 12,696 |
| p99, s | 0.38 | 0.95 | 6.4 | 12.9 | not drained in 50 s |

| 3 Mbit/s: offered | 1,500 | 2,500 | 5,000 | 25,000 |
|---|--:|--:|--:|--:|
| Saved a second | 1,284 | 1,781 | 1,239 | 1,568 |
| p99, s | 1.4 | 2.6 | not drained in 12 s | not drained in 50 s |

Wherever a backlog drained, no later reading was late. With 4,000 gauges on their own connections and a stall of 8 s, the backlog drained in 7.4 s, where it had not in 15. Nodes still closed 56,000 connections, against 116,000.

On an idle machine of 32 cores, 40,000 gauges sent 20,000 readings a second to 16 nodes with `limits.memory_mb` at 160, three times each in turn. The old program saved 11,500 to 13,100 a second, at 5 to 6 requests each.
The new one saved all, at a p99 of 0.12 to 0.17 s, with one request and one check for each.

## Why these rules

- **A share is a stretch of numbers, and no counter.** A counter for each gauge would be spent by whoever names that gauge before the signature is checked.
- **The node decides about a copy.** A gauge cannot tell a stall from liars who claim one, and had a panel, a survey and three ways of sparing for it. A copy that is held unchecked costs what a question did, and is already there when the stall ends.
  Refusing it, as CoAP does, would leave a betrayed gauge to find a correct node again afterwards.
- **Credit is capped by the reading's age.** With a plain token bucket, one large enough for a day's backlog is also full for the thief of a live key.
- **Only doors refuse.** An author that refused offers by its own count would look like a censor to a node that counts differently. So the old cap stays, for the part of the log that is beyond the allowances.

`stolen-keys` on 16 simulated nodes, one seed: the thieves got 213,000 readings in for 436,000, and the p99 was 1.6 s for 2.1. A node wrote 1,264 kB/s for 1,204, which was not traced.

## What failed

The budget was too tight five times, and the scripted tests passed each time.

| First form | What showed | Now |
|---|---|---|
| A helper paid its copy back only with a lag under 0.9 s | `satellite-three`, whose lag is always longer, missed in 22 seeds of 27, against a limit of 17. Not holding copies changed nothing | Within the gauge's own timeout |
| After a stall, the next copy came in up to 8 s | The swarm's drains rose from 7 s to 12 s | A receipt leaves one copy, and a reading of 5.2 s gets four helpers |
| No helper beyond f + 1 nodes | One gauge in the swarm waited 12.8 s, with its reading long in the log | Only for the first 2 s |
| A helper paid back one copy | Liars and lost lines drained the budget at a censor. The longest wait in four seeds of `lying-homes` was 8.0 s, and 2.8 s with no budget | Two, and 2.8 s |
| A budget of 11, which held a row of five stalls to 20 requests | On 220 real nodes, `ambush` left readings waiting 40 s. On 22 simulated ones, with a stall and the worst liars, the longest waits were 12 to 25 s, against 5 to 8 before. A budget of 24 gave 6 to 10 s, and one of 40 the same as none. A deep budget only for nodes that are not trusted gave 9 to 17 s | 6f − 3, and 48 at most. Those stalls may take 75 requests, as before |

A least room of 128 or 512 entries in place of 4,096 gave 1,300 to 2,200 a second on thin links, which is within the spread of the runs.

## What is left

- On thin links the log pauses for a second or more as a surge begins, and a flood logs 60 to 90% of the best rate. The least share, two for each of 4,000 gauges, is already seconds of such a link. That cause was a guess, and [a wrong one](overload.md#full-links) for the rate.
- A cold start of 40,000 gauges at 20,000 readings a second, on 16 nodes that share four cores with them, still collapsed to 500 a second. We blamed the early copies of gauges that trust no node yet. [The true causes](overload.md#a-cold-start-of-40000-gauges) were found later.
- 40,000 gauges take 68 MB of a node's heap, so its `limits.memory_mb` must be raised.
- In one seed of four, lying homes add 0.34 s to the p99 of 31 simulated nodes, against a limit of 0.3.
- `ambush` was not run again on real nodes with the larger budget. Nor were the loads above: four nodes have the same budget, and 16 have 27 copies for 11.
- The budget of 48 gives up the limit of 20 requests in five stalls: they take up to 52. A stall of 10 s sends helpers 169 entries of a gauge that reports ten times a second, where it sent under ten.
  A gauge whose budget is spent waits 5.9 s behind one lying helper. Each of the three was an expected failure in `crates/client/tests/policy`, until [a new budget](floods-and-false-verdicts.md#the-budget) replaced this one.
- One stall no longer spends a budget of 48, so the test of a betrayal after a stall passed even when a receipt left no copy. A row of nine stalls now reaches that case.
- Firmware keeps its own hedges, and CoAP has no share.
- Gauges within their allowances are bound by no other cap. A thief of many keys can log the sum of theirs, and 1.5 MB/s more with a lying node.
