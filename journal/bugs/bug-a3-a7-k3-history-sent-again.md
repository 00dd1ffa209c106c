# A3, A7 and K3. History that is sent again gives `clear`, or an all-clear, in a flood

Status: [redesigned](../decisions/rules-on-log-time.md). What follows is true of the old rules, whose expected failures went with them. [The manual](../../docs/rules.md#what-no-follower-can-tell-apart) has the limits that remain.

History, overlapping uploads, gaps, wild timestamps and clocks that are set back by any amount give no `clear` in a flood any more, as far as a search can tell, but for logs that two histories share. [What is left](#what-is-left) has the proof for each.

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

- **`archive.rs` tells copies from new readings.** What may be a copy never brings a gauge down, and a copy raises nothing. Up to `ad12451` there was only `past.rs`, with a gauge's last 40 readings, the stretches of time that earlier ones covered,
  and its last 16 floods. [The archive](#the-archive) came later.
- **`track.rs` follows both readings of each jump.** The track that is left waits unchanged, which is right if a history follows. A copy of it is moved back in time and takes the readings as fresh, which is right if the clock was wrong.
  When the gauge passes the time that it left, the two become one, with the later gap, the shorter hold and the higher figure. So the result is safe for any mix of the two kinds, and a true history costs no wait.
- **`ceiling.rs` is that higher figure:** for each time, the most rain since or the lowest level since. Two are joined by taking the worse at each time, so an upload that repeats the last hour does not double it.
- A *new* reading that is out of order counts as a gap.

From the earlier mends it keeps that no reading ends an alert if it is dated before the gauge was last above `clear`. Documents still depend on the log alone. The follower's clock ends the *state's* alert in one case:
the flood was dated ahead, and the gauge has since been low for the hold by current readings.

### The archive

Five of the cases that `ad12451` left had one cause: after 40 readings it had to guess what was a copy. It believed a reading that was dated over a day back among forgotten ones, let a history age fresh ones that were dated there,
took a new flood for an old one, and dropped the ninth stretch of time.

- **Each rule remembers the time and a 16-bit hash of the value of 2²⁰ readings,** in equal shares, and at least 960 for each gauge. More than four rules share 2²² readings. Two values that collide at one timestamp look like a copy, which is the safe side. The silences are read from it too.
- **Past that bound it takes the safe side.** No stretch of time is dropped any more. A reading that is dated in one never ends an alert, and counts as a gap, so no history can age it. The bound thus costs time, but gives no `clear` and no all-clear.
- **It is kept in a file beside the bookmark,** which gains records before each bookmark is written, and loses others only afterwards. The bookmark has each gauge's count and a checksum. So a file that is ahead does no harm,
  and one that is lost, damaged or another bookmark's is noticed, and its readings count as forgotten.

A set on the disk with no bound was weighed and not built. The loop that runs the rules would have had to wait for the disk, a full disk would have changed documents, and a stolen key could have filled it. A follower with no bookmark and `verify` would have needed one too.
No heuristic could be deleted, since `verify` must still derive the documents of `ad12451`. But only `verify` runs `Past::guess` now.

Four smaller mends came with it.

- **Readings that come newest first** (`backlog.rs`). No clock is set back at each reading. So from the second step back in a row they have a window whose time runs backward, and they join the track that they went back from.
  That window is what the try below lacked.
- **Rain that looks like the first reading of a history, or has the time of the last new one,** may be fresh. The window's largest counts against `clear` until new readings have aged it.
  A history that begins where the last one did is exempt, or a logger whose first reading was a cloudburst would never be `clear`.
- **A flood that was dated up to a day ahead** holds the gate only until new low readings have kept pace with the follower's clock for `silent_after`, to within a tenth of that and a minute, with none dated ahead.
  To be fooled, the clock must still be ahead, and the logger must send no fresh reading but a backlog, at the speed at which it was made and late by just the clock's error. That is the held-back reading that is dated ahead, below.
- **Rain that goes back by no more than the window** counts with the rain before the jump. [A8](bug-a8-readings-logged-twice.md#the-fix) has that.

## The test

`field/tests/disorder` has a model of the truth that shares no code with the rules: a river, six kinds of clock, and three kinds of logger, with gaps, holds and agreements. It demands no `clear` and no all-clear in a flood,
a document for each `alert`, an `alert` for each flood under a right clock, and `clear` in the end. It excuses an all-clear in the two cases below that no rule can tell apart. CI runs 2,700 logs, and `TIDEWATCH_WORLDS` sets more.

Eleven expected failures of this bug and of [A8](bug-a8-readings-logged-twice.md) in `rules.rs` now pass with their logs and assertions as they were, and so do all the tests of the earlier mends.
The first case of A7 was run again on four real nodes: `01c2cc0` wrote the all-clear, and the new program stayed at `alert`. It opened the bookmarks that both earlier programs had written there.

With the archive, twelve more expected failures of the two bugs pass with their logs and assertions. The tests' helpers now carry the archive across the restart that they make at each reading, as the file does.
`a_power_cut_at_any_step_changes_no_document_…` and `a_file_that_is_lost_or_damaged_…` in `follow/archive.rs` test that file, and `a_restarted_follower_still_knows_each_reading_…` does so with real processes.
The tests whose names have `left_the_archive` go past its bound. On four real nodes, a clock was set back by 90 hours, a flood came, and an old reading was sent again. `ad12451` wrote an all-clear, and `verify` now calls that `UNVERIFIED`.
The new program wrote none until a new low reading came, whether it had read the whole log or had taken up the bookmark of `ad12451`.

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

A second reader (a model) wrote another model, whose truth is the logged readings at the times when they were made. It has gauges that report every 2 s to 5 minutes, five kinds of clock and eight of logger, four of which hold readings back.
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
- **A history just after a clock was set right** was mended only by [the archive](#the-archive).

The ceiling that is built in one pass was set against the one before it on 4,800 logs, and no document or state differed.

That reader also tried to end the false alerts of readings that come newest first, by beginning an empty window at the second jump back in a row. For all rules it ended 9 false alerts and lost 10 true ones, in 4,800 logs.
For rises alone it brought the 57 down to 42. But in 5 of those 1,500 logs the gate then lacked an `alert` in a true flood, which a false rise had happened to raise. So neither was taken.

A fourth reader broke the mend for a wild time ahead in two ways.

- **One held-back reading before the wild time** hid the start of the silence, and the all-clear again came five minutes after 35 mm. A step back now counts as such a start too, and `a_wild_timestamp_among_readings_that_were_held_back_gives_no_all_clear` fails without that.
  Against the rules before it, 18,000 logs of the first model and 12,000 of the second had no new `clear` or all-clear in a flood, and lost no `alert`. In the first model one more log had a false alert.
  In the second, `verify` derived every document of `01c2cc0` and `65501da` whose reading was no copy. In about a third of those logs the memory was also stored and read back at each reading, which changed no document or state, and `verify` derived the same documents.
- **More than eight stretches of time** make the rules forget the silence. That was mended only by [the archive](#the-archive).

A fifth reader ran the rules with and without that step back on 3,000 random logs of one gauge (a sum, a held level and a rise), with held-back readings and times up to 500 minutes ahead.
No state became `clear`, and no `alert` was lost. In 14 logs an alert document was not issued, and the gate said `alert` at that reading. The cost is on the safe side: in 527 logs some `clear` became `unknown`, and in 253 it became `alert`, with an all-clear that was put off.
In 47 logs the state still differed after 175 minutes of low readings in order. In the four of those that were read, a gate that had been `clear` for a while turned `unknown`.

The archive's author ran both models again, with a clock that is days ahead added to the second. These are the logs with such an answer, among 18,000 of the first and 5,600 of the second.

| | `01c2cc0` | `ad12451` | With the archive |
|---|--:|--:|--:|
| `clear` in a flood | 763 and 129 | 0 and 72 | 0 and 71 |
| An all-clear in a flood | 3,207 and 786 | 2 and 223 | 2 and 223 |
| A flood with no `alert` | 4,504 and 906 | 1,245 and 313 | 1,182 and 255 |
| A false alert | 7,824 and 177 | 2,565 and 134 | 2,131 and 126 |
| Not `clear` in the end | 3,771 and 256 | 1,921 and 268 | 1,921 and 268 |

No log had a `clear` in a flood where `ad12451` had none. One had such an all-clear, from a held-back reading that was dated ahead. Nearly all that are left in the second model have a clock that steps forward or is coarser than the window, and none a right one.
Single logs did get worse in the other rows: 40 lacked an `alert` at a reading where `ad12451` had one, and 63 had a false alert where it had none. Of those that were read, the first had mostly had it from an old flood that was sent again, and the second were rain that now counts across a jump. Those with an agreement were not read.
Where nothing is sent twice, the first model's false alerts went from 509 to 512, and its missing ones from 448 to 424.
With shares of only 64 readings (11,800 logs), and with the archive lost at every 61st reading (9,000), there was no new `clear` or all-clear in a flood either. `verify` refused no document of `ad12451` in the second model.

The search broke the first form of the window for readings that come newest first: the rain from before the outage no longer counted, and 8 of 700 such logs lost an alert. They now join that track however late they are, and it is 2.

A second reader of the archive gave one rule 2,040 readings from each of 4,000 gauges, 2 s apart, in a test with no nodes. The rule was `clear` at twice its bound. That and a reading of the code found four faults, which are mended:

| How | What it gave | The mend |
|---|---|---|
| A start with a full file of 212 MB, and its shortening | 555 and 660 MB of memory at the peak, where the documents said about 110 | The file is read a chunk at a time, and it is 115 and 129 MB. The start takes about 3 s |
| The disk refuses records for half an hour | Each try, 5 s apart, encoded the whole archive on the loop that issues the state: 0.9 s and 100 MB | The task that writes does that, and the loop takes 7 ms |
| The disk has no room for a copy of the file | It was never shortened, and so grew without end | It is shortened in place (`the_file_is_shortened_with_no_room_for_a_copy_…`, which also tears that at random sectors) |
| A rule for each of 4,000 gauges, as their own thresholds need | 22 MB each in the end, which is 88 GB by arithmetic | All rules share one bound (`a_rule_for_each_gauge_remembers_no_more_…`) |

The first two were measured by hand in a debug build. Their tests came later: `a_long_file_is_recalled_and_shortened_in_little_memory` and `a_try_to_write_the_file_costs_the_loop_…`. Five real followers on four nodes then read 9,500 readings of one gauge, with floods and histories, which is five times its share.
One was killed again and again within a second of its start, and one had its bookmark on a disk that filled, and was later given room. Both wrote the 99 documents of the one that started at index 0, and `verify` passed them.
The one that was upgraded from `ad12451` and the one that had lost its file each wrote one all-clear late, which `verify` refused. That is [O17](bug-o17-true-alert-after-an-upgrade.md).
That reader read `note_pace`, `carry_rain`, `go_backward` and `Tally::forget`, found no way to a false `clear` beyond those below, and ran no search of them.

That reader also checked the changed tests. The twelve former expected failures have their logs and assertions. The helpers that carry the archive across a restart are as strict, since they still store and read the rest, and the file has tests of its own.
`an_older_followers_alert_among_forgotten_times_is_not_refused` is stricter, since it demands that the alert be verified. No test of that log reaches `UNVERIFIED` now, but `the_documents_of_rules_that_had_no_archive_…` does.

A third reader of the archive ran both searches again, and read the shortest forms of the logs that had got worse, but for those with an agreement, and those of the first model with a wild clock.

- **The one all-clear** came from a held-back reading that was dated ahead, which is below. The flood before it was dated at the very time of a forgotten one, so `ad12451`, as its code reads, raised no alert that it could have ended.
- **The lost alerts** that were read in full began with an earlier flood that was dated ahead, which `ad12451` still held. `note_pace` now ends that, and the later flood had its own wild time, or a reading that looked like a copy. In none did the gate say `clear` where `ad12451` did not.
- **The false alerts** of sums were all rain from both sides of a pause in which the clock was set back. [A8](bug-a8-readings-logged-twice.md#what-is-left) now has that, with an expected failure.
- **One kind of false rise was a regression, and is mended.** A level that came newest first was set against the line between its two neighbours, which passes it by. It is now tested in its own place (`a_level_that_comes_newest_first_is_not_set_against_…`).
  The log that showed it still has a false alert, from two such levels within one coarse timestamp, whose order it cannot show.
- **`carry_rain` could lose a reading, which is mended.** After a jump of whole buckets the last rain was moved to the very time of the next, and if they were alike, one was taken for a double (`rain_that_is_like_the_last_before_a_clock_was_set_back_…`).

With both mends, the logs that lack an `alert` are 1,173 and 255, those with a false one 2,131 and 125, and the other rows are as they were.
`Tally::forget` held in 1,000 rounds of random stretches (`whatever_is_forgotten_stays_within_a_few_stretches`). `note_pace` had only those two searches and a reading, which found no way to `clear` but the one above.
`fill_holes` and the shared bound were only read, and run in `restarts.py`. A sector that could not be read stopped every shortening until the file was removed.
A fourth reader mended that: its chunk is now written over or cut off, like any that is not needed (`a_sector_that_cannot_be_read_…`, which fakes the error).

That reader also gave a rule of rises 3,000 random backlogs of three to five levels after a silence, in order and newest first. In order, 1,799 had an alert. Newest first, 107 lacked it and 284 had a false one.
**The mend of the false rise made that 150 and 123, so it lost true alerts.** A level that came later moved the line for those before it, which were not tested again. They now are, and it is 84 and 127 (`a_level_that_comes_newest_first_shows_the_rise_…`).
The mend of `carry_rain` held for a jump of each whole minute of the window, with rain that was alike and with rain that was not (`rain_on_both_sides_of_any_jump_…`).

A fifth reader found that to test every later level again raised a second alert for a rise that had had its all-clear, if low levels from before it then came newest first (`low_levels_that_come_newest_first_…`).
If a later level has risen already, only the newest and those that were logged after it are now tested again. That search gives the same counts.
To leave out instead each level that had already risen was tried, and lost 132 true alerts. That reader only read the change to `fill_holes`, and found no fault.

**A sixth reader confirmed that this mend lost an alert:** that of a rise which only late levels show, if another rise of the same window had had one. That reader also gave four rules of rises 20,000 random logs, each once in order and once with up to four levels held back and sent newest first.
From the last late level on, the gate never said `clear` where the log in order gave `alert`.

That is mended. The later levels are parted into rises wherever the figure has been down for the hold, and only a rise in which a level had already risen is left out. `a_rise_that_only_late_levels_show_…` was the expected failure, and has its log and assertion.
Four rules of rises were each given 20,000 random logs with two to four levels held back and sent newest first, beside the rules of `edfd33b8`. Logs with fewer alerts than they have in order went from 16,772 to 16,496. These logs have several short rises in a window, and late levels that show several raise one alert.
Logs with more went from 6,942 to 6,947. The one that was read had its further alert for a true rise, after a ripple that the late levels had hidden. No state became `clear`, and none ceased to be `alert`.
In 7,200 logs of the first model no document or state differed, and 5,600 of the second had the same counts of false and missing answers.
`verify` runs the rules of `edfd33b8` too, for rises alone, and refused none of their documents in those 80,000 logs (`the_documents_of_rules_that_missed_a_rise_…`). That costs it a second archive for such rules.

**A rise out of a silence lacked its alert if more than a window of its backlog came newest first.** The oldest levels joined no window that had the reading from before the silence, and so the line between them was never drawn.
To draw it at each late level was tried on 80,000 random backlogs of 3 to 29 levels. It took the logs that lacked an alert from 4,751 to 354, but those with a false one from 1,926 to 2,403, since the next level can move that line. So it was not taken.
The line is now drawn once, at the first new reading that is later than the whole backlog (`a_rise_out_of_a_silence_that_a_long_backlog_shows_…`). With such a reading added to each of those logs, 20,054 had an alert in order.
Newest first, 4,738 lacked it under the rules of `edfd33b8`, and 424 do now. The logs with a false alert are 1,929 under both. The 424 were not read. The two models and the search above gave the same counts again.

**A second reader broke that under `agree`.** The gauge went high at the end of its backlog, and so agreed with a rise that was hours apart from its own. In 4,000 random logs of two gauges, it gave 51 more of the 85 true agreements their alert, but took the false ones from 36 to 169.
So the line is no longer drawn where two or more must agree, and the counts are those of `edfd33b8` again (`rises_out_of_silences_that_were_hours_apart_do_not_agree`). For one gauge, 15 of 969 true alerts were missing where 489 had been, with 71 false ones under both.
But if a current reading came after every sixth or third of the backlog, 489 and 603 were missing, for 552 and 639 before, and there was one more false alert.
In all 24,000 logs, a restart after every reading changed no document, no state became `clear` or left `alert` before that of `edfd33b8`, and `verify`'s rules refused none of that program's documents.

**A seventh reader attacked the shortening in place, and broke the mend for a bad sector.** 150 random files had stale records, twins, noise and any order. Each read and write of `fill_holes` failed in turn, sectors were torn at random, and the torn file was shortened again.
Of 1,851 runs, 441 lost needed records, all of them where one read of the first pass had failed. The mend took that chunk for dead and destroyed it, though the next read would have succeeded. No other failure, and no tear, lost any.
The follower still has those readings in memory. So if a shortened file has fewer, it now appends them all again with its next bookmark (`records_that_a_shortening_cannot_read_are_written_again`).
If it ends before that, within 5 s or at its very last bookmark, the next start names the loss and reads the log again.

Sixty real followers on four nodes then started on a file that was due to be shortened. Each of their 23 calls on it failed in turn, or was half done when the process was killed. Before this mend, five found the file damaged at their next start, each after one failed read.
With it none did. Both times, all wrote documents for the same indices as a follower that was left alone.
A second reader of that mend added a test of a real follower whose file is zeroed while it runs, `a_follower_writes_again_the_readings_that_a_shortening_…`. It fails if the follower's loop ignores the loss.

The seventh reader also ran each test of the archive's file with its fix taken out, and each failed: with the file read whole at a start, shortened by way of a copy, encoded on the loop, bounded for each rule alone, or left as it is at a failed read. All but the copy are planted bugs in `mutants/gates.toml`.

A further reader set the rules against those of `edfd33b8`, once a rise out of a silence had ceased to be a vote. In 5,600 random logs of one gauge, with seven kinds of clock and eight of logger, both had a false `clear` in 71, an all-clear in a flood in 223, a missing alert in 255 and a false one in 125.
At no reading were the present rules the worse, a restart changed nothing, and `verify` refused no document of `edfd33b8`.
In 12,000 backlogs that came newest first under a rule of agreement, both had the same numbers of false and missing alerts. In 12,000 of one gauge, the present rules lacked 1,107 true alerts where those lacked 1,680, and had 188 false ones for 186.

## What it cost

The bookmark has a fourth format, and a file beside it. The first three are still read, and an older program refuses the fourth. A full archive took 22 MB of memory for a rule on three gauges, and 115 MB with all else for one on 4,000.
The file has 26 bytes for each reading, and grows to twice what is needed. A reading takes up to 1 µs more, and up to 5 µs more from a stolen key.
In the bookmark, a gauge in order takes 13 bytes more than before, and `memory_and_evidence_are_bounded` is unchanged. One whose times jump about takes up to 80 kB for each rule.

- After a clock is set back, an all-clear waits for a reading that is no copy. Among forgotten readings it waits until the gauge is past them, however long that is, and the gate is not `clear`. `ad12451` waited a day at most.
- After an upgrade, or the loss of the file, the rules [read the log again](bug-o17-true-alert-after-an-upgrade.md). Where they cannot, all but 40 readings are forgotten, so the first history gives `unknown` for a window and the hold. A logger that keeps sending more than its share again is never `clear`.
- So with a clock that is set back and no history, a gauge stays high for longer, and there are more false alerts: 224 of 2,000 logs, where `65501da` had 184 and `01c2cc0` 144.
- After a wild time ahead, or a backlog that spans a silence, an all-clear can wait for one more window and hold.
- Overlapping uploads can give `unknown` below the threshold, by the largest reading at their ends.

## What is left

Each has a `known_issue_` test in `rules.rs`, and is a log that two histories share, whatever is remembered. In the first two the rules take the safe side.

- **A flood that was dated ahead has no all-clear document until that date** (`a_flood_that_was_dated_ahead_gets_…`). A high reading at noon and then new low ones from ten o'clock are the same log whether the clock was set back,
  or the logger filled in its morning during a flood. Only their arrival differs, and documents must depend on the log alone, or `verify` could not derive them.
- **That gauge can make up an agreement meanwhile** (`a_gauge_that_came_down_after_its_clock_…`). It is the same log, and if the low readings were held back, the agreement must have its alert. This came with the fix, and to undo it would bring back A7.

In the others the safe side would fail a sound gauge, and a test demands the answer that it needs.

- **A timestamp that is ahead by up to `silent_after`** can bring an all-clear that much too soon (`a_timestamp_that_is_a_little_ahead_…`). Up to that reading, the log is that of a sound gauge that paused,
  whose all-clear `the_rules_agree_with_a_simple_implementation` demands. The gate is safe, since the follower's clock shows that the reading is from the future.
- **A dip that is sent again within the timestamp at which the river rose anew** (`a_dip_that_is_sent_again_…`), if both levels repeat exactly. It is the log of a river that dipped twice. The gate says `unknown`.
  To withhold that all-clear would be safer, but `one_gauge_cannot_speak_for_two` demands it of this very log.
- **A low reading that was held back and is dated ahead** (`a_reading_that_was_held_back_and_is_dated_ahead_…`) gives an all-clear at once under a rule with no window and no hold. The gate says `unknown`, unless the reading arrives at about the time that it bears.
  Then the entries, and the times of their arrival too, are those of a sound gauge that was silent while the river fell, for which `the_rules_agree_…` demands the all-clear and `clear`.
  To wait for a second reading would not help, since a logger can hold back any number.
- **Fresh rain that repeats readings from the middle of a history, in their turn,** is missed, and the gate can say `clear` (`rain_that_looks_like_the_middle_of_a_history_…`). So is rain that looks like the reading at which the last history began too.
  Both are the log of a plain history, and `a_logger_that_sends_all_its_history_each_time_…` demands `clear` of one that has two such readings.
  To count just one from anywhere would pass that test, but such a logger would never be `clear` again after a cloudburst.

**A rise out of a silence can depend on the order of its backlog.** The level at a window's start is read from a line between the two readings around the silence. If the backlog comes newest first, each reading moves that line, and an alert cannot be taken back.
In one history the backlog ends at some level and the gauge then drowns, so an alert that rests on the line to that level is due at once. In the other an older level follows, and shows that the river rose slowly. Up to that level the log is the same, so no rule is right in both.
Within the window of the backlog's newest level the rules raise the alert, which can be false (`known_issue_a_slow_rise_out_of_a_silence_…`). Further back they wait for the gauge's next reading, and the gate says `unknown` meanwhile (`known_issue_a_rise_out_of_a_silence_…`).
Each of the two has the other's fault if it is changed, as the try above shows. In the search, 2 in 100 of the true alerts were still missing after that next reading. Their cause was not traced, and no further mend was tried.
Half or more are missing if current readings come between those of the backlog. Where two or more gauges must agree, such a rise is no vote, since an agreement goes by the log's order and not by the gauges' times (`known_issue_rises_out_of_one_silence_agree_…`). To count it was tried, and gave more false alerts than true ones.
