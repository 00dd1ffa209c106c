# One budget for the spools of a disk

## The problem

Every share that a spool takes of its disk was reckoned as if it were alone: a quarter for logged rows, a quarter for skipped ones, an eighth for its reserve. Twenty spools so took 97% of their disk, and 4,000 would take 99.9%. A spool could reuse its own pages, but gave none back, so a fleet's subscription [stopped for good](../bugs/bug-fleet-fills-its-disk-with-logged-rows.md).

## The options

Only the last two were built. The others were weighed by reasoning.

| Option | What speaks against it |
|---|---|
| A reserve for the subscription | It cures one writer. A new spool, or a busy one beside idle ones, would still find the disk full of logged rows |
| No memory while less than half of the disk is free | It needs no shared state, and works across processes. But a gateway whose system takes most of its disk would remember nothing |
| One counter of remembered pages for all spools | A busy gauge could use what idle ones leave. But each of the other shares would need its own counter |
| Each spool sees the free room divided by their number | It is one line, and bounds every share at once. But a saved backlog stays on the disk as memory |
| Whoever finds the disk full has the others give way | Alone, it would leave the disk full in plain service |

A spool that gives way forgets half of its logged rows, up to 256 pages. It then moves its pages into the free slots at the front, and cuts its files. Those are ordinary commits, so a power cut costs nothing. Spools are asked in turn until 4 MB are free, and a search that frees nothing is not repeated for half a second, since 4,000 spools would each search every second.

## Gauges that never store

The first sketch dropped the messages of any gauge that stored none while others did. In an outage on a full disk, that would have dropped a busy gauge's messages to make room for rows that could not be logged either. So only a gauge that is not running loses any. The second sketch wrote the gap before it freed the room, which cannot work on a full disk. An empty file takes no block, so one stands for the gap until that is written.

A message is known by its place in the order, which was its offset in its file. Moving it needed the place to be written out, and that shares one new format with the second copy.

## Trials

These are single runs of an optimised test build, on four shared cores of a loaded machine, with the spools in tmpfs. They show what survives, and not how fast.

| Trial | Result |
|---|---|
| 4,000 devices on 1,200 MB, of which their spools' first pages took nearly all. Two of four nodes were paused while 400,000 rows came | The fleet took every message, and had logged all within a minute of the outage's end |
| A gauge with no key beside a sound one, on 4 MB, with 4,000 messages of 1 kB for each | The sound one logged all. Once it had its key, the other logged a gap and about 800 rows |
| The same, begun under `48088cfe` | That stopped after 905 rows with no byte free. This program then started on that disk, and logged the rest |

## What is left

Spools of separate processes do not know of each other. Each still frees its own pages, so none stops for good, but an idle one's memory does not give way to another's backlog. A running gauge whose allowance stays below its device's rate fills its spool's 2,000,000 rows, and then the subscription's folder.
