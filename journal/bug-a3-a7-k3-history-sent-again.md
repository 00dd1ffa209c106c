# A3, A7 and K3. History that is sent again gives `clear`, or an all-clear, in a flood

Status: partly fixed.

History, overlapping uploads, gaps, wild timestamps and clocks that are set back by up to a day give no `clear` in a flood any more, as far as a search can tell. What is left needs a clock that was wrong by over a day,
or is a log that two histories share, or is a false alert from readings that come newest first.

## How it showed

The gauge tells the truth and no node is at fault. At `01c2cc0` (A3), these logs ended in `clear` while the rule held. Each pair is minute:value, and those in italics were sent again.

| Rule | The log |
|---|---|
| A rise over 15 min | 12:2 28:2 44:1 *28:2* 60:2 |
| 30 mm in an hour | 0:0 10:0 20:32 30:0 *0:0 10:0 30:0* 45:0 60:0 |
| `hold = "10m"` | 0:1 15:1 30:1 45:4 *0:1 15:1 30:1* 50:1 55:1 |

And (A7, K3) at 3.4 m, one low reading from an hour before gave a CAP all-clear that `verify` passed, and the gate fell from `alert` to `unknown`.

## The cause

A jump back in time can be a history or a wrong clock. The rules had one window, and so had to guess which. They also remembered no reading, and so could not tell a copy from a new one.

## What was tried first

Up to `65501da` the rules were mended case by case: a late reading took its own place, a second window was kept, and a window had to pass after each kind of disorder. Four readers in turn searched them, and each found more.
A history could still hide a gap, a reading from before a clock was set back could open a gate, and so could a wild timestamp. Those mends also brought in faults of their own: overlapping uploads were never `clear`,
a rise that was sent again counted toward an agreement, and some logs with wild or coarse timestamps gave `clear` where `01c2cc0` said `alert`.

## The fix

The rules no longer guess. They are in `field/src/rules/`.

- **`past.rs` tells copies from new readings.** It holds a gauge's last 40 readings, the stretches of time that earlier ones covered, and its last 16 floods. What may be a copy never brings a gauge down, and a copy raises nothing.
- **`track.rs` follows both readings of each jump.** The track that is left waits unchanged, which is right if a history follows. A copy of it is moved back in time and takes the readings as fresh, which is right if the clock was wrong.
  When the gauge passes the time that it left, the two become one, with the later gap, the shorter hold and the higher figure. So the result is safe for any mix of the two kinds, and a true history costs no wait.
- **`ceiling.rs` is that higher figure:** for each time, the most rain since or the lowest level since. Two are joined by taking the worse at each time, so an upload that repeats the last hour does not double it.
- A *new* reading that is out of order counts as a gap.

From the earlier mends it keeps that no reading ends an alert if it is dated before the gauge was last above `clear`. Documents still depend on the log alone. The follower's clock ends the *state's* alert in one case:
the flood was dated over a day ahead, and the gauge has since been low for the hold by current readings.

## The test

`field/tests/disorder` has a model of the truth that shares no code with the rules: a river, six kinds of clock, and three kinds of logger, with gaps, holds and agreements. It demands no `clear` and no all-clear in a flood,
a document for each `alert`, an `alert` for each flood under a right clock, and `clear` in the end. It excuses an all-clear in the two cases below that no rule can tell apart. CI runs 2,700 logs, and `TIDEWATCH_WORLDS` sets more.

Eleven expected failures of this bug and of [A8](bug-a8-readings-logged-twice.md) in `rules.rs` now pass with their logs and assertions as they were, and so do all the tests of the earlier mends.
The first case of A7 was run again on four real nodes: `01c2cc0` wrote the all-clear, and the new program stayed at `alert`. It opened the bookmarks that both earlier programs had written there.

## Attempts to break it

Its author ran the three versions on the same 36,000 logs. These are the logs with at least one such answer. All-clears at a timestamp that is wildly ahead are left out, and so is the end of a log whose clock stays behind.

| | `01c2cc0` | `65501da` | Now |
|---|--:|--:|--:|
| `clear` in a flood | 1,536 | 346 | 0 |
| An all-clear in a flood | 6,362 | 905 | 3 |
| A flood with no `alert` | 8,868 | 3,524 | 2,497 |
| A false alert | 15,625 | 12,155 | 4,961 |
| Not `clear` after 15 dry hours | 3,306 | 3,761 | 0 |

The three all-clears are the dip within one timestamp, below. Every flood with no `alert` had a clock that was wrong or coarse, and the gate said `unknown`. A false alert there is any alert while the true river is not in flood, so it includes an agreement with a gauge that is kept high for safety, and clocks that are wrong unseen.
A last run of 144,000 logs had no `clear` in a flood, and 29 all-clears, all with coarse times and overlap.
In 8,000 logs in order, with no timestamp twice, every alert and state was that of `65501da`. The search broke the first forms of the design in these ways, all of which are mended:

