# A bound on memory

**Partly replaced by [sharing-the-api](sharing-the-api.md).**

A node is to stay under 128 MB. One audit run peaked at 121 MB for no known reason, and hostile clients were known to go past.
The budgets that this page describes were [later replaced](sharing-the-api.md). The count for the whole process remains.

## The 121 MB

That run's record was gone, so we ran the audit again and watched each node's memory and connections. They rose together, after
outages: the audit's gauges turn to whichever node has just saved something, and each brings a connection of its own.
So we sent all 4,000 to one node of four, and stopped the quorum for 15 s. That node went from 19 to 86 MB while they waited,
and to **173 MB** as their receipts left, while a peer stayed at 30 MB. It is the likely cause, though not a proven one.

The budgets count requests and answers. A connection's own buffers, 12 to 20 kB, were charged to nobody.

## What else the budgets missed

| Clients | Before, MB | Now, MB |
|---|---|---|
| 2 connections drip a body, one byte to each read buffer | 339 | 17 |
| 16 send headers that unpack to eighty times their size | 264 | 97 |
| 2,000 take no answers | 127 | 66 |
| 2,000 send long headers and no body | 116 | 75 |
| 128 fill HTTP/2's table of headers, one entry to each read buffer | 51 | 51 |
| The herd of honest gauges | 173 | 90 |

## Options

- **Charge more things.** We had done so twice, and each time thought that it was all. The last attack shows why it cannot be: a
  header of two bytes pins 8 kB inside the library, where we see nothing of it.
- **Watch the kernel's figure.** It does not fall when memory is freed, so it cannot tell when closing connections has helped.
- **Count for each connection.** Entries are allocated on one thread and freed on another, so the counts would drift.
- **Count for the process.** Chosen. One shared counter would make the swarm's threads fight over it, so each thread keeps its own,
  and reports every 64 kB. At the limit nothing more is read, and the address with most connections loses its newest.

Bodies are now copied as they come, a submission's headers are dropped before it waits, and only 32 reads at a time are with the disk.

## What went wrong

The limit rises if the node is over it with no client, so that an operator can still ask why. But a closed connection's requests
outlive it for a moment, and were then counted as the node's own. The new test reached 138 MB once, and we take this to be why.
Now a request keeps its connection's seat, and closing waits until the seat is free. We also lowered the limit from 88 to 80 MB.
Eight runs of the test then peaked at 105 to 112 MB, in a debug build.

Closing alone served the herd badly. Connections were closed just as their receipts were ready, and the backlog took over 20 s to
drain, against 5 s with no bound. Now the last quarter of the memory is kept for those that are in, and it takes about 14 s.
The default limit of 2,048 connections, which the audit lifts, already made it 11 s. Real gauges would go to another node.

Later the test failed on a busy machine, at 160 to 220 MB, in 8 runs of 12. We guessed at gaps between allocations, at reads that were
too large, and at large tasks, and measured each away. The clue was that the kernel's figure stood a constant 75 MB above our count. The
HTTP/2 library has an assertion, in debug builds only, that can fail when a connection is cut off with requests open. Printing its
backtrace loaded the program's debug information. That library is now built without its assertions, as in a release, and the test is as it was.
