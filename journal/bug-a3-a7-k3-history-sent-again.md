# A3, A7 and K3. History that is sent again gives `clear`, or an all-clear, in a flood

Status: partly fixed.

History alone gives no `clear` and no new all-clear in a flood any more, as far as a search can tell. It still can together with a gap in the log, a clock that is set back or far ahead, or a wild timestamp. And a flood that was dated ahead gets its all-clear late.

## How it showed

The gauge tells the truth and no node is at fault. At `01c2cc0` (A3), these logs ended in `clear` while the rule held. Each pair is minute:value, and those in italics were sent again.

| Rule | The log |
|---|---|
| A rise over 15 min | 12:2 28:2 44:1 *28:2* 60:2 |
| 30 mm in an hour | 0:0 10:0 20:32 30:0 *0:0 10:0 30:0* 45:0 60:0 |
| `hold = "10m"` | 0:1 15:1 30:1 45:4 *0:1 15:1 30:1* 50:1 55:1 |

And (A7, K3) at 3.4 m, one low reading from an hour before gave a CAP all-clear that `verify` passed, and the gate fell from `alert` to `unknown`.

## The cause

An old reading was counted at the newest time, so the level was taken to move on from it. A skip that landed on the newest time itself was not noticed, and the doubt after a skip ended with no hold.
A long jump back emptied the window, so the old reading was the newest and counted as sure.

## The fix

- A late reading takes its own place in the window.
- A high gauge remembers the latest time at which it was above `clear`. No reading from up to 20 years before that ends its alert.
- A window that a jump back leaves is kept. When the gauge is back at that time, the rules go on with whichever window gives the higher figure, and the window and the hold must pass before the gauge is low.

These depend on the log alone, so all followers and `verify` still agree. The follower's clock ends the *state's* alert in one case: the flood was dated over a minute ahead, and the gauge has since been low for the hold,
by a reading that is dated after the flood's arrived, and within a minute of that clock. A further flood before that date has its own alert.

## The test

In `field/tests/rules.rs`: `history_that_is_sent_again_shortens_no_hold_and_hides_no_rain_or_rise` and `a_low_reading_from_before_the_flood_gives_no_all_clear` fail with the rules of `01c2cc0`.
`no_part_of_a_history_that_is_sent_again_gives_an_all_clear_in_a_flood`, `history_that_is_sent_again_delays_no_alert_and_neither_does_a_clock_that_is_set_back` and
`a_flood_that_was_dated_ahead_holds_no_gate_once_the_clock_is_right_and_the_river_is_down` also fail with the first form of the fix. So does `history_that_is_sent_again_never_clears_what_holds` in `rivers.rs`, which
compares 3,000 logs with random parts of their history sent again against the same readings in order. It passed with 120,000 too.

The first cases of A7 and K3 were run again on four real nodes. The program of `01c2cc0` wrote the all-clear, and the new one stayed at `alert`.

`a_logger_that_sends_part_of_its_history_again_hides_no_flood` demanded `unknown` of a held rule and of a sum, both of which truly hold there. That was this bug. It now demands `alert` of both, which is as exact, and excludes `clear` as before.

## Attempts to break it

The first form refused only readings from up to a year before the one that *raised* the alert. A second reader broke it:

| How | What it gave |
|---|---|
| Two dips of a flood, each shorter than the hold, are sent again | An all-clear |
| The dry readings around a cloudburst are sent again | An all-clear, and `unknown` |
| A flood is dated a month ahead, and the clock is set right | `alert` for a month, which only a new bookmark ended |

By reading, so did a history of over a year, and one that had itself raised the alert. The second form was then searched with 60,000 disordered logs. It gave `clear` in 3, and an all-clear in 780, since a window that was filled from
part of a history counted as whole. With that mended, a further search of 30,000 found 1,710 in which the rule began to hold and the answer was only `unknown`, since the true window had been thrown away. Keeping it left 17.

A second reader then ran these rules and those of `01c2cc0` side by side on 270,000 logs of one gauge, against the same river under a true clock. The clocks were set back, set right, coarse or wild, and history was sent again.
Logs in order, with no timestamp twice, gave the very same alerts and states. The search and a reading of the code found four faults. Each is mended, and has a test in `rules.rs` that fails without the mend.

