# Flapping gauges, and forged alerts

Two attacks worked at `d59622b`. One gauge that alternated 0 and 1 under `fast-rise` delayed `close-the-gate` by 144 s, and filled the disk with alerts.
And `verify` said *verified* of an alert whose severity, text and level had been rewritten. [docs/alerts.md](../../docs/alerts.md) says what is there now.

## Why one gauge could delay the rest

There were two causes. Every crossing was an alert. And one loop did everything in turn: fetch receipts, sync a file, wait for the broker, export the
entries, and only then read on. So a full pipe or a slow broker held alerts up just as well, and so did a paused home node, which was asked first for
every receipt.

## What to damp by

Followers must derive the same alerts, so only the log may decide. These were weighed by argument, and only the last was built.

| Clock | Why not |
|---|---|
| The follower's own, dropping alerts on the way out | Two followers would write different alerts |
| The round of the seal | An entry does not carry its round, and followers see it under different seals |
| The gauge's timestamps | A thief chooses them |
| The median of all gauges' timestamps | It fails where most gauges are silent or stolen |
| The log's index | A million entries are 8 minutes in one valley and years in another, and a thief can hurry it |
| The gauge's own readings, with a fixed wait | A wait that stops a thief is thousands of readings, which is weeks for a slow gauge |
| The gauge's own readings, with a wait that doubles and decays | |

Only all-clears wait, so damping can keep an alert up too long, and can do nothing else. A thief could do that anyway, by staying high.

**The price.** The log of a thief who replays a tidal gauge at full speed is the same as the log of that gauge, so no rule of the log alone can tell
them apart. A slow gauge that crosses often is damped unless its rule lowers `forget_after`. And a damped gauge that falls silent keeps its alert up.

## Measured

Four nodes, Mosquitto, the follower with the example rules, a folder and a subscriber, and the thieves, all on 4 cores of a busy machine. Keys send runs
of 64 for 20 s, each as soon as the last is saved: about 3,500 readings a second from one key, and 15,000 from a hundred. *Patient* keys stay down
just long enough to clear. Thirteen true alerts are tipped from the first moment to the last, twelve of them under the very rule that is attacked.
The table has the slowest of them, from the gauge's receipt to the subscriber, and in brackets from the gauge's signature, which is surely before the seal.

| Thieves | `d59622b`, one run | Now, three runs | Alert files before | Now |
|---|--:|--:|--:|--:|
| 1, alternating | over 60 s | 11 ms (67), 11 ms (59), 10 ms (51) | 20,472 (110 MB) and growing | 54 to 56 |
| 100, alternating | over 60 s | 61 ms (169), 92 ms (412), 117 ms (203) | 21,530 (123 MB) and growing | 713 to 781 (3.8 MB) |
| 100, patient | 13.8 s | 59 ms (248), 107 ms (281), 92 ms (480) | 2,383 (13 MB) | 2,346 to 2,376 (12 MB) |
| The same, and the follower's home node is paused | over 60 s | 122 ms (236), 155 ms (321), 131 ms (193) | 157, stuck | 2,355 to 2,413 (13 MB) |

`cargo test --release -p tidewatch --test cli -- --ignored --nocapture how_soon` repeats it. The third row shows that damping alone would not have done:
the old follower wrote as few alerts there, and was still 14 s late.

**A wrong guess.** The first outbox ranked gauges by the length of their wait. That is 1 for the first three all-clears, so a true alert in the
flood's first second queued behind some 600 others, and took up to 1.1 s. It now ranks by the number of all-clears.

**What is left.** A hundred patient keys still get about 2,400 documents out of a rule in 20 s. By the arithmetic that falls to two for every 4,096
readings, or seven a second at this pace; no longer run was made. A lying node that streams the log promptly, and is slow with receipts, can cost each alert half a
second before another is asked. A rule sends 16 alerts at once, so behind the first alerts of 100 stolen keys under the same rule that would be about 3 s. No test has that liar.

## What it takes to verify an alert

The first plan was to run the rule over the alert's own receipts. That is sound only for an alert from one gauge's latest value. Two true receipts from
different years pass for two gauges that agree. An all-clear for a rise passes if the low point is left out. A sum cites only some of its readings.

| Option | Why not |
|---|---|
| Have the follower sign | The receiver would trust the follower, and need its key |
| Put all the readings in the alert | To show that none is missing takes the whole log between them |
| Exit with 0 and print a warning | Scripts read only the code |

So `verify` runs the rules over the log when receipts are not enough, and exits with 3 when it cannot. The price is reading the log from the follower's
start. It compares texts and not parsed documents, so an added element cannot hide. For the same reason it refuses a receipt with an added field.