| How | What it gave | The mend |
|---|---|---|
| A copy from before a clock was set right is dated ahead, and moved the true track on | `clear` | What may be a copy always gets a track of its own |
| A wild time, then a copy, then a new reading | `clear` | Order is judged against the last reading that was no copy |
| A track that was ahead of the one that it joined was aged twice | A short hold | It is never moved back |
| A level is sent again within the timestamp of a flood | An all-clear | It cannot bring the gauge down or begin a hold |
| A tip looks like the last one, and follows a history | `clear` | It also counts as new, unless the history is whole and the gauge has not lately shared a timestamp |
| A wild reading among forgotten ones, and then a history | A short hold | A flood at a time that had none counts as a gap |
| A wild reading repeats an old one exactly, and a history follows at once | `clear`, in one of 216,000 logs | A copy that is out of turn begins a new stretch |
| A logger sends all of its history each time | Never `clear` after two days | Its track goes on into the last day |
| An earlier bookmark ends at a gap | A hold ran through it | The hold is ended as it is read |

The search itself was mended once: it let a gauge's very first timestamp be wild, which leaves the log in order.

A second reader wrote another model, whose truth is the logged readings at the times when they were made. It has gauges that report every 2 s to 5 minutes, five kinds of clock and eight of logger, four of which hold readings back.
In order and with a right clock, 1,500 logs gave every document and state of `65501da`. Restarts from the stored memory at every reading changed no document, nor did the follower's clock, and 3,000 logs of extreme times and values caused no panic.
It broke the design in these ways, which are mended:

| How | What it gave | The mend |
|---|---|---|
| The clock is right, and readings that were held back come newest first | No alert, where both earlier versions had one | A late reading joins each waiting track that it is near, and the track that they went back from is not the one dropped |
| A wild time ahead, and then held-back readings | `clear` in a flood | If no track ends at the last current reading, the state waits for a window and the hold |
| A clock is set right into forgotten times, and a history from before that ages the fresh rain | `clear` in a flood, where `65501da` had none | The same |
| A stolen key gives times that jump about | 20 to 50 µs a reading for each rise or sum, where `65501da` took 1 to 3 | A ceiling is built in one pass, and it is 7 to 10 µs |

The first three have tests in `rules.rs` that fail without the mend. The second and third mends go by the follower's clock, and guard only the state: a track can still age such readings.
The author's search still passed afterwards, with `TIDEWATCH_WORLDS=2000`. The memory of one such gauge reached 62 kB. `memory_and_evidence_are_bounded` is unchanged, and has only readings in order.
After the first mends, these were the logs among 12,000 with such an answer:

| | `01c2cc0` | `65501da` | Now |
|---|--:|--:|--:|
| `clear` in a flood | 335 | 260 | 215 |
| An all-clear in a flood | 1,817 | 708 | 632 |
| A flood with no `alert` | 1,667 | 535 | 448 |
| A false alert | 379 | 270 | 283 |

This model's clocks also step forward, or are coarser than the window, which no log shows. With a right clock 2 of 2,400 logs had a false `clear`, as many as under `65501da`. In both a reading was still held back, and the next one's rain was spread evenly over the pause, as the rules define it.
With a right clock, readings that come newest first gave a false alert in 57 of 1,500 logs, where `65501da` had 32 and `01c2cc0` 51, and lacked an alert in 15, where they had 77 and 166.

A third reader asked whether the all-clear *document* could still come early where only the state was guarded. It could, in both cases.

- **A wild time ahead, and then held-back readings,** gave an all-clear five minutes after 35 mm. That is mended, from the log alone. A new reading that passes the start of a silence, and joins no track that has the readings from before it, now counts as a gap.
  `a_wild_timestamp_and_then_readings_that_were_held_back_give_no_all_clear` and `rain_that_a_wild_timestamp_hid_keeps_back_the_all_clear` fail without that.
  Both searches were run against the rules before that mend, reading by reading: 36,000 logs of the first model, and 24,000 of the second, with a wild clock added. None had a new `clear` or all-clear in a flood, or lost an `alert`.
- **A history just after a clock was set right** is not mended, and is below.

The ceiling that is built in one pass was set against the one before it on 4,800 logs, and no document or state differed.

That reader also tried to end the false alerts of readings that come newest first, by beginning an empty window at the second jump back in a row. For all rules it ended 9 false alerts and lost 10 true ones, in 4,800 logs.
For rises alone it brought the 57 down to 42. But in 5 of those 1,500 logs the gate then lacked an `alert` in a true flood, which a false rise had happened to raise. So neither was taken.

A fourth reader broke the mend for a wild time ahead in two ways.

- **One held-back reading before the wild time** hid the start of the silence, and the all-clear again came five minutes after 35 mm. A step back now counts as such a start too, and `a_wild_timestamp_among_readings_that_were_held_back_gives_no_all_clear` fails without that.
  Against the rules before it, 18,000 logs of the first model and 12,000 of the second had no new `clear` or all-clear in a flood, and lost no `alert`. In the first model one more log had a false alert.
  In the second, `verify` derived every document of `01c2cc0` and `65501da` whose reading was no copy. In about a third of those logs the memory was also stored and read back at each reading, which changed no document or state, and `verify` derived the same documents.
- **More than eight stretches of time** make the rules forget the silence. That is not mended, and is below.