| How | What it gave | The mend |
|---|---|---|
| The clock is set back by a few minutes during a rise | An all-clear and `clear`, where `01c2cc0` stayed at `alert` | After a late reading, a whole window must pass from the next one in order |
| It is set back by more than the window, but by less than `silent_after` | No alert for a rise or rain until it was back at its newest time | Such a jump starts the window afresh too |
| The window with the lower figure was the true one | No alert for rain that it would have had later | Both are kept for a window's length |
| A gauge whose clock is still ahead sends history that bears the present time | `clear` in a flood, as at `01c2cc0` | The follower's clock ends an alert only `hold` and `silent_after` after the flood's last reading arrived |

The first form of the third mend lost a gap in the log when the windows changed places, which `a_gap_soon_after_a_history_counts_in_both_windows` shows. For the fourth, the two tests of a flood that was dated ahead now wait ten minutes longer for `clear`,
and the first demands `alert` until then.

After the mends the search has no `clear` and no all-clear in a flood for clocks that are set back, set right, coarse or ahead, or for history. Of 30,000 logs in which one timestamp in twenty is wild by up to five hours, 5 answers are `clear` where
`01c2cc0` rightly said `alert` (41 before), and 25 more are wrongly `clear` where `01c2cc0` did not say `alert` either. In those that were read, a reading with a wild time fell out of its true window, or looked like a copy. Logs with readings that were merely held back were
left out of the second count, since the true river there knows readings that have not arrived.

The change to `a_logger_that_sends_part_of_its_history_again_hides_no_flood` was checked: it demands one exact answer of each rule, as before, and never `clear`. The memory bound of 16,600 is stricter than the 18,000 of `01c2cc0`. It covers logs in order only.

A third reader searched 540,000 logs with the rules of `01c2cc0`, those before the four mends (`b5fab50`) and those after them. Three in ten had an agreement of two gauges among three, four in ten had gaps, and a third had a `silent_after` of an hour.
Clocks were also set back twice, or set back with history, and uploads overlapped. In all of a first 135,000 logs, and about an eighth of the rest, the memory also went through its stored form before every entry, which never changed an alert or a state.

The second mend had brought in a false all-clear, in 110 logs. A jump back to before the window's start, but by less than `silent_after`, began a window that counted as whole before the gauge was back at its newest time. Before that mend, such readings were late and cleared nothing.
One log also had a false `clear`. Such a window now cannot be whole until the gauge is back at that time, or, if the window that it left was not kept, until `silent_after` later. `readings_from_just_before_a_short_window_give_no_all_clear_in_a_flood` fails without that,
and without each of its three guards. It left 2 of the 110, both of an agreement with a hold, one with a gap and one with a clock that was set back. They were not traced. It brought in no `clear` in a flood and lost no `alert`. The earlier search still has its 5 and 25 answers.
The other faults that this search found are older, and are under "What is left".

That reader also judged the change to the two tests of a flood that was dated ahead, and accepts it. The first test was wrong to demand `clear` 15 minutes after the flood's last reading: a gauge that is still ahead and in flood, and sends history between two readings,
gives the same log at the same times. It still demands one exact answer at each step, and now has one step more. It does allow `clear` ten minutes later, which is a cost of the fix and is listed below. It left the moment open between minutes 115 and 125,
so `a_flood_that_was_dated_ahead_holds_the_gate_no_longer_than_its_readings_could_still_come` now demands the answer at every minute. The expected failure had to move too, or it would have failed for being early and not for its reading's three minutes of delay.

A fourth reader ran the same 540,000 logs with the rules before `c42c8e3`, those before the mend for a gap (`ad05edd`, told at the end), and those after both. A further 90,000 had timestamps in steps of five minutes, silences of up to five hours,
or history, and ended in five dry hours. While the rule truly held, neither mend brought in a `clear`, lost an `alert`, or left no alert document standing where one had stood. The 102 logs are gone. Ten still give `clear` where `01c2cc0` says `alert`,
as they did before: nine with wild timestamps, and one with a clock that was set right. In the 90,000, neither mend kept a gauge from ending at `clear`, and every gauge with a true clock did so, through equal timestamps, gaps and silences.
With coarse timestamps and history, 574 logs give `clear` where `01c2cc0` says `alert`, as they did before the mend for a gap. In the one that was worked through, the rounded times hide the rise, and `01c2cc0` had its alert from the copy.

