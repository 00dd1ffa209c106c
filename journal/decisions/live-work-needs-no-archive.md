# Live work needs no archive

## The problem

Independent tests of `48088cfe` found that under a retention a flood's reading, its alert and an officer's command could all wait for dropped history: [statements](../bugs/bug-statements-were-only-in-the-archives.md) and [receipts](../bugs/bug-gauges-waited-for-dropped-receipts.md). Earlier tests had always had sound archives with a dozen segments.

The rule is that none of the three waits for the archives, or for a time that grows with the log's age. The sealed states make that possible, since they prove each sensor's last number and the chain of its entries.

Only the chosen options were built. The others were judged from the code.

## Statements

| Option | Verdict |
|---|---|
| Find each in the archives by its number | It takes logarithmic time, and passes holes, but still ends while the archives are down. It is how a node fills its file |
| Never drop a piece with a statement | The floor is one index, so the first statement would end all drops |
| Put them in the checkpoint's floor | A new format, large checkpoints all day, and nothing for a node that has skipped or dropped them already |
| Have clients keep them | It does nothing for a new follower |
| Log the book now and then | The nodes would have to agree on what statements mean, which the protocol does not know |
| **A file for each officer, proved by the state** | No format or wire changes. A damaged, old or missing file is found out by the chain, and is filled again |

A drop does not wait for that file. The file is written within a second of a statement, days before its drop, and the archives have just served whatever is dropped.

The first plan fetched by borrowing pieces, which are proved by the floor's tree. A piece's path needs the headers of other segments, so one lost segment could still have stopped it. The chain needs only the segments that have the statements.

Clients cut a long stretch at past states, which the archives give. A node therefore offers no state of an officer below its floor, and the stretch is read whole.

## Receipts

| Option | Verdict |
|---|---|
| Keep each sensor's last entry and its path at the floor | It serves a new spool, but not firmware that asks for number 1, nor a gauge with 2,048 entries in flight, nor a node that has dropped them already |
| Only let the client's window move on | The gauge settles in order, so it would stop 2,048 entries later, and never end after a lost segment |
| A new reason in the answer to a submission | Clients of `48088cfe` cannot parse it, and it would fail a gateway's whole batch |
| Give the row a new number | It is saved nearly always, so it would be logged twice |
| Forget the row | An old copy of a spool has rows that the log lacks |
| **Keep the row in `skipped`, on the word of f + 1 nodes** | Nothing is lost or doubled, and a liar cannot bring it about |

That choice lost rows, and [was replaced](silence-is-no-answer.md).

Firmware has no `skipped`, and already signs a reading again when it cannot tell, so it does that here. Its chain settles the usual case of a long sleep exactly. To ask for the state before the first reading of an empty spool would change every gauge's first exchange, and a liar could give an old one.
