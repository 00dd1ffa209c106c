# Radio gauges

## The problem

A gauge needed Linux, and spent about 2.2 kB of TCP on each reading. At 20% loss each way, one exchange over TCP had a p99 of 3.2 s on a kept connection and
7.6 s on a new one. The aim is a p99 of 3 s and 1,200 bytes a reading on the gauge's link, with headers and retries. [docs/coap.md](../docs/coap.md) has what we built.

## The receipt decides the design

With 1,000 nodes, a receipt with a path of 14 hashes is a datagram of 680 bytes, and at 20% loss it is sent 1.25 times. That is 850 of the 1,200, and leaves room for
two and a half requests of 139. The other options were priced on paper, and not built.

| Option | Bytes a reading | |
|---|--:|---|
| One request that waits for its receipt, and is repeated blindly | 1,180, measured | Chosen. The node ignores repeats while it waits |
| Hand in at `/e` until it is acknowledged, and then ask `/r` | 1,310 | |
| The hedging of the Linux gauge | 1,600 or more | A third of first tries are lost, which its helpers would blame on the node |
| CoAP's own retransmission, after 2 s and doubling | about 1,070 | One exchange in eight needs a third try, at 6 s |

So the firmware does not judge nodes. It stays with the one that it asked last, which also denies a censor the credit for another node's work.

The node keeps no state for an address and repeats no answer. `/e` needs no proof of address, since its answer is shorter than any entry.
It uses `coap-lite`. The firmware writes its one request by hand, since that library needs a heap, and its tests read each request with it.

## What it measures

These are scripted nodes that seal in 250 to 550 ms, behind 30 to 70 ms and 20% loss each way. Each of 100 gauges knows 16 nodes, and signs 60 readings 2 s apart.
Every receipt is counted as 680 bytes, and checking it takes no time. The test `measure_crowds` prints them.

| Nodes | p50 | p99 | Longest | Bytes a reading |
|---|--:|--:|--:|--:|
| All well | 0.59 s | 1.9 s | 4.0 s | 1,183 |
| A quarter dead | 0.59 s | 2.4 s | 7.2 s | 1,182 |
| A third censoring | 0.59 s | 3.0 s | 11.4 s | 1,188 |

We first slowed down after two failed nodes and not four. Under censors that gave a p99 of 3.2 s, and a longest wait of 26 s.

We also ran 60 copies of the C example against ten real nodes, at a pace of 200 ms, through a relay with the same delay and loss. Two nodes were killed after 20 s of 80.
In three runs all 2,400 readings were saved, with p99s of 1.9, 1.9 and 1.6 s, and longest waits of 3.4, 3.9 and 2.8 s. A reading took 690, 662 and 671 bytes, but receipts there have only 334.

On a real node, at 20,000 datagrams a second from one unproved address, noise cost 2.2 µs each and forged readings 4.8 µs, and none was dropped.
The library takes 190 kB of flash at `opt-level = "s"`, and 96 kB at `"z"`.

## What is left

- **No drill has radio gauges yet.** That needs `[load.link]`, CoAP addresses in the drills' rosters, and this gauge in the simulator. The margins above are thin enough for real nodes to undo them.
- **Paths grow with the log.** After a year in flood they have about 23 hashes, which makes a reading 1,540 bytes. A gauge could say which hashes it still holds from its last receipt.
- **One receipt a minute.** The node allows it, and the firmware does not do it. On paper it costs 272 bytes a reading against an aim of 250, so entries need a shorter form on the link.
  A microcontroller probably needs it too, for the time that a pairing takes.
