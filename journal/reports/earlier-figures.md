# Figures of earlier versions

These are the measurements of release 0.1.0 and its predecessors, newest first. [The manual](../../docs/performance.md) has those of the present version.
Figures of `d59622b` and older commits are of the earlier gossip, which the overlay and the congestion controller replaced at `4375ce6`.
In every report here, every reading was saved, and no log was forked or held a forgery. The misses are of time and cost.

## What the bug fixes cost

`01c2cc0` and `edfd33b8`, which has all but the last few of [the fixes](../bugs/README.md), ran in turn, three times each, on one otherwise idle machine of 32 cores. Each run was a whole scenario with seed 1,
on 100 real nodes with 4,000 gauges, and all twelve passed. [The tables below](#what-an-operator-met) list every kind of cost.

| | `valley`, before | After | `survivors`, before | After |
|---|--:|--:|--:|--:|
| p99, in ms | 391 / 372 / 372 | 375 / 373 / 376 | 519 / 524 / 517 | 513 / 527 / 511 |
| A node's processor time, in ms/s | 140 / 127 / 126 | **141 / 143 / 145** | 134 / 128 / 131 | **146 / 140 / 144** |
| It sends, in kB/s | 486 / 488 / 488 | 491 / 490 / 491 | 509 / 510 / 511 | 518 / 516 / 514 |
| It writes, in kB/s | 416 / 416 / 416 | **608 / 607 / 608** | 396 / 395 / 396 | **577 / 576 / 579** |
| It holds at most, in MB | 38 / 38 / 40 | 40 / 41 / 40 | 37 / 38 / 39 | 39 / 40 / 39 |

In the first runs of `01c2cc0` the virtual machine waited 277 core-seconds for its host's processors, against 5 to 48 in each of the other five pairs.

So readings wait as long as they did. By the medians a node takes 10 to 13% more processor time, which we have not traced to any one fix. Shorter runs of `6c3d91b`, with the earlier fixes alone, had shown 2 to 4%.
It writes 46% more, since [each batch of its journal is written twice](../bugs/bug-n14-rot-in-the-last-batch.md). The largest cost falls on clients, and these runs do not show it:
[a radio gauge needs a receipt for each reading](../bugs/bug-g34-a-receipt-for-each-reading.md).

`01c2cc0` and `ad12451` also ran `one-machine` in turn, with 300 real nodes on 32 cores, cut to 30 s, three times each with seed 1. That is [as many as such a machine holds](#one-machine), so a little more work shows as a longer wait.

| | `01c2cc0` | `ad12451` |
|---|--:|--:|
| p99, in ms | **7,873** / 1,780 / 1,646 | **3,002** / 2,346 / 1,847 |
| A node's processor time, in ms/s | 86 / 83 / 84 | 87 / 86 / 86 |
| It sends, in kB/s | 542 / 442 / 431 | 480 / 446 / 428 |
| It writes, in kB/s | 412 / 398 / 398 | 579 / 574 / 575 |

Each missed the 3 s in its first run. In that of `01c2cc0` the virtual machine waited 97 core-seconds for its host's processors, against 3 to 7 in the other five. Every reading was saved in all six.

### What an operator met

These compare 0.1.0 with `01c2cc0`. Each link leads to the bug's own file.

| Time | What it cost |
|---|---|
| Saving a reading | On 100 nodes the waits are as they were, and a node takes 10 to 13% more processor time |
| A change of author | It can begin up to 1 s later, if no peer answers quickly ([T3](../bugs/bug-t3-links-turn-slow.md#what-it-cost)) |
| A restart | A node is `healthy` up to three rounds later, which is up to 5 s in a quiet valley ([S3](../bugs/bug-s3-m1-healthy-too-soon.md#what-it-cost)). A stop takes a checkpoint, and the way out of lost journals 3 s more |
| A last number, a 404, the log's end and `/readyz` | Each [waits for a round](../../docs/freshness.md) |
| The status and the metrics of a quiet valley | They wait for one more sync, and a node that is asked about syncs up to once a second ([K10](../bugs/bug-k10-margin-too-high.md#a-disk-that-hangs-while-the-valley-rests)) |
| A gauge's storing | Each batch is written twice, and takes several more syncs before it is sent. A lone reading takes about five in all. One is for its draft, which adds 192 bytes of writing and took 0.8 ms on a virtual disk. A disk counts as full about a page earlier ([G20](../bugs/bug-g20-kill-in-the-middle-of-a-write.md#what-it-cost), [O18](../bugs/bug-o18-spool-cut-short.md#what-it-cost), [G6](../bugs/bug-g6-k2-mqtt-twice.md#what-it-cost), [G7](../bugs/bug-g7-full-disk.md#what-it-cost)) |

| Bytes | What it cost |
|---|---|
| A node's disk | Its journal is written twice, so the store writes 3.24 bytes for each that it logs, where it wrote 2.18. The log is no larger ([N14](../bugs/bug-n14-rot-in-the-last-batch.md#what-it-cost)) |
| A node's link | In fair weather it is as it was. On round trips of 300 ms a node of a small valley sends 72 kB/s, where it sent 47 ([T5](../bugs/bug-t5-long-round-trips.md#what-it-cost)). A quiet valley whose `/readyz` or metrics are polled seals every 4 s, and not every 20 s ([K7](../bugs/bug-k7-ready-in-an-outage.md#what-it-cost)) |
| A follower's link | It asks 84 of 100 nodes, where it asked about 23. Among 1,000 that comes to 5.9 Mbit/s by arithmetic, where it was 0.22, and a connection at most nodes ([A1](../bugs/bug-a1-late-seals.md#what-it-cost)) |
| A follower's memory and disk | Its rules remember readings, which takes [memory and a file beside the bookmark](../../docs/alerts.md#restarts) ([A3](../bugs/bug-a3-a7-k3-history-sent-again.md#what-it-cost)) |
| A gauge's disk | A spool takes up to 4 MiB in advance, and skipped rows up to a quarter of the free room. What a spool has in `/dev/shm` when it is moved stays there until the next boot ([G7](../bugs/bug-g7-full-disk.md#what-it-cost), [G15](../bugs/bug-g15-unknown-header.md#what-it-cost)) |
| A radio link | A reading takes a few percent more on a usual link, and up to four fifths more on a slow one ([K4](../bugs/bug-k4-covered-readings.md#what-it-cost), [G32](../bugs/bug-g32-slow-radio-links.md#what-it-cost)). A `receipt_interval` [takes more still](../../benchmarks/README.md#radio-gauges) |

| Availability | What it cost |
|---|---|
| The upgrade | The valley stops until a quorum runs the new program ([K8](../bugs/bug-k8-upgrades.md#what-it-cost)) |
| Reading in an outage | A node that cannot reach a quorum answers 503 about the log's end, unless the client sends `max-stale`. One that is 5 s behind turns all clients away ([N1](../bugs/bug-n1-behind-and-healthy.md#what-it-cost)) |
| Followers, `submit`, `tail --once` and a new spool | They need a quorum within their own reach, where above 24 nodes a sample was enough ([K6](../bugs/bug-k6-old-end-of-the-log.md#what-it-cost)) |
| A failing disk | A node stops after a read, write or sync has hung for five minutes. One whose journal has a sector that stays unreadable stays down until you [copy its folder](../../docs/operating.md#when-a-disk-fails) ([O3](../bugs/bug-o3-hung-reads.md#what-it-cost), [N8](../bugs/bug-n8-failed-reads.md#what-it-cost)) |
| An old disk | A node that sees its own rollback counts as lost, so a bare quorum then waits for one more node ([S4](../bugs/bug-s4-old-disk-votes-twice.md#what-it-cost)) |
| A fork | A node stops for good when it meets a seal that contradicts its own. That includes a seal of an earlier valley with the same name and keys ([K9](../bugs/bug-k9-rival-seal.md#what-it-cost)) |
| A long outage or storm | Once unsealed rounds are at their limit, a dismissal can wait up to 10 s for an appeal, and 20 s if none comes ([R2](../bugs/bug-r2-dismissals-pile-up.md#what-it-cost)) |
| Gates | They hear `unknown` more often and for longer where a gauge's times jump about, and a clock that is set back brings more false alerts ([A3](../bugs/bug-a3-a7-k3-history-sent-again.md#what-it-cost), [A8](../bugs/bug-a8-readings-logged-twice.md#what-it-cost)) |
| A gauge's input | A last row with no newline on a pipe is set aside, as is a bare number in the first half second on a serial port. So are the rows under a line that is taken for an unknown header ([G5](../bugs/bug-g5-half-a-line.md#what-it-cost), [G15](../bugs/bug-g15-unknown-header.md#what-it-cost)) |

| Format | What has changed |
|---|---|
| Entries, seals, receipts, rosters and the log's files | Nothing |
| The wire between nodes | It has version 1, which does not work with that of `01c2cc0` |
| A node's journal | Each batch has a twin, and a fork has a new kind of record. `01c2cc0` still opens a folder that has met no fork |
| The API | `/v1/lag` and CoAP's `/l` are new, as are three elective CoAP options. A last number has three more fields, and the status has the condition `disk_stuck` and further fields. Old clients go on working |
| A spool | It has further files, which `01c2cc0` does not read |
| A bookmark | It has a new format, which `01c2cc0` refuses, and the file `BOOKMARK.cache` beside it |
| A follower's output | The state has the field `prefix`, and documents and entries use a second client id. Under `agree` two alerts can come with no all-clear between them ([A9](../bugs/bug-a9-second-flood-has-no-alert.md#what-it-cost)). A time past the year 9999 is exported as digits |
| The firmware's interface | `Spool::append` has one more argument, the settings have `bytes_per_s`, `covered` is gone, and `next_saved` has become `next_settled` |

## Jitter, far nodes and slow spells

**The runs at full size below predate these fixes, and have not been repeated.** Each row is a small valley with no liar. The simulated figures are the median and the worst of 18 seeds or more, and the real ones are of three runs,
with both programs side by side on a busy machine. [The known issues](../../docs/known-issues.md) list the misses that remain.

| Trouble | Measure, in seconds | Simulated, `01c2cc0` | Now | Real, `01c2cc0` | Now |
|---|---|--:|--:|--:|--:|
| [150 ms of jitter](../bugs/bug-t1-jitter.md) | p99 | 20, 34 | 0.6, 1.4 | 20 to 23 | 0.6 |
| [Two nodes of seven behind a satellite](../bugs/bug-t2-far-nodes.md) | p99 | 7.1, 7.9 | 2.0, 2.4 | 7.3 to 7.6 | 2.1 |
| The same with three | p99 | 15, 40 | **3.7, 7.3** | | |
| [All links turn slow](../bugs/bug-t3-links-turn-slow.md) | p99 | 4.4, 8.6 | 2.1, 2.3 | 2.3 to 4.5 | 2.1 to 2.2 |
| [f nodes return as f others are cut off](../bugs/bug-u1-o4-handover.md) | longest stall | 0.2, 4.1 | 0.2, 0.8 | 0.2 to 0.8 | 0.5 to 1.1 |
| [A bare quorum after a slow spell](../bugs/bug-u2-o5-after-a-slow-spell.md) | resumption | 4.4, 8.7 | 1.4, 2.6 | 3.0 to 5.9 | 1.3 to 2.8 |
| [An author dies after a storm](../bugs/bug-u3-doubled-waits.md) | p99 | 5.2, 7.9 | 0.3, 0.5 | 0.4 | 0.3 to 0.4 |

Later fixes took three far nodes of seven to [2.9 and 5.2 s](../bugs/bug-t2-far-nodes.md#the-second-fix), and a change of author on round trips of 300 ms [from 4.0 to 2.6 s](../bugs/bug-t5-long-round-trips.md).

The real runs of the handover and of the storm met neither bug, with either program. Other small valleys are as before, in six simulated seeds each: `survivors` and `late-authors` on 13 nodes, and `hamlet` in 48.
The p99 of `last-quorum` rose from 0.5 to 0.7 s, probably because nodes now ask whether all links have turned slow before they dismiss an author.

## The latest runs

These are the latest on 1,000 nodes. **They, and all the figures from that size below, are of code from before the bug fixes.**

**At `35563b2` a node of the full valley sends 417 kB and uses 57 ms of processor time a second, where it took 490 and 69. The targets of 400 and 40 are missed.** At a pace of 300 ms it takes 384 and 46,
and the p99 is still under 0.7 s. The default stays at 200 ms, because the wait is the number that matters most.

Each row is one run at `35563b2`, on 1,000 real processes spread over 24 machines of 8 cores. The columns are as in [the next section](#elected-authors), which has the scenarios that were not run again.
[The summaries](../../benchmarks/reports/cheaper-nodes.jsonl) have the rest. These are other machines than before, and sets of machines differ by up to 30% in processor time,
so the fall from 69 to 57 may not be all ours. The savings that we measured one by one add up to less.

| Scenario | Seed | p50 | p99 | Limit | p99 at `bb44f27` | Datagrams | kB | CPU | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `valley` | 1 | 367 | 556 | 700 | 575 | 561 | 417 | 57 | passed |
| `valley`, 60 s, `--pace-ms 300` | 1 | 408 | 658 | 700 |  | 487 | 384 | 46 | passed |
| `radio-gauges`, 60 s | 1 | 519 | 1,679 | 3,000 |  | 573 | 417 | 56 | passed |
| `mute-stretch` | 1 | 393 | 711 | 1,500 | 3,320 | 889 | 751 | 72 | passed |
| `lurking-authors` | 3 | 829 | 2,432 | 3,000 | 3,684 | 1,049 | 838 | 75 | passed |
| `ambush` | 1 | 903 | 2,794 | 3,000 | 3,882 | 1,236 | 958 | 81 | passed |
| `ambush` | 2 | 692 | 6,852 | 3,000 | 5,987 | 1,228 | 1,017 | 78 | **missed** |
| `sniper` | 1 | 1,040 | 3,132 | 1,500 | 3,077 | 1,063 | 508 | 94 | **missed** |
| `foresight` | 1 | 1,260 | 4,788 | 1,500 | 4,611 | 1,124 | 704 | 80 | **missed** |
| `storm` | 1 | 2,139 | 21,889 | 3,000 |  | 1,062 | 873 | 71 | **missed** |

- **`radio-gauges`** cost a gauge 1,052 bytes a reading, where its limit is 1,200. That was before [each reading needed its own receipt](../bugs/bug-k4-covered-readings.md#what-it-cost), which adds about 35 bytes and 0.1 s in the simulator.
- **`ambush`** misses in its first seconds. With seed 1 the waits are over 3 s for 10 s after the liars begin. With seed 2 the log stops for 6.6 s, and the waits are over 3 s for 16 s.
  After that the p99 of a second is mostly 1.3 to 2.1 s in both.
- **`sniper` and `foresight`** are as they were. The busiest machine was 80% busy in each.
- **`storm`** misses in its surge, which signs 10,000 readings a second. The valley saved 7,000 to 10,000 a second, so readings waited up to 11 s, and a watched node was up to 27 s behind.
  It kept its limit through the loss and the split that follow.
- **`stolen-keys`** was run later, at its own size of 100 nodes on one machine of 32 cores, and on the node of `6158c84` with no change in behaviour. Seeds 1 to 3 passed, with a p99 of 2.0, 2.7 and 2.9 s against a limit of 3.

## Elected authors

**The 3 s hold when nodes die, and under liars that forge, delay their vertices, or starve their peers until they are dismissed for waste. They were missed once in three runs of
`lurking-authors`, narrowly under the sniper, and clearly in `ambush`, `foresight` and `siege`.**

Each row is one run of a whole scenario at `bb44f27`, on 1,000 real processes spread over machines of 8 cores. Times are in milliseconds, and the p99 is the larger of `saved_ms` and `seen_ms`.
Datagrams, bytes and milliseconds of processor time are a correct node's, each second. [The summaries](../../benchmarks/reports/elected-authors.jsonl) have the rest.
[Two small mends](swarm-bugs.md#a-million-seeds-with-elected-authors) came after these runs.

| Scenario | Machines | Seed | p50 | p99 | Limit | p99 at `b795da9` | Datagrams | kB | CPU | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `valley` | 24 | 1 | 388 | 575 | 700 | 572 | 621 | 490 | 69 | passed |
| `survivors` | 24 | 1 | 522 | 843 | 1,000 | 882 | 661 | 525 | 68 | passed |
| `churn` | 24 | 1 | 397 | 997 | 1,000 | 1,145 | 728 | 562 | 76 | passed |
| `late-authors` | 24 | 1 | 716 | 2,436 | 3,000 | 2,240 | 1,023 | 888 | 85 | passed |
| `late-authors` | 24 | 2 | 776 | 2,969 | 3,000 |  | 1,134 | 944 | 89 | passed |
| `late-authors` | 24 | 3 | 737 | 2,691 | 3,000 |  | 1,065 | 912 | 85 | passed |
| `lurking-authors` | 24 | 1 | 874 | 2,188 | 3,000 | 1,956 | 1,115 | 951 | 84 | passed |
| `lurking-authors` | 24 | 2 | 864 | 2,648 | 3,000 |  | 1,148 | 954 | 86 | passed |
| `lurking-authors` | 24 | 3 | 863 | 3,684 | 3,000 |  | 1,131 | 968 | 85 | **missed** |
| `starve` | 24 | 1 | 473 | 1,234 | 3,000 | 955 | 780 | 601 | 73 | passed |
| `padding` | 24 | 1 | 478 | 844 | 3,000 | 921 | 779 | 600 | 75 | passed |
| `ambush` | 24 | 1 | 1,016 | 3,882 | 3,000 | 7,289 | 1,335 | 1,086 | 92 | **missed** |
| `ambush` | 24 | 2 | 956 | 5,987 | 3,000 |  | 1,473 | 1,273 | 93 | **missed** |
| `ambush` | 24 | 3 | 802 | 7,510 | 3,000 |  | 1,425 | 1,271 | 90 | **missed** |
| `ambush` | 48 | 1 | 920 | 2,998 | 3,000 |  | 1,432 | 1,103 | 100 | passed |
| `sniper` | 24 | 1 | 1,098 | 3,077 | 1,500 | 2,454 | 1,093 | 593 | 99 | **missed** |
| `sniper` | 48 | 1 | 752 | 1,800 | 1,500 |  | 1,091 | 561 | 111 | **missed** |
| `foresight` | 24 | 1 | 1,353 | 4,611 | 1,500 | 3,683 | 1,269 | 853 | 93 | **missed** |
| `bare-quorum` | 24 | 1 | 481 | 920 | 1,500 | 900 | 922 | 791 | 91 | passed |
| `mute-stretch` | 24 | 1 | 493 | 3,320 | 1,500 | 965 | 1,071 | 976 | 87 | **missed** |
| `lying-homes` | 24 | 1 | 438 | 866 | 3,000 |  | 843 | 700 | 77 | passed |
| `siege` | 24 | 1 | 11,148 | 59,598 | 3,000 | 44,336 | 1,697 | 1,270 | 112 | **missed** |

The older figures are from other machines, and one set of machines can use 30% more processor time than the next for the same work. So the two columns show only large changes.
`ambush` and `siege` also face [a new and worse liar](worst-liars.md).

- **Full machines are much of every miss.** The busiest machine was 74 to 88% busy in each, and a bare quorum goes at that machine's pace. On twice the machines, `ambush` just passed and `sniper` took 1.8 s.
- **`churn`** passes by 3 ms, so expect it to miss in other runs. Each time that all five authors are struck, the log waits about 0.85 s.
- **`late-authors` and `lurking-authors`** are slow in their first 5 s, while the first lying authors are dismissed. After that the p99 of a second is mostly 1.2 to 2 s.
- **`starve` and `padding`** show little more than a dismissal for waste, which in smaller valleys comes within two seconds. Liars that avoid it [miss the 3 s on cellular delays](../bugs/bug-c5-starving-liars.md), and have not been run on 1,000 nodes.
- **`ambush`** starts the liars in every lane. They hold back a seventh of the gauges until pleas have cost them a lane, and the valley is slow for 15 to 35 s. After that the p99 of a second is mostly 1.3 to 2 s.
  Single readings waited up to 33 s, because liars can also [mislead a gauge's hedging](worst-liars.md).
- **`sniper` and `foresight`** were slower than at `b795da9`. On 334 nodes and the same machines the new rules were a little quicker, but [the earlier election](../decisions/slow-authors.md) does expose a candidate for longer.
- **`siege`** never keeps up with its load. In traces of its first 20 s, most rounds lost an author, most elections seated a liar in some lane, and the few good vertices could not carry 2,000 readings a second.
- **`mute-stretch`** saved its readings in 991 ms at p99. But all 42 nodes of one machine logged nothing for 11 s, just after the muted nodes returned, and one of them was watched. We do not know why.
- **Work under liars.** The aim is 1.5 times the datagrams of `survivors` and 1.3 times its processor time. `starve` and `padding`, whose authors are soon dismissed, meet both. `late-authors` and `lurking-authors` send 1.5 to 1.7 times the datagrams.
  `ambush` sends 2.0 to 2.2 times, on 1.4 times the processor time.
- **After an outage,** `regroup` at 1,000 nodes saved its first reading after 5.2 s, and the backlog in 25 s more. An earlier run took 4.7 and 17 s. The limits are 3 s and 8 s, and [the journal](../decisions/regrouping.md#what-is-left) has the smaller valleys.
- **`hamlet`** missed its limit in 12 of 192 simulated seeds, by up to 3.8 s. [Two later changes](../decisions/hamlet.md) cut the misses in another 360 seeds from 29 to 15.
- **The swarm** ran 911,277 seeds at `bb44f27`. None lost a reading, forked the log or logged a forgery. Twenty missed the limit on time. Eighteen of those are mended, and two drain a backlog too slowly.

## Beside Simplex and CometBFT

**We aimed at the best p99 at every size, on a fifth of CometBFT's CPU, and missed both.** Commonware's Simplex is faster at 16 nodes without loss, and at 64 with delay when the
host is steady. Tidewatch is fastest in the other cases, and always the cheapest, but uses 14 to 57% of CometBFT's CPU.

Each cell gives **Tidewatch / Simplex / CometBFT**, as medians of three alternating runs at `2456ebc` on one machine of 32 cores, from `benchmarks/peers/run -networks 'clean delay loss'`.

| Nodes | Network | p50 ms | p99 ms | CPU ms/s | Sent kB/s |
|--:|---|--:|--:|--:|--:|
| 16 | clean | 31 / 21 / 66 | 48 / 32 / 125 | 265 / 441 / 1,227 | 368 / 2,269 / 9,004 |
| 16 | 25 ms of delay | 265 / 134 / 273 | 425 / 1,001 / 394 | 186 / 488 / 1,293 | 295 / 2,265 / 7,959 |
| 16 | 15% loss | 31 / 32 / 72 | 51 / 118 / 118 | 265 / 473 / 1,249 | 717 / 2,628 / 6,177 |
| 64 | clean | 63 / 91 / 532 | 98 / 138 / 804 | 158 / 273 / 397 | 351 / 5,196 / 1,540 |
| 64 | 25 ms of delay | 264 / 244 / 1,442 | 342 / 351 / 2,398 | 138 / 225 / 362 | 306 / 3,794 / 1,448 |
| 64 | 15% loss | 69 / 103 / 630 | 107 / 197 / 952 | 174 / 293 / 399 | 589 / 6,264 / 1,898 |
| 128 | clean | 112 / 364 / 7,474 | 173 / 556 / 10,135 | 128 / 162 / 229 | 325 / 5,396 / 1,169 |
| 128 | 25 ms of delay | 372 / 558 / 11,679 | 464 / 886 / never | 120 / 144 / 210 | 297 / 480 / 848 |
| 128 | 15% loss | 107 / 383 / 5,626 | 161 / 569 / 7,767 | 128 / 157 / 234 | 525 / 703 / 1,505 |

With delay, Simplex's best runs are the fairer figures: a p99 of 149 ms at 16 nodes, and 278 at 64. From 64 nodes up, both peers are short of CPU on one machine.
[benchmarks/peers](../../benchmarks/peers/README.md) has the ranges, the method and more caveats, and [the raw lines](../../benchmarks/reports/peers-2456ebc.jsonl) have every run.

## Before and after the savings

**In `valley` and `thin-links` at 100 nodes, a node uses 8 to 14% less CPU and sends 12 to 14% fewer bytes. `squall` is better in every seed, but still missed its 3 s in one of three.**

The two commits ran in turn, with 100 real nodes, on one machine of 32 EPYC cores without AVX-512 IFMA that ran nothing else. Between them came cheaper signature checks, delta coding, resting and
[earlier parity](../decisions/squall.md#the-cause-was-parity-not-the-timeout). Each commit ran its own drill, whose [gauges also changed](../decisions/around-the-protocol.md#a-drill-that-jammed-itself).
`valley` was cut to 60 s, and the others ran whole. Each cell gives **seeds 1 / 2 / 3**, in [the same units as above](#elected-authors), and [the raw lines](../../benchmarks/reports/alternating-4.jsonl) have the rest.

| Scenario | Commit | p50 | p99 | Worst p99 | CPU | kB | Verdict |
|---|---|--:|--:|--:|--:|--:|---|
| `valley` | `69403ed` | 227 / 226 / 226 | 389 / 390 / 389 | 472 / 465 / 469 | 151 / 138 / 146 | 564 / 566 / 566 | passed |
| `valley` | `4d4ca06` | 215 / 217 / 214 | 374 / 371 / 375 | 450 / 459 / 468 | 132 / 126 / 128 | 494 / 494 / 496 | passed |
| `thin-links` | `69403ed` | 806 / 799 / 802 | 2,498 / 1,366 / 1,395 | 3,624 / 1,540 / 1,662 | 120 / 112 / 118 | 467 / 461 / 465 | passed |
| `thin-links` | `4d4ca06` | 756 / 757 / 757 | 1,557 / 1,305 / 1,315 | 2,061 / 1,467 / 1,640 | 105 / 101 / 102 | 401 / 402 / 404 | passed |
| `squall` | `69403ed` | 1,347 / 1,397 / 1,333 | 4,479 / 3,505 / 3,996 | 5,108 / 4,088 / 4,984 | 93 / 94 / 94 | 230 / 243 / 226 | **all missed** |
| `squall` | `4d4ca06` | 1,286 / 1,324 / 1,280 | 3,250 / 2,072 / 2,021 | 3,659 / 2,171 / 2,129 | 88 / 90 / 89 | 220 / 220 / 221 | **seed 1 missed** |

- **`valley`** waits 4 to 5% less at p50 and p99. Its longest stall is a little longer in each seed: 326 to 342 ms, against 292 to 328.
- **`thin-links`** gains 4 to 6% at p99 in two seeds. The larger gain in seed 1 is from one slow run of the old node. The host withheld more processor time around that run than around the others.
- **`squall`** is not cured. Six simulated seeds took 2.0 to 2.5 s in their worst 10 s, and so did two real ones, but the third took 3.7 s. We did not trace that run.

An earlier comparison of the same kind ran from `64f49b0` to `bb44f27`. **Its raw reports were lost,** and only these figures of the p99 remain. It showed no clear gain, and `thin-links` went over its 3 s in two seeds.

| Scenario | Nodes | `64f49b0` | `bb44f27` |
|---|--:|--:|--:|
| `valley` | 100 | 507 / 506 / 475 | 480 / 478 / 469 |
| `survivors` | 100 | 635 / 645 / 619 | 625 / 639 / 619 |
| `thin-links` | 100 | 1,948 / 1,537 / 2,702 | **3,593** / 1,375 / **3,486** |
| `valley` | 400 | **22,565 / 7,351 / 9,797** | **20,871 / 13,506 / 9,210** |

## One machine

**We aimed at 1,000 processes on 32 cores with a p99 of 3 s, and missed. The largest valley that kept the limit in every seed had 300 nodes.** We did not run 1,000, since 400 already jam.

These are runs of `scenarios/one-machine.toml` with `--nodes`, cut to 30 s, on 32 EPYC cores **without AVX-512** that ran nothing else. A quarter of the nodes die at 20 s, so the whole valley ran only that long.
Each cell gives seeds 1 / 2 / 3, and the two commits took turns at 400 nodes. [The raw lines](../../benchmarks/reports/one-machine.jsonl) have the rest.

| Nodes | Commit | p50 | p99 | CPU | kB | Cores busy, % | Verdict |
|--:|---|--:|--:|--:|--:|--:|---|
| 250 | `4d4ca06` | 394 / 389 / 394 | 1,249 / 1,110 / 998 | 92 / 88 / 90 | 432 / 438 / 432 | 72 / 68 / 69 | passed |
| 300 | `4d4ca06` | 471 / 475 / 506 | 1,931 / 1,756 / 2,146 | 85 / 85 / 84 | 436 / 433 / 445 | 79 / 79 / 79 | passed |
| 350 | `4d4ca06` | 1,726 / 618 / 1,287 | 4,801 / 2,264 / 3,744 | 79 / 77 / 76 | 554 / 448 / 496 | 86 / 83 / 83 | **seeds 1 and 3 missed** |
| 400 | `4d4ca06` | 9,830 / 5,954 / 4,881 | 23,413 / 13,912 / 12,894 | 72 / 74 / 72 | 557 / 650 / 584 | 91 / 92 / 90 | **all missed** |
| 400 | `69403ed` | 17,187 / 4,941 / 6,377 | 35,645 / 9,484 / 12,532 | 72 / 73 / 74 | 522 / 549 / 587 | 88 / 90 / 90 | **all missed** |
| 500, seed 2 only | `4d4ca06` | 9,161 | 17,552 | 60 | 578 | 93 | **missed** |

- **The savings bring no clear gain at 400 nodes.** The new node has the better p99 in one seed, and the worse in two.
- **The time goes to the nodes' own computing.** At 300 nodes, in the 10 s before the kill, about 21 cores ran programs, 5 ran the kernel, and 6 were idle. The drill and its gauges took only 1.2 to 1.3 of the busy ones.
  In [an earlier profile](../decisions/around-the-protocol.md#where-the-time-goes), with AVX-512, signatures were about half of the protocol's thread.
- **More nodes do not share that work,** because each checks every reading and every certificate. A node that keeps up takes 82 to 91 ms a second here. Before the kill it gets about 68 in a valley of 400, and 56 in one of 500,
  so readings queue. A valley of 1,000 would have to live on about 30. Five cores with AVX-512 held [about twelve nodes each](../decisions/around-the-protocol.md#what-is-left), against nine or ten here.
- **The start weighs heavily in such short runs.** At 300 nodes the first second has a p99 of 1.9 to 2.7 s, and the later seconds that we kept have 0.6 to 1.5 s.

On the same machine, `regroup` at 7 nodes passed in three seeds, which ran at once on ten cores each. The first reading was saved after 2.5, 2.6 and 2.8 s, and the backlog in 7.2, 7.6 and 6.2 s more.
The limits are 3 s and 8 s. [Earlier runs](../decisions/regrouping.md#what-is-left) of older commits, on eight cores, missed the second.

## The new gossip

These runs came before authors were elected.

**Radio modems and slow disks fare much better, fair weather is as it was, and lying authors are no better, or worse.** These runs are of real
processes on machines of 8 cores: 24 of them for 1,000 nodes, 3 for 100, and one otherwise. Those at 1,000 nodes were shortened, so their start weighs more.
Each row is one run, and [the summaries](../../benchmarks/reports/new-gossip.jsonl) also have the trials. The earlier gossip is that of `bfa8a3e`, which has the protocol of `d59622b`.

| Scenario | Nodes | Seconds | Seed | Node | p50 | p99 | Limit | kB/s | CPU | Verdict |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|---|
| `valley` | 1,000 | 60 | 1 | earlier gossip | 394 | 643 | 700 | 490 | 66 | passed |
| `valley` | 1,000 | 60 | 1 | `feefe0b` | 401 | 649 | 700 | 492 | 72 | passed |
| `valley` | 1,000 | 60 | 2 | `7ddf0a3` | 402 | 599 | 700 | 494 | 72 | passed |
| `bare-quorum` | 1,000 | 60 | 1 | `feefe0b` | 493 | 1,345 | 1,500 | 834 | 94 | passed |
| `bare-quorum` | 1,000 | 60 | 2 | `7ddf0a3` | 497 | 2,002 | 1,500 | 819 | 93 | **missed** |
| `mute-stretch` | 1,000 | 60 | 2 | `7ddf0a3` | 536 | 2,170 | 1,500 | 976 | 91 | **missed** |
| `starve` | 1,000 | 60 | 2 | earlier gossip | 4,122 | 6,465 | 3,000 | 1,192 | 95 | **missed** |
| `starve` | 1,000 | 60 | 2 | `7ddf0a3` | 6,288 | 24,663 | 3,000 | 823 | 87 | **missed** |
| `starve` | 1,000 | 30 | 2 | `8bf6e88` | 2,454 | 8,206 | 3,000 | 950 | 83 | **missed** |
| `lurking-authors` | 1,000 | 30 | 1 | earlier gossip | 1,481 | 3,049 | 3,000 | 893 | 86 | **missed** |
| `lurking-authors` | 1,000 | 60 | 1 | `feefe0b` | 1,273 | 7,111 | 3,000 | 956 | 95 | **missed** |
| `lurking-authors` | 1,000 | 30 | 1 | `7ddf0a3` | 1,117 | 4,634 | 3,000 | 893 | 89 | **missed** |
| `lurking-authors` | 1,000 | 30 | 1 | `8bf6e88` | 1,903 | 5,541 | 3,000 | 1,055 | 95 | **missed** |
| `hamlet` | 4 | 90 | 1 | `7ddf0a3` | 865 | 3,297 | 3,000 | 63 | 78 | **missed** |
| `hamlet` | 4 | 90 | 2 | `7ddf0a3` | 915 | 2,196 | 3,000 | 63 | 45 | passed |
| `hamlet` | 4 | 90 | 3 | `7ddf0a3` | 814 | 2,296 | 3,000 | 61 | 98 | passed |
| `slow-disks` | 40 | 50 | 1 | `7ddf0a3` | 198 | 718 | 3,000 | 252 | 124 | passed |
| `slow-disks` | 40 | 50 | 2 | `7ddf0a3` | 178 | 461 | 3,000 | 260 | 118 | passed |
| `slow-disks` | 40 | 50 | 3 | `7ddf0a3` | 188 | 434 | 3,000 | 254 | 121 | passed |
| `thin-links` | 100 | 90 | 1 | `7ddf0a3` | 840 | 1,428 | 3,000 | 477 | 99 | passed |
| `thin-links` | 100 | 90 | 2 | `7ddf0a3` | 863 | 1,463 | 3,000 | 475 | 108 | passed |
| `thin-links` | 100 | 90 | 3 | `7ddf0a3` | 880 | 1,625 | 3,000 | 470 | 100 | passed |
| `stolen-keys` | 100 | 90 | 1 | `7ddf0a3` | 1,452 | 2,478 | 3,000 | 865 | 122 | passed |
| `stolen-keys` | 100 | 90 | 2 | `7ddf0a3` | 1,421 | 2,832 | 3,000 | 848 | 122 | passed |
| `stolen-keys` | 100 | 90 | 3 | `7ddf0a3` | 1,635 | 5,145 | 3,000 | 847 | 122 | **missed** |

On the earlier gossip, `hamlet` took 32 s, `slow-disks` 23 s, `mute-stretch` 21 s and `stolen-keys` 8.3 s. The cures of the second and third lay in
[the disk's thread](../decisions/slow-disks.md) and [the gauges' policy](../decisions/honest-bench.md). At 1,000 nodes `valley` costs 9% more CPU than it did.

Under `starve` [half the wait](../decisions/slots-or-lottery.md#our-diagnosis-of-the-slots-was-wrong) is spreading and repair, and under `lurking-authors` the tail is the dismissal of lying authors. The machines were 81 to 88% busy.
`8bf6e88` [limits how far rounds slow down](../decisions/congestion-control.md#how-slow-may-rounds-get), and has been run at this size only in those two.
`late-authors` has no complete run on the new gossip, and neither have `churn`, `storm`, `sniper`, `foresight`, `ambush` and `siege` at 1,000 nodes.

At `7ddf0a3`, the simulated `catch-up` took 33 s where its limit is 30, and 45 s at 20% loss. The swarm was clean on 83,161 seeds of 4 to 40 nodes, and on 239 of 129 to 160.
[Full machines](full-machines.md) still miss their targets.

## Against the targets

Figures in *italics* are of `b0fa72f`, the last version of the earlier gossip to be run at full size. The others are older, and the tables below name their commits.

| Target | Measured | Verdict |
|---|---|---|
| `valley`, 1,000 nodes: p99 ≤ 1 s, and ≤ 3 s at worst | *0.76*; 0.69, 0.64, 0.68, 0.66 s | Met |
| `bare-quorum`, 1,000 nodes: p99 ≤ 3 s | *1.32*; 1.30, 1.37, 1.68, 1.65, 1.53, 1.94 s | Met |
| `late-authors`, 1,000 nodes: the same promise | ***3.77, 3.22***; **3.26, 5.69, 7.88 s** | **Missed** |
| `lurking-authors`, 1,000 nodes: the same | ***6.19 s*** | **Missed** |
| `bare-quorum`, 200 nodes crowded on 32 cores: the same | ***4.73, 5.40***, *2.35*; **5.27, 5.26**, 1.61 s | **Missed** |
| `churn`, 1,000 nodes: p99 ≤ 3 s, no stall over 2 s | 1.43, 1.33, 1.33 s; stalls of 0.9 s at most | Met |
| `storm`, 1,000 nodes: back under 3 s within 10 s | 1.30, 1.19, 1.02 s, the surge included; back 4 s after the split | Met on 336 cores; **not on 192** |
| `thin-links`: p99 ≤ 3 s | *1.49*; 1.36, 1.69, 1.62 s | Met |
| A node sends ≤ 800 kB/s, and holds ≤ 128 MB | 490 kB/s, 45 MB | Met |
| CPU ≤ 3.5 × batch-checking the readings, or about 50 ms/s | 63 ms/s or more. Our batch check takes 10.1, so over 6 × | **Missed**; a [slower pace](#cpu-for-time) gives 49 |
| From 100 to 1,000 nodes: bytes and CPU up by at most half | 552 → 490 kB/s; 145 → 63 ms/s, on different machines | Met; the pace is slower at 1,000 |
| From 100 to 1,000 nodes: p99 at most doubled | 0.44 → 0.67 s, the medians | Met |
| `valley`, 4,000 nodes, simulated: p99 ≤ 1.5 s | 0.58 s, in one run at `d13a9af` | Met |
| The whole valley on 32 cores; traffic at twice the payload | 62 cores or more; 2.4 times | **Missed** |
| A lower p99 than CometBFT, on a fifth of its CPU | Lower at every size, on 23 to 57%, at `4730cd6` | CPU **missed**; see [the newer comparison](#beside-simplex-and-cometbft) |

In the tables, times are milliseconds. A reading is *saved* when its gauge holds the receipt, and *seen* when correct nodes serve it; [drills.md](../../docs/drills.md#what-is-measured) defines these and *stall*. *Worst* is the p99 of the worst 10 s or the worst twentieth of the valley. Bytes,
CPU (ms a second) and memory are one node's. Each report names its seed.

| Where | Machines |
|---|---|
| A | 40 virtual machines of 6 cores, joined by tunnels that use their cores |
| B | The number given of such machines, with 8 EPYC cores each. Their speeds differ, and some lose a third of their time to neighbours. Older runs had others of the kind. |
| E | One machine of 32 Xeon cores, shared with builds and other runs |
| sim | `tidewatch sim`, with a stand-in for signatures. Its CPU is a model, and it does not measure memory |

![The p99 of each second](../../docs/images/waits.svg)

## 1,000 real nodes

The node of `b0fa72f` had five runs at this size, each reported here. The sixth row is an earlier step toward it.

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [valley-1000-1-routes](../../benchmarks/reports/valley-1000-1-routes.json) | 24 of B | `b0fa72f` | 442 | 762 / 711 | 930 | 495 | 497 | 66 | 44 | passed |
| [bare-quorum-1000-1-routes](../../benchmarks/reports/bare-quorum-1000-1-routes.json) | 24 of B | `b0fa72f` | 479 | 1,321 / 1,290 | 1,463 | 572 | 805 | 78 | 36 | passed |
| [late-authors-1000-1-routes](../../benchmarks/reports/late-authors-1000-1-routes.json) | 24 of B | `b0fa72f` | 778 | 3,768 / 3,867 | 5,560 | 2,880 | 875 | 81 | 42 | **missed** |
| [late-authors-1000-2-routes](../../benchmarks/reports/late-authors-1000-2-routes.json) | 24 of B | `b0fa72f` | 1,484 | 3,215 / 3,294 | 4,051 | 1,650 | 848 | 76 | 40 | **missed** |
| [lurking-authors-1000-1-routes](../../benchmarks/reports/lurking-authors-1000-1-routes.json) | 24 of B | `b0fa72f` | 1,593 | 6,191 / 6,221 | 11,492 | 3,995 | 886 | 88 | 45 | **missed** |
| [late-authors-1000-1-voting](../../benchmarks/reports/late-authors-1000-1-voting.json) | 24 of B | `dd9f21b` | 786 | 3,255 / 3,319 | 4,328 | 3,249 | 873 | 82 | 40 | **missed** |

**Why two scenarios miss.** In both, all 333 liars do everything at the last moment, and five of them begin as authors. Each of those costs a timer, a dismissal and
the wait for an anchor, and one reading can pay for three. That work also fills machines that were 80% busy already. In seed 1 of `late-authors`, nearly all the waits over 3 s are in the first 12 s, and after
that the p99 is 1.9 s. Seed 2 stayed slower throughout; it does not when simulated, so we suspect a slow machine. In `lurking-authors` the liars also kept a third of the relays' and aggregators' places, which doubled the median.
Both are `bare-quorum.toml` with one kind of liar, so these are misses of the promise itself. [Simulated](#simulated) with a core for each node, the same
three runs take 2.1 to 2.7 s. That is too near the limit to say that more cores would be enough. [The journal](../decisions/playing-for-time.md) has what we tried.

`valley`'s 0.76 s is slower than any of the four runs before it. One run cannot tell the node from the machines. [Alternating runs](#the-gain-over-the-baseline) at 100 nodes show no loss.

### Before the routes changed

`churn` and `storm` have not been run at this size since. The node of `0ae84cf` differs from that of `6584b86` only after 4 s without a seal, and that of `05495c4` also in two answers to lying authors.

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [valley-1000-1](../../benchmarks/reports/valley-1000-1.json) | 18 of B | `0ae84cf` | 433 | 686 / 675 | 894 | 542 | 490 | 63 | 44 | passed |
| [valley-1000-2](../../benchmarks/reports/valley-1000-2.json) | 18 of B | `0ae84cf` | 421 | 639 / 613 | 800 | 392 | 488 | 62 | 44 | passed |
| [valley-1000-3](../../benchmarks/reports/valley-1000-3.json) | 18 of B | `0ae84cf` | 427 | 680 / 649 | 871 | 364 | 490 | 63 | 45 | passed |
| [valley-1000-4](../../benchmarks/reports/valley-1000-4.json) | 24 of B | `6584b86` | 416 | 658 / 613 | 812 | 309 | 495 | 67 | 44 | passed |
| [bare-quorum-1000-1](../../benchmarks/reports/bare-quorum-1000-1.json) | 24 of B | `0ae84cf` | 466 | 1,302 / 1,270 | 1,424 | 583 | 826 | 79 | 37 | passed |
| [bare-quorum-1000-2](../../benchmarks/reports/bare-quorum-1000-2.json) | 24 of B | `0ae84cf` | 474 | 1,371 / 1,345 | 1,660 | 5,006 | 817 | 80 | 36 | passed |
| [bare-quorum-1000-3](../../benchmarks/reports/bare-quorum-1000-3.json) | 24 of B | `0ae84cf` | 475 | 1,676 / 1,680 | 2,141 | 1,267 | 825 | 81 | 38 | passed |
| [bare-quorum-1000-4](../../benchmarks/reports/bare-quorum-1000-4.json) | 24 of B | `6584b86` | 536 | 1,652 / 1,578 | 2,173 | 824 | 874 | 84 | 40 | passed |
| [bare-quorum-1000-5](../../benchmarks/reports/bare-quorum-1000-5.json) | 24 of B | `6584b86` | 494 | 1,533 / 1,500 | 2,138 | 728 | 849 | 81 | 38 | passed |
| [bare-quorum-1000-6](../../benchmarks/reports/bare-quorum-1000-6.json) | 24 of B | `6584b86` | 474 | 1,942 / 2,031 | 3,179 | 1,546 | 815 | 80 | 37 | passed |
| [late-authors-1000-1](../../benchmarks/reports/late-authors-1000-1.json) | 24 of B | `0ae84cf` | 2,044 | 5,690 / 5,749 | 8,234 | 3,286 | 874 | 81 | 48 | **missed** |
| [late-authors-1000-2](../../benchmarks/reports/late-authors-1000-2.json) | 24 of B | `0ae84cf` | 2,226 | 7,885 / 7,997 | 10,518 | 3,139 | 801 | 77 | 44 | **missed** |
| [churn-1000-1](../../benchmarks/reports/churn-1000-1.json) | 24 of B | `0ae84cf` | 427 | 1,430 / 1,425 | 1,881 | 854 | 557 | 72 | 45 | passed |
| [churn-1000-2](../../benchmarks/reports/churn-1000-2.json) | 24 of B | `0ae84cf` | 432 | 1,333 / 1,325 | 1,489 | 583 | 554 | 72 | 45 | passed |
| [churn-1000-3](../../benchmarks/reports/churn-1000-3.json) | 24 of B | `0ae84cf` | 417 | 1,328 / 1,324 | 1,458 | 722 | 556 | 70 | 45 | passed |
| [storm-1000-1](../../benchmarks/reports/storm-1000-1.json) | 42 of B | `05495c4` | 634 | 1,299 / 1,321 | 1,449 | 554 | 777 | 79 | 44 | passed |
| [storm-1000-2](../../benchmarks/reports/storm-1000-2.json) | 42 of B | `05495c4` | 601 | 1,185 / 1,195 | 1,446 | 607 | 755 | 76 | 44 | passed |
| [storm-1000-3](../../benchmarks/reports/storm-1000-3.json) | 42 of B | `05495c4` | 573 | 1,019 / 1,018 | 1,125 | 569 | 759 | 75 | 45 | passed |

**The slowest readings.** With liars, the longest wait in these runs was 4.5 to 12.5 s, where the p99.9 was under 2.8 s. [Gauges had gone on trusting lying nodes](../decisions/slowest-readings.md). In
`bare-quorum` at `b0fa72f` it was 3.7 s.

**The surge takes cores.** Every node checks every reading. On 24 machines the valley saves 6,300 of the 10,000 a second, and the rest wait for up to 20 s:
[what we tried](../decisions/collapse-on-full-machines.md#since-then).

### CPU for time

Two thirds of a node's CPU goes on rounds, whatever they carry. With `--pace-ms 400` in place of 200 it meets the 50 ms, and the p99 stays under a second. We keep the
quicker pace, as the wait matters most. [The profile](../decisions/cpu.md) has the rest.

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [valley-1000-pace-350](../../benchmarks/reports/valley-1000-pace-350.json) | 24 of B | `05495c4` | 469 | 705 / 681 | 826 | 608 | 448 | 51 | 43 | passed |
| [valley-1000-2-pace-400](../../benchmarks/reports/valley-1000-2-pace-400.json) | 24 of B | `0ae84cf` | 514 | 790 / 766 | 1,069 | 584 | 440 | 50 | 44 | passed |
| [valley-1000-3-pace-400](../../benchmarks/reports/valley-1000-3-pace-400.json) | 24 of B | `0ae84cf` | 504 | 839 / 819 | 1,235 | 712 | 439 | 48 | 44 | passed |

### Earlier runs at that size

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [baseline-valley-1000](../../benchmarks/reports/baseline-valley-1000.json) | A | `4c5dd05` | 598 | 872 / 845 | 1,089 | 593 | 576 | 82 | 43 | passed |
| [valley-1000-first](../../benchmarks/reports/valley-1000-first.json) | 30 of B | `f62663a` | 401 | 612 / 579 | 757 | 274 | 494 | 69 | 44 | passed |
| [valley-1000-12](../../benchmarks/reports/valley-1000-12.json) | 12 of B | `21ff08e` | 515 | 1,400 / 1,489 | 1,918 | 394 | 489 | 63 | 45 | **missed** |
| [valley-1000-3-cap](../../benchmarks/reports/valley-1000-3-cap.json) | 24 of B | `abde902` | 407 | 632 / 598 | 911 | 341 | 492 | 62 | 44 | passed |
| [bare-quorum-1000-first](../../benchmarks/reports/bare-quorum-1000-first.json) | 30 of B | `f62663a` | 533 | 2,456 / 2,491 | 3,279 | 1,797 | 2,070 | 95 | 41 | passed |
| [bare-quorum-1000-1-before](../../benchmarks/reports/bare-quorum-1000-1-before.json) | 24 of B | `468adc9` | 622 | 2,421 / 2,434 | 3,163 | 1,541 | 1,930 | 89 | 39 | passed |
| [bare-quorum-1000-2-before](../../benchmarks/reports/bare-quorum-1000-2-before.json) | 24 of B | `468adc9` | 706 | 4,689 / 4,717 | 5,997 | 2,772 | 1,835 | 93 | 44 | **missed** |
| [bare-quorum-1000-3-before](../../benchmarks/reports/bare-quorum-1000-3-before.json) | 24 of B | `a9f3e38` | 1,454 | 22,274 / 22,211 | 39,540 | 4,169 | 1,813 | 102 | 52 | **missed** |
| [bare-quorum-1000-1-dismissal](../../benchmarks/reports/bare-quorum-1000-1-dismissal.json) | 24 of B | `6845ec2` | 522 | 1,763 / 1,720 | 2,180 | 880 | 1,290 | 80 | 37 | passed |
| [bare-quorum-1000-2-dismissal](../../benchmarks/reports/bare-quorum-1000-2-dismissal.json) | 24 of B | `6845ec2` | 638 | 15,472 / 15,498 | 33,334 | 3,048 | 1,296 | 98 | 50 | **missed** |
| [bare-quorum-1000-1-cap](../../benchmarks/reports/bare-quorum-1000-1-cap.json) | 24 of B | `abde902` | 624 | 3,636 / 3,647 | 4,413 | 1,412 | 1,302 | 88 | 41 | **missed** |
| [bare-quorum-1000-2-cap](../../benchmarks/reports/bare-quorum-1000-2-cap.json) | 24 of B | `abde902` | 563 | 3,666 / 3,729 | 4,499 | 2,824 | 1,284 | 82 | 39 | **missed** |
| [bare-quorum-1000-3-cap](../../benchmarks/reports/bare-quorum-1000-3-cap.json) | 24 of B | `abde902` | 569 | 10,452 / 10,493 | 20,424 | 3,964 | 1,321 | 90 | 48 | **missed** |
| [bare-quorum-1000-crowded](../../benchmarks/reports/bare-quorum-1000-crowded.json) | 18 of B | `7b06cc0` | 554 | 4,621 / 4,765 | 6,119 | 3,038 | 823 | 77 | 40 | **missed** |
| [churn-1000-first](../../benchmarks/reports/churn-1000-first.json) | 30 of B | `f62663a` | 424 | 1,406 / 1,399 | 1,929 | 935 | 558 | 76 | 45 | passed |
| [churn-1000-crowded](../../benchmarks/reports/churn-1000-crowded.json) | 18 of B | `7b06cc0` | 478 | 2,751 / 2,731 | 3,547 | 2,747 | 563 | 69 | 43 | passed |
| [storm-1000-first](../../benchmarks/reports/storm-1000-first.json) | 30 of B | `f62663a` | 2,173 | 21,979 / 22,005 | 27,292 | 1,733 | 970 | 91 | 57 | **missed** |
| [storm-1000-before](../../benchmarks/reports/storm-1000-before.json) | 24 of B | `a9f3e38` | 5,330 | 27,247 / 27,269 | 34,169 | 1,705 | 969 | 82 | 56 | **missed** |

The runs marked `before` fell into a cascade of dismissals. `dismissal` and `cap` are [cures that failed](../decisions/splits.md), and `crowded` is the first form of
[the one that worked](../decisions/complaints.md), on a quarter fewer cores. That `churn` run had a stall over its 2 s.

## Simulated

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [sim-late-authors-1000-1](../../benchmarks/reports/sim-late-authors-1000-1.json) | sim | `b0fa72f` | 670 | 2,543 / 2,550 | 3,223 | 2,000 | 956 | 52 |  | passed |
| [sim-late-authors-1000-2](../../benchmarks/reports/sim-late-authors-1000-2.json) | sim | `b0fa72f` | 613 | 2,113 / 2,140 | 3,251 | 1,430 | 877 | 50 |  | passed |
| [sim-lurking-authors-1000-1](../../benchmarks/reports/sim-lurking-authors-1000-1.json) | sim | `b0fa72f` | 1,141 | 2,676 / 2,688 | 3,469 | 1,949 | 893 | 50 |  | passed |
| [sim-valley-4000](../../benchmarks/reports/sim-valley-4000.json) | sim | `d13a9af` | 403 | 583 / 562 | 709 | 280 | 535 | 55 |  | passed |
| [sim-valley-1000-cap](../../benchmarks/reports/sim-valley-1000-cap.json) | sim | `6845ec2` | 346 | 518 / 499 | 580 | 194 | 496 | 44 |  | passed |
| [sim-bare-quorum-1000-1](../../benchmarks/reports/sim-bare-quorum-1000-1.json) | sim | `a019c0e` | 400 | 1,472 / 1,448 | 2,142 | 1,291 | 1,634 | 57 |  | passed |
| [sim-bare-quorum-1000-3](../../benchmarks/reports/sim-bare-quorum-1000-3.json) | sim | `21ff08e` | 455 | 1,435 / 1,385 | 2,128 | 1,347 | 2,135 | 59 |  | passed |
| [sim-churn-1000-1](../../benchmarks/reports/sim-churn-1000-1.json) | sim | `21ff08e` | 366 | 1,275 / 1,264 | 1,718 | 693 | 569 | 53 |  | passed |
| [sim-storm-1000-1](../../benchmarks/reports/sim-storm-1000-1.json) | sim | `a019c0e` | 411 | 760 / 758 | 936 | 463 | 759 | 61 |  | passed |

**How close is the simulator?** For `valley.toml` at 1,000 nodes it gave 346 and 518 ms at p50 and p99. Real nodes of that time gave 401 to 469 and
612 to 749, so its p99 is 15 to 30% too low. Bytes agree within 1%. In these runs its nodes shared no cores, and **it passed four scenarios that real
machines failed.** With `--machines` it now shows such failures too. The run of 4,000 nodes is older than the present timers, and shares none.

## Real, at 100 nodes or fewer

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [churn-100-routes](../../benchmarks/reports/churn-100-routes.json) | E, idle | `b0fa72f` | 231 | 881 / 850 | 1,383 | 533 | 622 | 119 | 42 | passed |
| [bare-quorum-100-routes](../../benchmarks/reports/bare-quorum-100-routes.json) | E, idle | `b0fa72f` | 233 | 836 / 809 | 1,232 | 248 | 878 | 124 | 34 | passed |
| [storm-100-routes](../../benchmarks/reports/storm-100-routes.json) | E, idle | `b0fa72f` | 421 | 674 / 665 | 1,136 | 1,141 | 777 | 106 | 45 | passed |
| [thin-links-routes](../../benchmarks/reports/thin-links-routes.json) | E, idle | `b0fa72f` | 845 | 1,493 / 1,432 | 1,678 | 615 | 500 | 95 | 46 | passed |
| [blackout-routes](../../benchmarks/reports/blackout-routes.json) | E, idle | `b0fa72f` | 134 | 300 / 285 | 441 | 258 | 340 | 147 | 29 | passed |
| [thin-links-1](../../benchmarks/reports/thin-links-1.json) | 4 of B | `0ae84cf` | 755 | 1,360 / 1,296 | 1,549 | 653 | 477 | 99 | 46 | passed |
| [thin-links-2](../../benchmarks/reports/thin-links-2.json) | 4 of B | `0ae84cf` | 755 | 1,688 / 1,615 | 2,065 | 696 | 472 | 97 | 45 | passed |
| [thin-links-3](../../benchmarks/reports/thin-links-3.json) | 4 of B | `0ae84cf` | 750 | 1,620 / 1,554 | 2,118 | 717 | 476 | 99 | 46 | passed |
| [bare-quorum-100](../../benchmarks/reports/bare-quorum-100.json) | 4 of B | `0ae84cf` | 246 | 853 / 820 | 1,261 | 440 | 872 | 119 | 34 | passed |
| [churn-100](../../benchmarks/reports/churn-100.json) | 4 of B | `0ae84cf` | 245 | 884 / 907 | 1,066 | 265 | 615 | 113 | 40 | passed |
| [storm-100](../../benchmarks/reports/storm-100.json) | 8 of B | `468adc9` | 386 | 776 / 768 | 1,202 | 498 | 788 | 115 | 50 | passed |
| [smoke](../../benchmarks/reports/smoke.json) | 1 of B | `0ae84cf` | 110 | 258 / 245 | 334 | 135 | 217 | 186 | 24 | passed |
| [blackout](../../benchmarks/reports/blackout.json) | 1 of B | `0ae84cf` | 141 | 352 / 336 | 520 | 255 | 328 | 163 | 29 | passed |
| [catch-up](../../benchmarks/reports/catch-up.json) | 2 of B | `0ae84cf` | 166 | 281 / 271 | 382 | 300 | 615 | 167 | 46 | passed |
| [soak-2](../../benchmarks/reports/soak-2.json) | E | `f984f1e` | 83 | 256 / 225 | 622 | 260 | 531 | 346 | 46 | passed |

In `catch-up`, three nodes 1.2 million readings behind were level in 28.6 s. `soak-2` stays at 46 MB at most, through a ten-minute absence.

![Memory over half an hour](../../docs/images/memory.svg)

These earlier runs failed. The first and the last ran on a machine that other drills had overloaded; the first two led to fixes.

| Report | Where | Commit | p50 | p99 saved / seen | Worst | Stall | kB/s | CPU | MB | Verdict |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| [thin-links-starved](../../benchmarks/reports/thin-links-starved.json) | E | `87621ca` | 54,206 | 118,183 / 97,593 | 129,232 | 1,021 | 348 | 68 | 46 | **missed** |
| [catch-up-failed](../../benchmarks/reports/catch-up-failed.json) | E | `bca5710` | 184 | 527 / 518 | 1,336 | 276 | 613 | 156 | 46 | **missed** |
| [soak](../../benchmarks/reports/soak.json) | E | `2ffc8dc` | 104 | 161,544 / 126,365 | 226,184 | 9,522 | 501 | 326 | 113 | **missed** |

## The gain over the baseline

`valley.toml --nodes 100` on real processes, the two commits in turn on a machine of 32 EPYC cores that ran nothing else.
[The raw lines](../../benchmarks/reports/alternating.jsonl).

| Commit | Seed | p50 | p99 | p99.9 | Worst | kB/s | Busiest node, kB/s | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `4c5dd05` | 11 | 340 | 537 | 708 | 676 | 621 | 1,124 | 176 |
| `468adc9` | 11 | 240 | 476 | 673 | 677 | 551 | 602 | 144 |
| `4c5dd05` | 12 | 324 | 503 | 631 | 577 | 625 | 1,125 | 170 |
| `468adc9` | 12 | 241 | 410 | 552 | 482 | 550 | 613 | 139 |
| `4c5dd05` | 13 | 316 | 504 | 648 | 642 | 625 | 1,122 | 165 |
| `468adc9` | 13 | 233 | 424 | 588 | 560 | 552 | 594 | 140 |

From there to `468adc9` the median wait fell by a quarter, and the p99 and the CPU by a sixth. Catching up slowed from 9.6-9.9 s to 10.3-11.4 s.
At 1,000 nodes the baseline's one run had a p99 of 0.87 s on 240 cores, against 0.64 to 0.69 s later on 144.

The same comparison from before the timers changed to after, with [its raw lines](../../benchmarks/reports/alternating-2.jsonl):

| Scenario | Commit | Seed | p50 | p99 | p99.9 | Stall | kB/s | CPU |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `valley`, 100 nodes | `b78c702` | 21 | 241 | 411 | 549 | 261 | 549 | 145 |
| `valley`, 100 nodes | `0ae84cf` | 21 | 239 | 429 | 586 | 336 | 553 | 145 |
| `valley`, 100 nodes | `b78c702` | 22 | 235 | 419 | 600 | 271 | 551 | 141 |
| `valley`, 100 nodes | `0ae84cf` | 22 | 235 | 442 | 626 | 284 | 551 | 144 |
| `valley`, 100 nodes | `b78c702` | 23 | 239 | 428 | 738 | 262 | 551 | 142 |
| `valley`, 100 nodes | `0ae84cf` | 23 | 239 | 469 | 723 | 291 | 552 | 146 |
| `bare-quorum`, 200 nodes | `b78c702` | 21 | 789 | 10,777 | 23,678 | 3,727 | 1,478 | 134 |
| `bare-quorum`, 200 nodes | `0ae84cf` | 21 | 521 | 5,273 | 11,563 | 1,421 | 828 | 129 |
| `bare-quorum`, 200 nodes | `b78c702` | 22 | 737 | 8,224 | 10,339 | 1,889 | 1,528 | 134 |
| `bare-quorum`, 200 nodes | `0ae84cf` | 22 | 528 | 5,258 | 7,671 | 2,407 | 822 | 129 |
| `bare-quorum`, 200 nodes | `b78c702` | 23 | 600 | 2,152 | 3,248 | 705 | 1,581 | 131 |
| `bare-quorum`, 200 nodes | `0ae84cf` | 23 | 507 | 1,612 | 2,423 | 561 | 797 | 126 |

With liars, every seed gains and the traffic is halved. Without them we **lost a little**: the p99 is 5% longer, and catching up takes 11.6 s, not 10.5.
A dead author now costs one more certificate.

**Two of those three runs with liars still miss the 3 s.** Their 200 nodes kept the 32 cores 84% busy. The same seeds gave
[2.7 s](../../benchmarks/reports/bare-quorum-200-21.json) on 40 cores and [2.3 s](../../benchmarks/reports/bare-quorum-200-22.json) on 64, at `6584b86`.

And from there to `b0fa72f`, with [its raw lines](../../benchmarks/reports/alternating-3.jsonl):

| Scenario | Commit | Seed | p50 | p99 | p99.9 | Longest | Stall | kB/s | CPU |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `valley`, 100 nodes | `0f0f0b0` | 21 | 249 | 448 | 617 | 1,384 | 284 | 547 | 154 |
| `valley`, 100 nodes | `b0fa72f` | 21 | 241 | 425 | 569 | 2,687 | 211 | 551 | 149 |
| `valley`, 100 nodes | `0f0f0b0` | 22 | 235 | 446 | 651 | 1,460 | 309 | 551 | 148 |
| `valley`, 100 nodes | `b0fa72f` | 22 | 235 | 429 | 610 | 2,322 | 333 | 553 | 148 |
| `valley`, 100 nodes | `0f0f0b0` | 23 | 241 | 475 | 761 | 1,635 | 246 | 551 | 150 |
| `valley`, 100 nodes | `b0fa72f` | 23 | 242 | 452 | 660 | 1,828 | 343 | 553 | 150 |
| `bare-quorum`, 200 nodes | `0f0f0b0` | 21 | 721 | 8,253 | 16,133 | 25,229 | 1,708 | 810 | 131 |
| `bare-quorum`, 200 nodes | `b0fa72f` | 21 | 524 | 4,732 | 8,846 | 14,326 | 1,316 | 811 | 129 |
| `bare-quorum`, 200 nodes | `0f0f0b0` | 22 | 589 | 2,985 | 5,926 | 19,906 | 967 | 809 | 129 |
| `bare-quorum`, 200 nodes | `b0fa72f` | 22 | 649 | 5,396 | 9,760 | 16,659 | 690 | 818 | 130 |
| `bare-quorum`, 200 nodes | `0f0f0b0` | 23 | 534 | 1,988 | 3,040 | 8,974 | 634 | 808 | 130 |
| `bare-quorum`, 200 nodes | `b0fa72f` | 23 | 683 | 2,348 | 3,505 | 13,478 | 505 | 792 | 130 |

Without liars the p99 is 4 to 5% shorter in each seed, which is within the spread between seeds, and **the slowest reading is slower in each.** With liars there is **no gain**: one seed
is better and two are worse, and two still miss the 3 s, with the cores 85% busy. On machine E, which it kept 72% busy, seed 22 gave
[2.6 s](../../benchmarks/reports/bare-quorum-200-22-routes.json), and all its waits over 3 s at p99 were in the first seven seconds.

## Planting every bug, before 0.1.0

At `986f85b1` all 303 were planted, and 298 were caught. That took five copies 32 minutes on a busy machine.
The tests of the other five passed with the bug in place. Each of the four that remain now names another test, and makes the same edit. The earlier tests remain.

| Planted bug | Why it was missed | What catches it now |
|---|---|---|
| `helpers-are-drawn-from-anywhere` | The longest wait in 200 seeds rose from 1.6 s to 2.4 s, and the limit is 3 s | A new unit test of where the first helper is drawn |
| `no-shortcut-is-taken` | The median of five seeds' worst p99 rose from 2,481 ms to 2,953 ms, under the same limit | A new execution that counts a vote's receivers, on a short path and on a long one |
| `only-time-undoes-a-doubling` | Its drill kills authors, and the wait for an author that answers no probe doubles only once. With that cap removed too, the drill fails | An existing execution, which demands that the waits come down within twelve rounds |
| `censors-get-two-seconds-on-any-link` | On its test's quick links the authors had timed out before the reading came, so they were blamed even with no reading | A new execution, in which they first write for twenty rounds |

At `0a71600b` 30 were planted again, and all were caught: those five, and every other whose edited file or whose test's file had changed since.

`swarm-passed-taken-as-skip` was caught in at least the two seeds that its entry demands, the first being 4351. At `ad12451` only one of the 6,999 seeds caught it, so a change of timing may hide it from the swarm again.
`model-passed-taken-as-skip` and `order-passed-taken-as-skip` make the same edit, and the model checks caught both.

## 6c204aba against 0.1.0

Each figure is one run of 45 s with seed 1, on 1,000 real nodes that shared 24 machines of 8 cores, under `tidewatch drill --hosts`. The two versions took turns on the same machines.
Misses of a scenario's limit are bold. The reports are `6c204aba-*` and `c020446c-*` in [`benchmarks/reports`](../../benchmarks/reports).

| | 0.1.0 | 6c204aba |
|---|--:|--:|
| `valley`: p99, in s | 0.55, 0.59, 0.57 | 0.70, 0.68, 0.62 |
| A node's processor time, in ms/s | 69, 70, 69 | 78, 77, 76 |
| It sends, in kB/s | 425, 436, 428 | 393, 388, 386 |
| It writes, in kB/s | 579, 577, 577 | 579, 579, 579 |
| It holds at most, in MB | 40, 41, 41 | 61, 61, 61 |
| `moving-flood`: p99, in s | **5.4** | **7.9**, **8.6** |
| A node sends, in kB/s | 1,279 | 1,029, 1,014 |

A flood fills these machines, so its figure differs widely from one set to the next: 0.1.0 has taken 5 to 56 s.

These are single runs of 6c204aba, on the same machines and by the same method.

| Scenario | p99, in s | Longest stall, in s | kB/s | CPU, ms/s |
|---|--:|--:|--:|--:|
| `rolling-reboot` | 2.0 | 1.3 | 857 | 112 |
| `sniper` | **2.0** | 1.0 | 535 | 97 |
| `survivors` | **3.9** | 4.4 | 412 | 76 |
| `ambush` | **13.2** | 5.7 | 628 | 87 |

In `rolling-reboot` the last node took **13 s** to catch up, against a limit of 10.