A fifth reader ran the rules with and without that step back on 3,000 random logs of one gauge (a sum, a held level and a rise), with held-back readings and times up to 500 minutes ahead.
No state became `clear`, and no `alert` was lost. In 14 logs an alert document was not issued, and the gate said `alert` at that reading. The cost is on the safe side: in 527 logs some `clear` became `unknown`, and in 253 it became `alert`, with an all-clear that was put off.
In 47 logs the state still differed after 175 minutes of low readings in order. In the four of those that were read, a gate that had been `clear` for a while turned `unknown`.

## What it cost

The bookmark has a third format. The first two are still read, and an older program refuses the third. A gauge in order takes no more than before, and `memory_and_evidence_are_bounded` is unchanged. One whose times jump about takes up to 80 kB for each rule.

- After a clock is set back, an all-clear can wait until the gauge is past its newest time, for up to a day. A flood that was dated up to a day ahead now holds the gate until that date, where it was about `hold` and `silent_after`.
- So with a clock that is set back and no history, a gauge stays high for longer, and there are more false alerts: 224 of 2,000 logs, where `65501da` had 184 and `01c2cc0` 144.
- After a wild time ahead, or a backlog that spans a silence, an all-clear can wait for one more window and hold.
- Overlapping uploads can give `unknown` somewhat below the threshold.
- After a clock is set back by over a day, into times that it has used, a gap keeps the gauge from counting toward an agreement's all-clear until it is past them.

## What is left

Each has a `known_issue_` test in `rules.rs`, and is a log that two histories share.

- **A flood that was dated ahead has no all-clear document until that date** (`a_flood_that_was_dated_ahead_gets_…`). A high reading at noon and then low ones from ten o'clock are the same log whether the clock was set back,
  or the logger filled in its morning during a flood. This errs on the safe side. If that date is within a day, the gate is held too (`a_flood_that_was_dated_hours_ahead_…`).
  `65501da` let it go, and so gave `clear` in a flood when the low readings were a history.
- **A timestamp that is ahead by up to `silent_after`** can bring an all-clear that much too soon (`a_timestamp_that_is_a_little_ahead_…`). Up to that reading, the log is that of a sound gauge that paused, which must have its all-clear.
  The gate is safe, since the follower's clock shows that the reading is from the future.
- **A dip that is sent again within the timestamp at which the river rose anew** (`a_dip_that_is_sent_again_…`), if both levels repeat exactly. It is the log of a river that dipped twice. The gate says `unknown`.
  To withhold that all-clear would be safer, but `one_gauge_cannot_speak_for_two` demands it of this very log.
- **A clock that is set back by over a day, into times that it has used, and then a history** (`a_forgotten_reading_…`) can give an all-clear and `clear`. With a memory of every reading the two could be told apart.
  With a bounded one, the only safe choice is to believe no low reading until the gauge is past its old time, which may be a year. The line was drawn at a day. In 1,200 such logs, of three days each and with a clock 37 hours ahead,
  2 had a false `clear` and 10 a false all-clear, where `65501da` had 2 and 111, and `01c2cc0` 76 and 337.
- **A low reading that was held back and is dated ahead** (`a_reading_that_was_held_back_and_is_dated_ahead_…`) gives an all-clear at once under a rule with no window and no hold. It is the log of a gauge that was silent while the river fell.
  `65501da` gives it too. The gate says `unknown`, unless that time is within a minute of the follower's.
- **A history just after a clock is set back into forgotten times** (`a_history_from_before_a_clock_was_set_right_brings_…`) ages the fresh rain, and the all-clear can come up to a window too soon.
  With the old readings forgotten, it is the log of two histories that overlap. The state waits, by the follower's clock.
- **A gauge whose clock is set back in a flood stays high,** and can make up an agreement (`a_gauge_that_came_down_after_its_clock_…`). This came with the fix, and is of the kind that makes 224 false alerts of `01c2cc0`'s 144.
  It is the log of A7, where the low readings are a history and the agreement must have its alert. So to undo it would bring back the worse bug.

A wild time in a flood, and then a backlog of over 40 readings from before seven or more silences, can give an all-clear too soon (`a_wild_timestamp_and_a_backlog_from_before_many_silences_…`), though in that test the gate does not say `clear`.
The flood's stretch is then the furthest of nine, and is dropped. It was so before the mend too. No mend was tried: joining it to its neighbour would make new readings look like copies, which can lose alerts.

Readings that come newest first can raise a false alert (`a_river_that_falls_slowly_…`, `rain_that_comes_newest_first_…`), since each step back is also followed as a clock that was set back. That is more frequent than under `65501da`.
It may well be mendable, and the tries above failed. A mend must first give the held-back readings a window of their own, in their own order.

Two more need an exact coincidence, and can give `clear` (`rain_that_looks_like_a_copy_is_not_aged_by_a_history_that_goes_on_…`, `a_tip_that_looks_like_the_end_of_a_whole_history_…`). Each is also the log of a plain history, which must leave a dry day `clear`.
A fresh reading with the very time and value of an earlier one can be missed by the ceiling if a history goes on at once from that very reading, or if it ends a whole history of a gauge that has not shared a timestamp before.
