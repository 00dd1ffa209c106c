# Old receipts

After an outage, readings reach the log whose gauges never hear of it. Those hand them in again, and by then the entries have left the node's
memory. [The audit](independent-check.md) saw such receipts come 51 s late. With a longer outage they never caught up: nodes gave 70 to 250 a
second, against 12,000 requests.

## The cause

Each receipt was looked up alone: a search through the index, its piece read and hashed, and a read for each step of its path. That was tens of
reads, of the same few cells and pieces for everyone. We had met this [twice](receipt-storm.md) before, and had added a limit each time: 32
waiting submissions, and then 400 ms for each. Both made it worse. The time counted the queue, so a turn got about two receipts. A refusal came
at once, so gauges asked again at once.

## The options

| Option | Receipts a second | |
|---|--:|---|
| Keep the index's cells in memory, and search once for a whole run | 200 to 650 | |
| And serve whole runs, with a wait before a refusal | 1,600 to 3,800 | |
| And read a piece in one call, four look-ups at a time | 7,600 to 9,300 | A third patch on one mechanism, and still a cost for each gauge |
| Keep all the backlog's pieces in memory | not built | 80,000 entries take 17 MB, just when clients need the room, and a longer outage outgrows any such cache |
| Shared scans | 14,000 to 21,000 | Chosen. This is all that the valley saved, new readings included |

A database would call it a shared scan. All that is wanted waits in one table. Addresses take turns to name an entry, the node reads the span of
16,384 entries that holds it, and everyone who wants anything in that span is answered. A backlog is a handful of spans, so the cost no longer grows
with the number who ask. Both limits and the refusal are gone, and there is no cache. A client that asks for entries from all over the log
gets one scan a turn.

## The disk was only half of it

The audit's new stage, *a long outage*, still failed after that. These runs are of seven nodes and the audit on seven cores, with a build that
takes a third more processor time than a release.

| Run | Backlog | All saved in | From seal to receipt, p99 |
|---|--:|--:|--:|
| With power cuts | 63,068 | 10.3 s | 4.5 s |
| Plain, with a profiler on three nodes | 55,767 | 39.4 s | 36.4 s |
| A whole audit with power cuts, while a compiler and simulations shared its cores | | never | |

In the last two the processors were full. The audit's gauges give up after 1.25 s and take their whole backlog to another node, so once answers come
later than that, nearly all work is for clients that have left. The profile showed two costs that need not be there:

- A quarter of the HTTP thread went on searching the pieces in memory for entries that were older than all of them. Each piece now has the
  filter of its sensors that the index already kept.
- The HTTP thread checked a request's signatures in one batch, and the protocol's thread then checked each again alone, at 43 µs. It now uses a batch too.

That has not ended the collapse. With both changes and a release build, one run saved its backlog of 65,476 in 29.8 s, and the next saved its own in about
6 s. The machine was a virtual one, whose host was taking up to half of its processor time. In the bad run even `/readyz` took 0.6 s at the median, so the wait was
no longer at the disk. What is missing is a way to shed load in the HTTP server: it shares its time evenly, so under overload all answers come late, where
finishing the requests that it has begun would get some gauges out of the backlog for good. That has not been built.

A whole plain audit on those seven cores, with a third of their time taken, did not collapse, and **missed one check**. Its backlog of 58,976 was saved in 7.8 s, and new readings had a p99 of
1.6 s. But receipts came 4.3 s after their seals at p99, where 3 are allowed. We have not traced that.
