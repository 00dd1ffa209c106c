# Log time is a range, and the newest word stands

## The problem

Independent tests of `48088cfe` found a dozen wrong answers of the rules with every clock right. Most had one root. The first rounds after an outage carry the log time from before it, and the rules took that for the moment of saving. Our searches had outages, but gave each backlog a fresh log time.

## The oracle

`crates/rules/tests/oracle` has one gauge, an officer and a valley. Outages last up to 600 periods, which is up to five days, and up to three rounds afterwards keep the old time. Loggers miss rows, send the present first, reverse backlogs, repeat them and drown. Clocks are right, set right or drifting. Its model keeps every row with its true times.

Before any fix it found every sort of fault that the testers had. These are the 20,000 worlds from the seed 7,000,000, run once on each engine after the last change:

| | `48088cfe` | Now |
|---|--:|--:|
| Worlds with `clear` in a flood | 24 | **1** |
| Worlds with an all-clear in a flood | 423 | **1**, the same |
| Floods with no alert, under a right clock | 3,084 of 34,647 | 0 of 34,687 |
| Worlds with a silence that had no alert | 704 | 0 |
| Worlds with `clear` under a rule on silence, and no reading since a suspension | 2,556 | 0 |
| Worlds with a false alert | 67 | 3 |
| Calm answers that are `clear`, with honest loggers and right clocks, of 9,864,596 | 95.013% | **95.007%** |

The worlds put floods at the ends of outages and suspensions on purpose, so these are no rates for a real valley. We have not traced the 542 calm answers that were lost. They came with the last changes, of which one widens windows.
In the one world, a clock that was 29 s behind is set right in the last seconds of an outage. No log time shows that step, and a window of 40 s loses its foot. It has an expected failure. The false alerts that we traced in other runs were late rows of rain that are summed with the live ones between them.

The older search of wrong clocks, `tests/disorder`, had no `clear` in a flood in 39,600 worlds from the seed 6,000,000, with either engine. The program that once found it in 172 worlds was never committed, so the oracle's drifting clocks stand in for it.

## What could give the upper bound

| Option | Why not |
|---|---|
| The mark that dates a round, which is the exact bound | Light followers lack it, and their documents must be those of a whole follower |
| The gauge's next log time | A tick that was certified as the outage began can follow it, so that may be old too |
| Never hide a reading that is dated after a suspension | A faulty logger whose clock is ahead would raise alerts all through its suspension |
| **A gauge's own later log times, for dates** | Chosen. A date is believed until log time has moved on twice and still falls short |
| **Leaps of over a minute, for suspensions** | Chosen. Every follower sees both sides of such a leap. Readings whose place is open wait for it |

Only the last two were built. Evidence need not have a leap's marks, so `verify` calls no document false offline if a reading has waited so.

## Where each invariant is held

- `crest.rs` has the latest date of any reading that is high, invalid or hidden. Nothing dated before it shows the gauge low. It replaces three special cases in `Low::take`.
- `Order::catch_up` moves the present to a date that log time has borne out.
- `Suspended::place` alone says whether a suspension hides a record, for levels, silences and unsaved readings.
- `High::settle_leap` keeps back an alert that rests on a jump of the clock, until log time shows that it was no outage.

## Wrong guesses

- We first demanded two later log times before any date was given up. Six tests of clocks that are a month ahead then had their all-clears late. A date that is over a day ahead of a log time that has moved on is now passed over, but not forgotten.
- We took the date of the tipping reading for the crest. A late row can tip a window that ends later, and the oracle gave an all-clear there.
- We thought that the crest made the present's own lag harmless. But buckets are kept near the present, so a backlog of 600 rows pushed out the newest ones, and 4 worlds of 1,000 missed a flood.
- Readings that had waited were first judged under their own log time. That looked like time going back, and wiped the crest, in one world of 8,000.
- An all-clear that waited for log time outlived a hidden flood, in one world of 16,000.
- The first run on new seeds had `clear` in a flood in 2 worlds of 10,000, both with a clock that gains. A delay that was measured under an old log time had cancelled the 10 s by which windows grow. They now always grow by that.
- Keeping back the alert across a jump for every gauge tripled the floods whose alert came only after their end under wild dates, from 41 to 126 of 13,343. A gauge with no period therefore alerts at once, and can still have a false alert after a blackout.

## What stays

Two ticks over a minute apart can both be from within one outage, if a majority without a quorum was running and liars hold ticks back. A flood's date could then be given up too soon. We have not seen it.
A book of statements has only officers' entries, and all releases must read old ones alike. So a statement that waits through an outage still takes effect.
We had the command wait for log time to catch up before it signs, so that a suspension would not count from before an outage. On real nodes it never met the old time even without that wait, after a pause or a kill, so the wait has gone again.
