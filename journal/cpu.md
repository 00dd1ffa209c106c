# Where a node's processor time goes

A node of the full valley cost about 65 ms of CPU a second. The target is 3.5 times the cost of batch-checking the
readings, which came to 48 ms. We looked for the difference outside the protocol's logic, and found about 1.5 ms of it.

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
  same. Perhaps most of that time is the first touch of cold memory, which someone has to pay.
- **Longer gathering** cuts a third of the wake-ups and does save CPU. But the wait is the number that matters most.
- **Stored lines** lose as much as they save, since the two loops can then no longer share their squarings.

Two more were priced and not built. Reusing the hash of a vote that the node has just signed would save 66 µs eight times
a second: 0.5 ms. A link tag takes 0.7 µs for 700 bytes, so even a free one would save under 1 ms.

## What is left

The target is missed, and tuning will not meet it. Over half of the time is curve arithmetic that the promises need.
The saving above even makes the ratio worse, since it lowers the yardstick as much as the node. Real gains would take
fewer certificates a second, through a slower pace, or a pairing written for AVX-512, which is much more code to trust.
