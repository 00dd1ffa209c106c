# Epochs

## The problem

The roster could not change. A new gauge, a stolen key or a drowned node meant a new valley with an empty log. The aims were that a
change of gauges is in force within 3 s, that the log pauses for at most 1 s, and that no fault at the edge loses a saved reading.
[docs/epochs.md](../../docs/protocol.md#changing-the-roster) has the design that resulted.

Real figures are from a release build without LTO, on four cores of a busy machine. They are noisy, so runs are given one by one, or as a range.

## Options

These choices were reasoned, not measured.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is an epoch's end proved? | A flag in the round's [mark](marks.md) | A new head | Verifiers in the field go on working while only gauges change |
| When does a node take its seat? | Once its log holds the closing | At once, and let the machine catch up | A prototype did the latter. Then every part of the machine must cope with a log that is short of its own beginning |
| How do learners copy the log? | Over the nodes' datagrams | Over HTTP | The simulator runs the same code, and the copy shares the rounds' congestion control |
| How does a datagram name its epoch? | Four bytes, from the second epoch on | In every datagram | A valley that never changes pays nothing. Others pay about 1% |
| Who may store a text at a node? | The bearer of a permit | The bearer of the order | A node that saw the order could log it before the newcomers were ready |
| How many texts does a node store? | Eight | One | A replayed permit would push out the change that is meant |
| How does a client learn of a change? | From the node that names a later epoch | By polling a quorum | A change proves itself, and an unchanged valley costs no request |

## What is handed over

Each part was taken out alone, in the prototype and not in the final code. Simulated: 16 nodes, 5 of them dead, 20% loss.

| The next machine starts | Pause, ms | p99 to save, ms |
|---|---|---|
| with everything | 153 | 277 |
| behind the fence of an ordinary restart | 2,082 | 2,559 |
| without the waiting readings | 146 | 1,180 |
| with authors drawn anew | 379 | 562 |
| without its estimates of the link | 357 | 490 |

Skipping the fence gains the most, and is the only one that needs an argument for safety.

## Changing gauges

`benchmarks/roster_changes.py` times `roster apply` on seven real, idle nodes with 4,000 gauges. Three runs:

| Gauges | Enrol, s | Revoke, s |
|---|---|---|
| 1 | 0.36 to 0.44 | 0.42 to 0.45 |
| 1,000 | 0.56 to 0.87 | 0.58 to 0.81 |

Every program checks the whole chain when it loads a roster. The first roster took 0.13 s. After 126 changes, with 7,000 gauges, it took 1.25 s.
So enrol gauges in batches.

## Changing nodes

Real drills of 20 s: seven nodes, 2,000 sensors, 15% loss, three seeds.

| Change | Longest stall, ms | p99 to save, ms |
|---|---|---|
| None | 354, 234, 204 | 310, 220, 204 |
| Five enrolments | 317, 280, 176 | 359, 257, 199 |
| Two nodes replaced, first version | 1,497, 203, 197 | 1,514, 364, 271 |
| Two nodes replaced | 334, 414, 252 | 471, 400, 359 |
| All seven replaced, first version | 3,320, 2,065, 3,264 | 3,577, 2,103, 4,351 |
| All seven replaced | 760, 653, 712 | 819, 745, 725 |

With two nodes replaced, three runs cannot tell the versions apart. The simulator can, over five seeds:

| Step | Stall with two replaced, ms | With all replaced, ms |
|---|---|---|
| First version | 188 to 568 | 1,556 to 3,177 |
| Quicker hand-over | 127 to 615 | 371 to 676 |
| A leaver's lane goes to a node that stays | 128 to 168 | does not apply |

The quicker hand-over is several changes, which were not measured apart. A learner times its retries by the shortest round trip that it has seen. Short answers are sent twice.
A leaver serves at the rate that its machine had learned, and ends the submissions that wait at it, so that gauges go elsewhere at once.

One simulated run of 1,000 nodes, with 1,000 sensors and 15% loss, replaced 250 of them. In the first version it stalled for 384 ms, with a p99 of 526 ms.

`scenarios/succession.toml` changes the roster six times, and replaces every node, among liars and power cuts. It was run on 16 real nodes with 800 sensors and a pace of 200 ms,
in three seeds. Every reading was saved.

| | Longest stall, ms | p99 to save, ms | Sent by a node, kB/s |
|---|---|---|---|
| The same faults without the changes | 449, 608, 475 | 520, 580, 530 | 137, 137, 138 |
| With them | 618, 685, 760 | 573, 596, 593 | 172, 168, 168 |

With 4,000 sensors, a test build of the first version saturated the four cores. It stayed safe, but its p99 was 14.7 s and 25 s. [Later runs](../reports/rosters-in-the-large.md) are larger.

## What went wrong

- **Uploads at a fixed quarter of the link's estimated rate.** An idle valley has learned only a low rate, and a node went on serving requests that the learner had given up.
  One of 3,409 seeds of `--swarm --changing` never finished its change. Uploads now take the room that congestion control leaves. A directed case took 18 to 24 s before, and takes about 3 s.
  The final code passed 3,294 seeds, with liars that falsify closings, texts and pieces.
- **Asking again for only one part of a piece that went unanswered** lost. Replacing all nodes stalled for 532 to 789 ms, and catching up was slower too.
- **A blank node with only the first roster stayed stuck** once every node of that roster had gone. Nothing in the protocol can mend that: give it a newer roster.

## What is left

- After an edge, a node with a wiped disk copies the log as a learner, which is slower than a machine's own fetch. Simulated, for 145,000 entries: 4.7 s against 3.0 s at 50 Mbit/s,
  and 30 s against 16 s at 10 Mbit/s.
- A client downloads each change's whole text, which is slow on a thin link after a large enrolment.

## Finer points

`apply` keeps the authority's order back unless the valley can log it at once, so that the exit code 1 can mean that nothing was set in motion. An order that was handed in just as the valley stalled can come into force however late, since log time stands still meanwhile.
When nearly all nodes leave at once, `apply` releases them only after 21 s, since a client can learn of the change only from a node that it knows. A node of a release before `8bd0aed1` cannot try its links to the next roster, and so never counts as ready.
