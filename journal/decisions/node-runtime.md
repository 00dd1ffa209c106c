# The node around the protocol

A thousand nodes share a few machines, so what the host side costs is multiplied by a thousand. And it is the only part
that a stranger can talk to. All figures here are from one 32-core virtual machine that was busy with other work, at a
load of 30 to 60. Runs that are compared were made one after another unless it says otherwise, so trust large gaps only.

## Two threads, and one way to learn that a reading is saved

The protocol has a plain thread and `poll`. HTTP has one single-threaded runtime. We did not put both on one runtime,
because a sync or a pairing would then hold up every client, and a large page would hold up a vote.

The engine never reports "saved". The HTTP thread sees the log grow, and looks the entry up in the store, as it would
for an entry from last year. So resubmission, a second payload and a fresh receipt are one piece of code, and none of it
can say more than a seal does. The look-up checks the signature of any entry that differs from the logged one. Otherwise
anyone could have a sensor shown as signing twice.

A drill needs to change the socket, the disk and the engine. Hooks in the config would have put drills into the node.
Instead a node is put together from parts in four lines, and a drill writes its own four.

## How long to let input gather

After a datagram the thread sleeps a little, so that one wake-up takes in several. At 31 nodes, pace 250 ms, 2,000
readings a second and 15% loss:

| Gathering | Runs of the protocol's thread a second | Its CPU, ms/s | Saved, p50 / p99 ms |
|---|---|---|---|
| none | 628 | 88 | 294 / 447 |
| 1 ms | 588 | 82 | 322 / 501 |
| 2.5 ms | 431 | 75 | 335 / 505 |
| 5 ms | 268 | 72 | 306 / 456 |

CPU falls by a sixth. The cost in time is lost in the machine's noise. At 4 nodes, 0.4 to 2 ms gave no gain that we could
see: 217 to 272 ms/s, in no order. We take a hundredth of the pace from 32 nodes up. That threshold is a judgement, and
a fiftieth is worth trying where CPU is short.

## Where the rest goes

| | HTTP thread | Protocol thread |
|---|---|---|
| 4 nodes, 500 submissions a second each | 109 ms/s | 371 ms/s, most of it pairings and signatures |
| 31 nodes, 2 submissions a second each, as at 1,000 | 1.9 ms/s | 47 ms/s |

We expected JSON and hex to matter. Hex was the largest function of ours in the HTTP thread's profile, so we rewrote it;
run side by side, the thread went from 111 to 109 ms/s. About half of its time is the kernel waking it: once for the
request, and once for the engine's answer. Acknowledging before the engine has answered would save the second. We left
that, because "waiting" would then be said of forgeries too, and a full valley would gain nothing.

A node of a roster of 1,000 nodes and 4,000 sensors starts in 85 ms of CPU and 16 MB, given the note that the roster's
keys were checked before. Without the note it takes 1.7 s more.

## Slow clients

One rule closes idle, dripping and deaf clients: for 40 s they have taken no byte of an answer. Memory is charged to a
budget until the socket has taken the last byte, with one budget for submitters and another for readers.

We thought that this bounded memory. It did not. A script that opened 16 HTTP/2 connections, gave them no window and
asked 8,000 times on each took a node from 11 to 244 MB: refusals were charged to nobody. Resetting the surplus requests
still left 135 MB, and 620 MB with 128 connections, because a connection keeps room for as many streams as it ever had.
So open requests are now counted whatever their answer, and another machine may have only 256 at once on a connection.
One that uses all it is allowed, 127 connections of 256, takes a node to 105 MB. That was no bound either: see [memory](memory.md).

## What the real counterparts found

- **The OpenAPI fuzzer:** the document gave unsigned parameters a signed range. It runs with every check on, but for two
  things: it skips the endless stream, and a submission may be refused, since no schema can say "a true signature".
- **The test of lost journals:** `tidewatch submit` gave up at once while nodes were starting, whatever its timeout.
- **A test that sometimes waited in vain for one node.** Forty-two cold starts by hand showed nothing. We first blamed
  ports, and showed that a child being started holds its parent's closed sockets for up to 7 ms. With 24 tests on 5
  cores it failed five times in one run, and the nodes that had died named the cause: the same moment, but with the lock
  on a data folder. The lock is now released outright, and a node waits 2 s for a busy port.
- **ARM:** Debian's compiler and its ARM library build the program, and under emulation that build votes for a reading.
  It could not keep a pace of 40 ms, and the reading took 12 s: a slow board needs a slower pace.
- **Not tried:** the unit under a running systemd (it passes `systemd-analyze verify`, and a test plays systemd's side of
  the notices), and the dashboard in Grafana (its queries parse, and name only metrics that exist).
