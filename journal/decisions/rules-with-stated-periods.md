# Rules with stated periods

How should a rule know that readings are missing, and what should it make of a date that may be wrong?

## The problem

The rules learned each gauge's pace from its last 16 uploads, and guessed what its clock meant: whether they were "wary", whether a logger had a "habit", which old floods a reading belonged to. Each guess had a log that fooled it, and the known issues listed 17 of those.
On four real nodes, rain of 48 mm an hour with five rows of ten lost was `clear` under a threshold of 30, since the holes vouched for each other. Even with a period in the roster, one lost row of 20 mm was `clear` under a threshold of 10, since two periods and 30 s passed for no hole. Nobody could state the whole meaning on a page.

## The yardstick

`crates/rules/tests/disorder` makes rivers, six sorts of clock, three sorts of logger, and outages whose backlogs come in any order. It compares the answers with a model that knows the true times. We first added counts to it. A flood is *missed* if none of its answers is `alert`. An alert is *false* if the answer turned to `alert` after an upload in which the rule never held.

We tuned on the seeds 0 to 599, and then ran each engine once on the 2,000 seeds from 70,000,000, which are 72,000 worlds:

| | Before | Now |
|---|--:|--:|
| `clear` in a flood | 0 | 0 |
| Missed floods, of 237,235 | 335 | 220 |
| Answers of `unknown` in a flood | 13,188 | 10,707 |
| Calm answers that are `clear` | 43.5% | 58.5% |
| Calm answers that are `alert` | 8.9% | 3.4% |
| False alerts | 35,560 | 21,953 |

The gain is not even. With a clock that is set right after being ahead, the new engine missed 8 floods where the old missed 6. On the tuning seeds it had more answers of `unknown` in a flood, 5,684 to 3,791. Most false alerts of both come from shuffled backlogs and wrong clocks, and there are still many.

Those worlds have uneven steps and a `silent_after`. So we added worlds whose gauges keep to a stated period, after the tuning. Their first fresh seeds showed a `clear` in a flood, which is under *Faults on the way*. After that fix, on the 600 seeds from 80,000,000, which are 18,000 worlds:

| | Before | Now |
|---|--:|--:|
| `clear` in a flood | 0 | 0 |
| Missed floods, of 64,596 | 76 | **85** |
| Answers of `unknown` in a flood | 2,166 | **2,673** |
| Calm answers that are `clear` | 39.4% | 60.6% |
| Calm answers that are `alert` | 6.7% | 2.9% |
| False alerts | 10,382 | 5,777 |

So here the new engine misses slightly more. Neither misses any under a right clock. Wild dates make 65 of the 85, and 59 of the 76. Clocks that are set right make 13 to 5. *What a second look found* closes that gap.

`examples/cost.rs`, on one core of a busy machine with the optimised dev profile, two runs each in turn:

| 4,000 gauges, a sum over an hour | Before | Now |
|---|--:|--:|
| A reading in order | 11.6, 12.0 µs | 3.8, 4.1 µs |
| A reading dated anywhere within 2 h | 15.1, 15.3 µs | 13.1, 12.4 µs |
| Memory, in order | 198 MB | 51 MB |
| Memory, in disorder | 198 MB | 120 MB |

## What we tried

**Dates alone.** A first trial of 126 lines tested each reading only at its date. It cleared 56% of calm answers to 42%, but missed 2,352 floods to 523 by its own count. A wrong clock moves rain out of the window in which it fell.

**A second test, in the order of the log.** Where a step between dates is doubtful, it counts as the log time that it took. That alone brought wrong clocks level with the old engine, but coarse clocks were far worse. Each row here is one change to that first version, on 300 seeds, where the old engine missed 55 floods and raised 6,058 false alerts:

| Change | Missed | False alerts |
|---|--:|--:|
| None: the largest row that shares a date is taken for a correction | 214 | 3,432 |
| Discount only the lesser of the two rows | 122 | 3,477 |
| The same, and nothing near a flood, as the old engine did | 86 | 3,493 |
| Discount only a row with the same value | 68 | 3,448 |
| Discount nothing | 34 | 3,868 |
| Count late corrections as new rain | 204 | 3,433 |
| Close up long steps within one upload too | 209 | 3,467 |
| Add up a slow backlog that comes newest first | 213 | 3,432 |

We had expected wrong clocks to be the hard part. It was rows that share a date, which are either tips or corrections. No single answer suits both, so what is stated decides. A gauge with a period makes one row in it, so another value is a correction. A gauge with only a `silent_after` reports at uneven times, so it is a tip.
A row with the same value is discounted only if it is the window's only further tip. On 600 seeds that missed 72 floods and raised 7,917 false alerts. Never discounting gave 54 and 8,483, but then a reading that is logged twice raises an alert.

**A late level as the foot of a rise** missed 19 fewer floods in 600 seeds. But then a backfilled row from yesterday's low water makes today's river a rise, so we left it out. A row that is over a day late is tested only at its date, for the same reason.

**Holes at log time.** The trial put each late reading's hole at its log time, so a backlog with one row out of order had no all-clear until the present. We put the hole where the reading came, and count its value as of its log time. The search found no false `clear` either way, and calm answers that are `clear` rose from 57.6% to 57.9%.

**Copies.** Counting each copy as new against `clear` is sound, but leaves a logger with overlapping uploads `unknown` in moderate rain. The old engine learned loggers' habits. A stated period does it with no learning: if the next row is on time, no reading can hide among the copies.

