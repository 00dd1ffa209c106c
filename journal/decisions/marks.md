# Marks: sealing the time and the sensors' states without a new head

## The problem

A seal covered only the entries. So it could not show when a reading was logged, that a view was new, what a sensor's last entry was, or which roster came next.
Each of those had a mechanism of its own beside the log, or none. And `verify` called a reading `verified` whatever date its gauge had given it.

## The options

| Where the new facts go | For | Against |
|---|---|---|
| In the head, with the time in each leaf | Shorter proofs, and consecutive indices | Firmware in the field frees a reading only on a receipt that it can verify, so every such gauge would stop |
| In a leaf at each round's end | Heads, seals and receipts stay as they are | Readers of the raw log meet a new kind of leaf, and a proof grows by the mark's path |

We took the marks, for the firmware's sake. The two were not measured against each other. A mark has 135 bytes, which is 0.3% of a round of 400 readings, and more than a lone reading.

The states are a sparse tree of height 20 whose versions share their blocks. So each unsealed round keeps its own at no cost, a wrong guess is undone by dropping it,
and the ledger hands the store the very tree that it hashed.
Each sensor has two chains. A follower needs indices and times in its chain, and a gauge would have to be sent those, at 16 bytes a reading, to check the same one.

## What it costs

The first tree had an allocation for each node, and hashed a node when it was first wanted. It looked cheap in a loop, but a profile of real nodes showed
more time in following, counting and freeing pointers than in SHA-256. "Keep four levels of the tree of states in one block" replaced it with blocks of 16 children, hashed at once.

These are microseconds for each reading, from `examples/marks.rs`: the median and range of five runs on a busy EPYC, where a tenth of the gauges send half of the readings.

| Sensors | Readings in a round | Ordering: nodes | Blocks | Fetching: nodes | Blocks |
|--:|--:|--:|--:|--:|--:|
| 4,000 | 1 | 4.4 (4.1 to 5.1) | 3.3 (3.2 to 3.3) | 1.1 | 3.0 |
| 4,000 | 40 | 1.6 (1.6 to 1.8) | 1.2 (1.2 to 1.2) | 0.67 | 1.2 |
| 4,000 | 400 | 0.94 (0.93 to 0.99) | 0.76 (0.75 to 0.77) | 0.49 | 0.74 |
| 4,000 | 2,000 | 0.64 (0.61 to 0.68) | 0.52 (0.51 to 0.55) | 0.43 | 0.52 |
| 40,000 | 400 | 2.2 (2.1 to 2.3) | 1.5 (1.4 to 1.5) | 1.2 | 1.4 |
| 40,000 | 2,000 | 1.6 (1.6 to 1.8) | 1.1 (1.0 to 1.2) | 1.1 | 1.0 |

An earlier run of the first tree, on a busier machine, took a third to two thirds longer. Ten real nodes then took 2,000 readings a second on four shared cores, for 15 s, with each tree in turn:

| Share of the samples in the protocol's thread, three runs | Nodes | Blocks |
|---|--:|--:|
| The tree's own code, and dropping or copying any `Arc` | 5.1, 7.6, 6.6% | 1.0, 1.2, 0.9% |
| That, with all allocation, copying and SHA-256, whoever asked for them | 15.5, 20.4, 18.6% | 12.2, 13.1, 11.0% |

A node's whole processor time was too noisy to show it: 140, 193 and 171 ms a second, against 200, 165 and 153. Memory was the same.
Fetching got dearer, since the first tree hashed only at a fetch's end. We took the blocks, because every node orders all the time, and a fetch at 50 Mbit/s still spends only 5% of a core here.
A store that worked the states out again, and did not take the ledger's, would double the cost.

The disk pays more: each checkpoint writes all states twice, so the store writes 4.14 bytes for each byte logged, where it wrote 3.24. By arithmetic, 40,000 sensors would make that 1.7 MB a second. [Spacing the checkpoints](checkpoint-spacing.md) took most of it back.
To write only the states that changed would help a large valley that is mostly quiet, and is not built.

On thin links, the simulated `flood-at-once` had a median p99 of 2.4 s over 60 seeds, both with marks and in release 0.1.0. Eight seeds missed 3 s with marks, and 11 without.

## What went wrong

- **A round without a mark left the tail's state behind.** Rounds of an old journal must come to their old heads, so they get no mark, and we forgot to count their numbers.
  The first mark of an upgraded valley then depended on how much each node's checkpoint held. No new valley could show that; a test of an upgrade did.
- **The log's growth no longer counts readings.** A seal that adds k entries asks for k − 1 more rounds, so each lone reading would have cost a further round. One mark for each round is now taken off.
- **An entry's log time does not show that it is not backdated.** It is a lower bound, and stands still when the clocks are lost, so a reading dated at that moment would pass for timely hours later.
  A time proof therefore also has the first mark that dates the entry's round, which the store finds by a galloping search. `verify` drops its caveat only if both bounds are near the reading's time.
- **Short CoAP paths got no answer.** A stock client's `GET /m` is shorter than the challenge, which a node may not send to an unproved address. The paths are now whole words.
