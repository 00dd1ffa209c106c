# Sharing the API between gauges and strangers

## The problem

One address opened eight HTTP/2 connections to every node, each with 256 submissions that declared 27 kB and sent one byte.
Gauges then waited for seconds. Each request reserved its declared size from a budget, and a full budget refused whoever came next.

The same was true of every other limit: connections, open requests, look-ups on disk, and the queue for the protocol's thread. All
were first come, first served, so an attacker only had to come first and stay. Time was not shared at all. The test that we wrote
first, `no_crowd_of_clients_keeps_a_gauge_out`, had a gauge refused in 11 of its 24 cases at `d59622b`.

## Options

We built only the last of these.

- **Charge bodies as they arrive, or shorten their timeout.** That mends one attack. The next client sends all but the last byte.
- **Cap each address.** A hundred addresses pass any cap that a gateway or a NAT can live with.
- **Give each address a rate of processor time.** A rate low enough for a hundred attackers slows an honest reader on an idle node.
- **Have gauges log in.** It changes every client, and a reading's signature already proves the same thing.
- **Refuse nobody, measure what each connection takes, and take from whoever has most.** Chosen.
  [The API's page](../../docs/api.md#sharing-a-node) states the rules.

One task now owns all connections and their requests. That makes the measuring simple, since a connection's time and allocations are
those of its turns, and closing a connection frees its memory at once. We had [rejected a count for each connection](memory.md#options)
because it drifts. It still does, a little, but it only chooses whom to close: the process's own count decides when.
Three budgets and the tickets are gone, with four settings and the special case for the node's own machine.

The price is that the node which takes a reading checks its signature twice, once on each thread.

## What it gave

```sh
cargo test --release -p tidewatch --test cli waits_under_attack -- --ignored --nocapture
```

Thirteen real nodes with default limits, the attackers and 400 gauges shared five cores. The nodes were release builds, and the
test itself a debug build. Each gauge has its own connection, all from one address, and makes it only once the attack is on.
These are p99 waits in milliseconds, from one run each of 1,600 readings. A wait is cut off at 8 s.

| Attack | Before, 1 address | Before, 100 | After, 1 | After, 100 |
|---|--:|--:|--:|--:|
| Nothing | 48 | 47 | 64 | 45 |
| A few slow HTTP/2 bodies | over 8,000 | over 8,000 | 145 | 51 |
| Many slow HTTP/2 bodies | over 8,000 | over 8,000 | 198 | 392 |
| Slow HTTP/1 bodies † | 267 | 279 | 147 | 94 |
| Slow headers † | 130 | 117 | 134 | 79 |
| Idle connections † | 101 | 111 | 67 | 62 |
| Unread HTTP/1 answers † | 917 | 1,046 | 158 | 91 |
| Unread HTTP/2 answers | over 8,000 | over 8,000 | 312 | 136 |
| Endless streams | over 8,000 | over 8,000 | 192 | 217 |
| Long polls with a stolen key | over 8,000 | over 8,000 | 343 | 185 |
| Reconnections | 102 | 86 | 99 | 95 |
| Forged entries | over 8,000 | over 8,000 | 491 | 130 |
| Replayed entries | over 8,000 | over 8,000 | 254 | 340 |
| Most memory of any node, MB | 137 | 140 | 114 | 115 |

† These reach only eight nodes, for lack of descriptors. The old nodes refused gauges too, which then went to the other five.
The attack with few connections has eight, and so at most eight addresses. The old node exempted loopback from its caps on one address.

## What went wrong

- **The first version reached 213 MB,** with its count of allocations held at 80. The peak came when large answers followed many small
  requests, so we took it for gaps that the allocator could not reuse. Calling `malloc_trim` when the kernel's figure passes the limit
  brought it to 119 MB.
- **Fair shares were not enough.** With turns of 1 ms, many slow bodies from 100 addresses gave a p99 of 1,090 ms in one run, and 900 in
  another. A gauge could wait one turn for every address. Turns are now 0.25 ms, reads are 2 kB, and gauges start one turn ahead.
  The same case then gave 548 and 392 ms; from one address it gave 572 and 198. We did not measure the three changes apart.
- **One run of that earlier version gave over 8 s** in the same case, and 1.0 to 2.5 s in three others. A compiler was running on the same
  cores. We had set it to idle priority, but the kernel shares time between sessions first. We did not repeat this with the final version.
- **One stolen key could still fill the protocol's queue** while that thread was busy. No benchmark showed it; we found it by reading,
  and a test then did. A sensor now has eight places there, [counted by entries](../reports/gate-review.md#what-broke).

## What is left

[SECURITY.md](../../SECURITY.md#what-is-not) lists the crowds that this does not stop. We did not measure followers under attack, or repeat
the [herd of 4,000 honest gauges](memory.md) at one node. Over HTTP/2 the library answers 431 by itself, and that answer has no body.
