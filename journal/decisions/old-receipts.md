# Old receipts

After an outage, readings reach the log whose gauges never hear of it. Those hand them in again, and by then the entries have left the node's
memory. [The audit](../reports/independent-check.md) saw such receipts come 51 s late. With a longer outage they never caught up: nodes gave 70 to 250 a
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

## Traced

We cut a copy of the audit down to the calm and the long outage, with power cuts, and timed each step of each submission. On eight cores it passed. On four it failed
as the whole audit had, so that became the experiment. The cause had two parts, and neither was the processor time of a scan, which was 2 to 3% of the machine's.

- **Receipts were made last.** A run with old and new entries waited out its whole second for the new ones, and only then looked for the old. Of 14,317 submissions that
  took over 200 ms, 4,417 were left by their clients during that search. A backlog is sealed bit by bit, so nearly every run is of this kind.
- **A scan made four reads for each piece,** and more for the tree. The audit's disk answers each through FUSE, from a process that is busy with 4,000 gauges. A scan took 10 ms at the median,
  but 236 ms at p90 and 675 ms at worst, and a run may need several in a row. A cold or shared disk would do the same. After a restart, `/v1/sensors` also held one of the two
  disk threads for 4 s, looking for each sensor's newest entry by itself.

| Option | |
|---|---|
| An index on disk, from sensor and number to place and path | Not built. It costs at least one read for each entry, where reads are what is slow, and a backlog has 50,000 entries. It would also change the format |
| Look for old entries during the wait, and answer at its end | Not built. The paths would lead to an older seal than those of the new entries, and all receipts would still leave in the client's last 250 ms |
| Read a span in two calls, one of the index and one of the entries | Chosen. `/v1/sensors` now uses scans too |
| Answer before the wait is over, once there are receipts | Chosen, though it changes the API: a 202 may now come sooner than `wait_ms` |
| Give the search and the hand-over to the protocol a deadline, and answer with what was found | Chosen. The rest are refused as `overloaded`. Unlike the earlier limit this refusal takes the whole wait, so it does not make gauges ask faster |
| Remember which entries the node has taken, and not check them again | Tried. It gained nothing that one run could show |

How long should a receipt be held for the rest of its run? Each figure below is one run of a release build. On three cores the audit's own clients take half of the processor time.

| Cores | Reads of a span | Held for this much of the wait that is left | Backlog saved in | From seal to receipt, p99 |
|--:|---|---|--:|--:|
| 8 | many | all | 4.5 s | 2.1 s |
| 4 | many | all | 7.4, 8.6 s | 4.5, 5.6 s |
| 4 | many | a quarter | 8.3 s | 2.5 s |
| 4 | two | a quarter | 7.1 s | 1.3 s |
| 3 | many | all | 18.0 s | 14.4 s |
| 3 | two | all | 10.9, 15.8 s | 7.9, 11.7 s |
| 3 | two | a quarter | 20.1, 21.1, 48.2, 56.7 s | 2.7, 1.9, 3.2, 2.6 s |
| 3 | two | **half** | 12.9, 13.6, 18.0 s | 2.0, 1.9, 2.3 s |
| 3 | two | half, and taken entries are remembered | 14.6 s | 2.9 s |

My first choice, a quarter, was wrong. It looked best on four cores, but on three the gauges came back with the rest of their backlogs so often that the log itself slowed down.
The run of 48.2 s had a profiler beside it. Runs with larger backlogs were slower, and the backlogs ranged from 46,000 to 71,000, so the rows are only roughly comparable.

**What is left.** On three cores no run met `timely`: with the hold at half, new readings had a p99 of 6.5 to 11 s behind the backlog. There the wait is for the log, and not for receipts.
The HTTP server still does not shed load beyond these deadlines, which start when it reads a request. [The whole audits](../reports/independent-check.md#after-the-old-receipts-were-traced) are listed with the others.