Both mends err toward an alert. Of the 540,000 logs, 2,873 have an alert while the true river is clear that they had not before `c42c8e3`. All are of an agreement, toward which a gauge now counts for longer after a jump back.
For the mend for a gap there are 73. A few are of one gauge, whose rain after the gap now counts in full.

## What it cost

The bookmark has a second format. The first is still read: `a_bookmark_of_the_first_format_opens_with_nothing_lost` opens one that the program of `01c2cc0` wrote, with documents and entries waiting. An older program refuses the second.
A gauge that has jumped back holds two windows. After history or a late reading, an alert on a rise or a sum ends a window later, and a low gauge is `unknown` for that long. In 6,000 logs with history, a sum over 10 minutes raised 204 false alerts where it had raised 129. A flood that was dated ahead holds the gate for `hold` and `silent_after` after its last reading arrived. After a short jump back out of the window, the all-clear waits until the gauge is past its newest time, and 299 of 540,000 logs ended before a `clear` that they had had.
Where a log has readings out of order, `verify` may not derive the documents that an older follower wrote.

`memory_and_evidence_are_bounded` once allowed 12,000 bytes, before buckets held the readings at their two ends, and then 18,000. The rules take 16,500, so 12,000 cannot come back with this design. The test now allows 16,600,
and demands that the size stays the same to the byte when the gauges go on ten times as fast.

## What is left

A flood that was dated ahead has no all-clear document until that date. No fix is possible while documents depend on the log alone: a high reading at noon and then low ones from ten o'clock are the same log
whether the clock was set back or the logger filled in its morning during a flood. If the gauge's readings also arrive over a minute late, the gate stays at `alert` until then. That limit is chosen, since without it
a follower whose own clock had been behind would take history for the flood's end. Both have a `known_issue_a_flood_that_was_dated_ahead_…` test. Old floods that are raised again are in [A8](bug-a8-readings-logged-twice.md).

A gauge whose clock is ahead by over `silent_after` can still give `clear` in a flood, if it falls silent for that long and then sends history that bears the present time. The log and its arrival are then those of a clock that was set right
(`known_issue_a_gauge_that_is_an_hour_ahead_…`). The only other choice is to hold every flood that was dated ahead until its date.

These are open too, and no fix has been tried for them. Each has an expected failure in `rules.rs`, whose name starts with `known_issue_`. The first two are the same at `01c2cc0`.

| What it takes | What happens | The cause | The test |
|---|---|---|---|
| A history of over `silent_after` spans a gap | An all-clear too soon, while the gate says `unknown` | The fresh window knows nothing of the gap | `a_long_history_that_spans_a_gap_…` |
| A clock is set back, by however little, a flood follows, and an earlier reading is sent again | An all-clear and `clear` in the flood | That reading is dated after the flood's | `a_reading_from_before_a_clock_was_set_back_…` |
| A timestamp is wild | `clear` in a flood, as counted above | The reading falls out of its window, or looks like a copy | `rain_with_a_wild_timestamp_…` |
| A short history holds a rise and its end, and another gauge rises before the first is back at its newest time | A false alert of an agreement, since `c42c8e3` | The history raises the gauge again, and cannot bring it down | `a_rise_that_is_sent_again_with_its_end_…` |
| Every upload reaches back by more than the window | A rise or a sum is never `clear`, where it was at `01c2cc0` | Each upload is a jump back, after which a window must pass | `uploads_that_overlap_by_more_than_the_window_…`, for each |

One more of this kind is mended. A reading that was sent again just after a gap hid the gap, since the unbroken stretch began at that reading's time. That gave an all-clear and `clear` up to one reading too soon,
and in 102 logs of the search `01c2cc0` still said `alert`. After a gap, the stretch now begins only at a reading that is dated after the newest. `a_reading_that_is_sent_again_just_after_a_gap_does_not_hide_it` fails without that.
The price is that a gauge whose clock stands still is not low again after a gap until its clock moves.
