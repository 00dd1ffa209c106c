# One gauge's history

## The problem

A trial of a duty officer's jobs found that nothing could be asked by time. `tail --sensor` read 661,404 entries to find 166, and a night of the full valley is 86 million. No export carried a proof.
The aim was one gauge's night in 2 s from a day's log, with none left out, and with few more bytes written. [The guide](../../benchmarks/README.md#history-and-evidence) has the present figures.

## Finding the entries

| Option | Costs, by arithmetic | |
|---|---|---|
| A list of indices for each gauge | 4 to 8 bytes an entry, or 4 to 9% of the log, and a new thing to mend | not built |
| A second copy, sorted by gauge | 50 to 100% | not built; archives have it |
| Skim the pieces that the index's bitmaps name | nothing written; about 60 kB read for each reading | chosen |

A skim checks a piece's checksum and steps over its entries by their lengths, with no parsing or hashing. The tables of numbers skip a silent gauge's spans.
The first question about a night, on idle nodes, took 0.60 s. The price is 1.4 GB of reads. From a cold disk that will miss 2 s, and a list of offsets is then the cure. We measured no cold disk.

## Proving them

**A wrong guess.** The design said that a follower may start from any value of a gauge's chain that the node claims. But a chain cannot be run backwards, so a node has no old value to claim.
It would have to read the gauge's whole life. A proof also had no end but the present, since old state trees are gone.

So the store keeps all states at one mark in every 256 entries a gauge: 84 bytes for each 23 kB, or 0.35%. Archives had such snapshots already. The states also cut a question into parts,
which several nodes serve at once, and a part that fails shows which node lied. The file is never synced, since its loss only lengthens proofs.

Three things would each have left readings out, under a proof that verifies:

- **Backfill.** A reading of the night can be logged at any later time, so the search must reach the present. An old span is therefore slow, at about a second for each day since. We kept that as the default, and `--logged-by` says what it gives up.
- **Log time is only a lower bound.** If it stands still, a mark "before" the night may have been sealed during it. So the start must be dated by a second mark. Our made-up test log had this wrong itself: it went on dating rounds while its time stood still, and the API listed 2 readings of 1,003. The command had passed only because it steps back for a gauge that seems to be ahead.
- **Eras.** Seconds fall when the nodes' clocks are set back, so each era gets a stretch of its own.

Entries from before the first mark are in no chain. Receipts for all would cost a path each, so only those in the span get one, and signed, consecutive numbers stand for the rest.

A node passes on an archive's entries without proving them, since that would take two snapshots for each page. The client proves them, and its next `attempt` begins with another archive.
The plain API checks their signatures, so a lying archive can withhold there, and cannot forge.

## Not slowing the log

Searches get one thread, with a burst of a second. With a tenth of its time after that, the whole day took 5.0 s just after three questions about the night. With a fifth it took 1.8 to 4.3 s, a few seconds apart, so the two are not alike.

| Three pairs of runs, p99 of saving in s | 1 | 2 | 3 |
|---|--:|--:|--:|
| No readers | 0.085 | 0.138 | 0.163 |
| 64 readers, about 30,000 answers | 0.150 | 0.156 | 0.177 |

Readers, gauges and nodes shared four cores of a crowded machine, and the log was short. Each pair is worse with readers, by 14 to 65 ms. We have not separated the nodes' work from the readers' own.

## A night in 2 s by every interface

The API and Python ask one node, and a night costs it most of a second. With a burst of one second, a question soon after another ran at a fifth of the speed.
These are nine questions each, 1 to 3 s apart, in three alternating runs on four cores of an otherwise idle machine. Its host was short of CPU in one run of each.

| One gauge's night, in s | `history` | The API | Python, and its median |
|---|--:|--:|--:|
| A burst of 1 s | 0.75 to 0.89 | 0.88 to 2.73 | 1.67 to 3.03, 1.99 |
| **A burst of 4 s** | 0.69 to 0.89 | 0.85 to 1.28 | 1.53 to 2.25, 1.61 |
| That, and Python fetches a page ahead | | | 1.46 to 1.89, 1.65 |

Under 64 readers, saving took 29, 31 and 40 ms at p99 with the short burst, and 30, 31 and 57 ms with the long one. The last of each is from the disturbed run.

Fetching ahead (`71ba70a3`) was expected to hide the node's half of the time. It did not move the median, so it was dropped. We did not trace why.
Python's guard around decoding then became a class in place of a generator. Checking 27,000 entries fell from 0.85 to 0.68 s of CPU, in three alternating runs with no node. The whole question was not timed again.

## Finer points

Each node indexes the readings that were dated over 26 hours ahead, in the background. It reads archived history for that only during the minute after a question that needs it.
A search reads the places that f + 1 nodes name, or 22 nodes if that is fewer, almost all drawn at random. An evidence file holds those readings too, but only nodes vouch that there are no more, so the file cannot prove it.