**The limit.** Two periods and 30 s would believe a drowned gauge of 15 minutes for 30 minutes, where it had been 20, and would pass a lost level of a slow gauge. So the cap of 20 minutes stays, or a period and a third if that is longer.

**Gauges that are slower than stated.** Every step of theirs is a hole, so at first their alerts never ended, and their next flood had no document. Now a second long step in a row does not keep a gauge from falling to `unknown`. Its reason names the cure, and its next flood is an `Update`.

## What stayed, though we meant to delete it

- A gauge that is back from a long silence must report twice. It learns nothing, and without it a reading that was held back until its wrong date opens a gate.
- A row that lacks its usual value is a hole. That does look at the last two rows, but it can only cast doubt, and a gauge with no period has nothing else to show a failed probe.
- A rule that is edited still drops a flood that rests on values which are now invalid, if it reads all of that flood again. The nine figures that it kept of each flood are gone, so no other edit lowers a drowned gauge.

## Faults on the way

- A reading in order whose date an earlier one had was taken for a correction, and left out of the sum that `clear` rests on. The search of followers that start late found that. Only late readings can correct now.
- Copies were forgotten when the next row came on time, even if that row or the one before it was itself only a copy that kept pace. A clock that had twice been ahead thus hid a flood's last reading, and the hold ended one reading early, in one seed of 600.
- A gauge's first row counted as a further tip of itself.
- A row of another kind in the same upload took back a gauge's fall.
- A follower that read the log again after the upgrade would have raised old floods of gauges with no period, which had fallen but had no all-clear.

## What a second look found

A second model was written from the manual, in seconds, with periods of 2 s to an hour, packs, lost rows, imports, overlaps, and clocks that are reset, stuck or drifting. Its values stay the same for long spells, as a river's do.

**A `clear` in a flood.** A clock that goes back by two periods in steady rain gives two new rows the dates and values of the last two. They passed for an overlap once the next date came, so 40 mm were `clear` under a threshold of 30. We had argued that this takes an extra reading, but it takes none: log time shows that two periods are missing. The first search drew each value afresh, so two in a row were seldom alike.
Now a second proof is kept without the copies, and takes over only once a row is logged as promptly as before. A simple test of the first new row would not do, since that is late in every upload of many rows.
Our first version took a gauge's first upload for a prompt one, so a backlog that was sent again had no all-clear. Neither search has such a backlog, and a test of real followers showed it.
A lone copy of an old cloudburst was forgiven too, where the old engine had said `unknown`. Now only an unbroken run up to the newest reading is. Together these cost one point of calm answers that are `clear` in the first search, and two in the second.

**The missed floods were not corrections, as we had guessed.** Of 122 on the seeds 0 to 999, 87 were rises from a level with a wild date, which we had left out for fear of backfills. A stated period tells the two apart: a backfill comes between two rows, and a misdated row comes when one is due. Going by that, with the changes above, left 45, where the old engine missed 112, for 2% more false alerts.

That does nothing for a fast gauge or one that uploads in packs, and the second search still missed 54 floods under a clock that is reset to 2000, to the old engine's 39. Joining rows however late they are left 17, but made a rise of one old sample that was sent again. Joining them only across ten years or more left 3.

| Seeds that were not tuned on | Old engine | Before these changes | Now |
|---|--:|--:|--:|
| Missed, the 18,000 worlds above | 76 | 85 | 35 |
| Missed, 30,000 more with periods, from 91,000,000 | 103 | 116 | 52 |
| Their answers of `unknown` in a flood | 2,409 | 3,813 | **2,848** |
| Their calm answers that are `clear` | 37.6% | 60.9% | 60.0% |
| Their false alerts | 17,381 | 9,857 | 10,033 |
| Missed, 36,000 uneven worlds, from 92,000,000 | 220 | 88 | 88 |
| Missed, 30,000 worlds of the second search | 209 | 322 | 207 |
| Those with a `clear` in a flood, under a right clock | 45 | 0 | 0 |
| The same, under any clock | 213 | 183 | 172 |

The old engine was given no imports. The first search had no `clear` in a flood. All 172 of the second have periods of a minute or less, and those that we traced have dates that are out by under a minute, which log time cannot show. Under a clock that runs 5% fast the new engine does worse than the old, with 124 such worlds to 68, and 159 missed floods to 116.

## Size

The crate's source went from 3,106 lines to 2,542: about 1,450 went and 890 came. The follower and `verify` lost 57 more, with the earlier versions of the rules. We had guessed that 1,300 would go. Bounded memory, the second test and the defences above are the difference. The second look added 73.

## Finer points

- In the test by the log's order, a doubtful step between dates counts as the log time that it took.
- An unbroken run of copies up to the newest reading stops counting against `clear` once the next rows show that none is missing, both by their dates and by log time.
- After an outage of under a minute, a rule on silence gives a gauge its time again, up to a minute. A valley that rests looks like an outage, so a follower with such a rule proves a view every second or two, whatever its `--stale-after`.
- A document's expiry counts from its reading's log time if that is later than its date by over a tenth of `expires_after`.
- If an edited rule's reading of the log outlasts the wait, a sum or a rise can alert at a later reading. Unless the flood is over by then, the alert that other followers have comes too, and one all-clear ends both.
- If an edit of `valid` rules out a value that made a gauge high, the rule reads the log again from there. The gauge stays high if the nodes cannot give that part before the window has filled anew.
