# A8. A reading that is logged twice raises a false alert

Status: [redesigned](../decisions/rules-on-log-time.md). What follows is true of the old rules, whose expected failures went with them. [The manual](../../docs/rules.md#what-no-follower-can-tell-apart) has the limits that remain.

## How it showed

At `01c2cc0`, 16 mm of rain that were logged twice gave "above 30 mm (32 mm)". And one old reading of a falling river, sent again, gave "The river is rising fast".

The first fix left more. A history raised its old floods again. A rise at the moment when a clock was set back had no alert, so that an agreement could get its all-clear too soon. And `verify` refused true documents of older followers.

## The cause

A reading that was dated before the newest was counted at the newest time, and every reading counted in full. The first fix knew a copy only while it was in the window, and took every other late reading for one that had been held back.

## The fix

[The rules now tell copies from new readings](bug-a3-a7-k3-history-sent-again.md#the-fix). A copy raises nothing, but counts against `clear`, since a fresh reading can look alike. A new reading that is a little late counts both at its own
place and as if it followed the newest. A history from further back than [the archive](bug-a3-a7-k3-history-sent-again.md#the-archive) raises no flood that it enters by that flood's very first reading, or in the middle, as long as its figure is no higher than it was.
A window outlives one timestamp that is far ahead. Within the archive, no old flood is raised again, and a new one has its alert whatever its date. `ad12451` had none for a flood that was dated within a forgotten one, and was no higher.

Rain that goes back by more than `silent_after`, but no more than the window, takes the window with it, moved back in time. If it was held back, all that is left in that window is dated within one window's length.
If the clock was set back, it fell within one, but for the pause at the jump, which no log shows. A first try gave such rain its own place if it filled a silence. That raised a false alert in `the_window_that_was_the_lower_…`, and was dropped.

A bucket can tip twice within one timestamp, and the two readings are then alike. Of those that repeat the reading just before them, only the window's largest is doubted. An alert needs the sum without it, and `clear` the sum with it.

`verify` also runs the rules of `01c2cc0` and `65501da`, which are kept in `rules/earlier.rs` and `rules/second.rs`, and those of `ad12451`, which are the present ones without the archive and its mends. It refuses a document of the first two that a copy tipped. It passes an all-clear that the present rules could give too,
and an alert if they find the gauge high, or would with tips that look alike.
Each figure in it must also be one that the present rules gave for that gauge's reading, with no history counted. That closes the agreement that passed with 36 mm for 24.
Of the rest it says `UNVERIFIED`, with exit code 3.

## The test

In `field/tests/rules.rs`, `a_reading_that_is_logged_twice_raises_no_alert` fails with the rules of `01c2cc0`. `history_that_is_sent_again_raises_no_old_flood`, the two `a_rise_at_the_moment_when_a_clock_is_set_back_…` and the two
`an_older_followers_…_is_verified` were expected failures. The last two now get what is derived from `verify`'s own `Deriver`, with the same logs and assertions. `an_older_followers_false_documents_are_not_verified`,
`a_long_history_raises_no_old_flood_…` and `a_logger_that_sends_all_its_history_each_time_…` are new.

Four more expected failures pass with the archive, with their logs and assertions: the seventeen floods, the flood within a forgotten one, the rain that was held back, and the figure in an agreement.
`an_older_followers_alert_among_forgotten_times_is_not_refused` has the log of the second, and demanded that the present rules give *no* alert there. It now demands that the alert be verified.
`an_older_followers_figure_that_counts_a_history_…` and `the_documents_of_rules_that_had_no_archive_…` are new.

The first case of rain was run again on four real nodes. The program of `01c2cc0` raised the alert, and the new one said `unknown`. The new `verify` refused the old program's false all-clear of A7.
It passed that alert of 32 mm, whose log is also that of two true tips.

## Attempts to break it

The [search of A3](bug-a3-a7-k3-history-sent-again.md#attempts-to-break-it) counts false and missing alerts too. With a right clock, history or overlap, no flood lacked its `alert`, and 404 of 4,000 logs had a false alert, where `65501da` had 1,816
and `01c2cc0` 2,540. Those that were read are of an agreement with a gauge that was kept high for safety. In 36,000 logs of an earlier run, every document that `earlier.rs` gave was the one that the source of `01c2cc0` gives.

Doubting every repeat was weighed and not taken. At 30 mm an hour, a bucket of 0.2 mm with timestamps in minutes would never have an alert.

A second reader set `verify` against the sources of both earlier versions, and broke it in three ways, which are mended:

- It passed an alert of `01c2cc0` for 36 mm, of which 12 were a history. That is now `UNVERIFIED` (`an_older_followers_alert_that_rests_on_a_history_…`).
- It refused an earlier follower's true alert at a reading that only *may* be a copy. That is `UNVERIFIED` too (`an_older_followers_alert_among_forgotten_times_…`).
- It refused documents that only `65501da` gave (`an_alert_that_only_the_rules_of_65501da_gave_…`, which was an expected failure).

On 6,000 logs of one gauge it then derived every document of both versions whose reading repeated no earlier one, and none that no version gives. So it did for those of `65501da` on 5,400 logs of the author's model, which has gaps and agreements.

That reader also checked the changed tests. The 13 former expected failures have their logs and assertions. The helper `verdict` is as strict, since it now takes only what `verify` itself would pass.
The moved mutant still takes out the demand for a whole window.

A third reader (a model) looked for false documents that `verify` passes, and found one kind. While a gauge was only kept high for safety, as after a flood that was dated ahead, any alert of an earlier version passed, even 36 mm of which 12 were a history.
That is now `UNVERIFIED` (`a_flood_that_was_dated_ahead_bears_out_no_older_followers_alert`). In 14,400 logs with wrong clocks and held-back readings, about 30 had an earlier version's document that passed and was false by the model's truth, before that mend.
The six that were read had a clock that was wrong unseen, or a rise across a silence, so that the present rules took the gauge to be in the same state. An exit code of 0 did not then vouch for an earlier version's figure. Now it does.

A fourth reader broke that mend. The same 36 mm passed if they came before the gauge had been low for a whole window. Now no earlier version's alert is borne out by a flood that is dated after its reading (`a_flood_that_was_dated_ahead_bears_out_…_before_the_gauge_is_down_either`).
A true one of that kind is `UNVERIFIED` too, unless the present rules give the same document. In 12,000 logs no document of either version was refused whose reading was no copy.

The third reader checked `an_alert_that_only_the_rules_of_65501da_gave_is_verified`. Its log and assertion were unchanged, so it was as strict as before. But it demanded only that the alert be derived, and passed on a mismatch of receipts. It now also demands the figure and the readings cited.

A fifth reader broke the fourth's mend with a rule of agreement. Only the flood of the gauge that gave the last reading was checked for its date, so the same 36 mm passed if another gauge completed the agreement. Each gauge's figure is checked now.
In 3,000 random logs of one gauge, wherever the present rules gave the same kind of document, that mend and the one for a step back together refused no earlier version's document, and only moved some to `UNVERIFIED`.

**A third reader got `clear` in a flood, from like tips that were dated over a minute ahead** and were followed by a window's length of dry readings that had been held back. No alert stood, so nothing kept the gauge high.
A time in the future was not remembered as one that the gauge had reached, and so the dry readings were taken for its present. Rain that is too much only with later rain was lost in the same way.
Such rain fell by the time that it arrived, at the latest. So after a new reading that is dated ahead, and that has rain in its window or a figure above the clearing level, no time is trusted until the window and the hold have passed since then (`Gauge::allow_for_flood`).
A later step back no longer shortens that wait. It bears only on the state, and can only turn `clear` into `unknown`.
`like_tips_that_are_dated_ahead_…` was the expected failure, and has the same log and assertion. It fails without the mend, as do `a_gauge_that_was_heard_before_such_tips_…` and `rain_that_is_dated_ahead_and_is_too_much_only_…`.

Its author set the mend against the rules without it. In 6,000 random logs of this kind, those said `clear` in a flood in 3,758, and the mended ones in none. In 24,000 logs with every kind of clock and logger, no document changed.
The answer changed in 266, always from `clear` to `unknown`, only for a gauge whose clock had been ahead, and never at the log's end. The 261 with a false `clear` were as many as before.

**A last reader got `unknown` for a year from that mend.** The wait was kept as a time by the follower's clock. If that was a year ahead, and the gauge's two minutes more, the wait outlasted the setting right of both.
A reading that is current by the follower's clock now cuts the wait to a window, a hold and a minute from then. `rain_that_was_ahead_of_a_follower_that_was_ahead_itself_…` fails without that.
That reader set the rules against those without either change in 16,800 random logs, with restarts, bookmarks of the earlier rules, catch-ups, and a follower's clock that was behind, ahead, or ahead together with the gauge's, by 90 s to a year.
No document changed, and no answer but from `clear` to `unknown`. Before the last change 33 logs ended in such an `unknown`, all with both clocks ahead, and after it none.
In 3,000 logs of steady drizzle, no answer changed for a gauge that was up to a minute ahead, or 90 s.

Another reader attacked that cut, by setting the rules against `edfd33b8` and against those without the cut. The follower's clock was set back and forward by 2 minutes to 5 hours, alone or with the gauge's, around floods of sums, rises and levels.
That was 30,000 random logs, 269,000 that were aimed at the cut, with rain dated ahead and then a step back, and 64,000 mutations of those in which the cut gave a false `clear`. None gave a false `clear` that `edfd33b8` does not give, so the cut stays.
But it does give back a part of the old fault, in one of the random logs and in about 2,200 of the aimed ones. That is [left](#what-is-left). No real processes were run for this.

## What it cost

A bucket that tips several times within one timestamp has its alert one tip later, and the gate says `unknown` for that tip. So it does if a clock is set back and the flood's reading repeats an earlier one exactly,
or if it is set back past the archive into an old flood, and the new one is no higher. More of the earlier versions' documents are `UNVERIFIED`, where their figure differs from the present one.
A clock that is set back within a long pause can raise a false alert for rain, since the pause is not seen. A reading of a falling river that was held back for some minutes can raise a false rise, as at `01c2cc0`: its log is that of a rise when the clock is set back.
A gauge whose clock was ahead can be `unknown` for up to a window and a hold longer, once it has been set right. One that is so nearly a minute ahead that only some of its readings arrive too early can be `unknown` for as long as it rains, where it was `clear` at times.

## What is left

Each has a `known_issue_` test in `rules.rs`. None in this list gives `clear` or an all-clear in a flood.

- **Tips that look alike.** 0:12 0:12 15:12 15:12 is 24 mm from a logger that doubles, which must raise nothing, and 48 mm from a bucket that tips twice, which must. Likewise 30.2 mm in like tips is 30 mm with one of them doubled.
  The log is the same, so no rule is right in both (`two_readings_that_are_each_logged_twice_…`, `rain_that_is_one_tip_too_much_…`). Only the gauge can prevent it, by giving each reading its own time.
- **Rain that is dated hours wrong** has no alert (`rain_that_is_dated_hours_wrong_…`). Its log is that of rain which did fall hours ago and was held back. The gate says `unknown`.
- **Rain that was held back for longer than `silent_after`** has no alert if the sum is too much only at its own place (`rain_that_was_held_back_counts_with_…`). That is also the log of a clock that was set back,
  of which `the_window_that_was_the_lower_…` demands that it raise nothing. The gate says `unknown`.
- **A history from before the archive, of more than 16 floods,** raises the oldest again (`a_history_of_seventeen_floods_that_have_left_the_archive_…`), and so can one that leaves out a flood's first reading.
  A flood that is not remembered must have its alert, so this is the safe side. It takes a history of over 960 readings under a rule on 1,024 gauges or more, and of over 300,000 under one on three, or one from before an upgrade.
  A new flood that is dated within one of those 16, and is no higher, has no alert until it is past its end, and the gate says `unknown` (`a_flood_has_its_alert_though_the_clock_was_set_back_into_one_that_…`). Only a memory with no bound could tell these apart. That was [weighed](bug-a3-a7-k3-history-sent-again.md#the-archive), and not tried.
- **A clock that is set back during a pause** hides the pause, so rain from both sides of it counts together, and can raise a false alert (`rain_from_before_a_pause_in_which_…`). It came with the sum across a jump.
  With no pause the log is the same, and the rain must have its alert. So this is the safe side.

**Rain that is dated ahead and raises no alert can still be `clear`, if the follower's clock then steps back** (`known_issue_like_tips_that_are_dated_ahead_are_not_clear_though_…`).
It takes a reading that was held back, and arrives while that clock shows about its time. That cuts the wait short, and the rest of a dry backlog then gives `clear` in the flood, as at `edfd33b8`.
Without the cut, a follower whose clock had been ahead says `unknown` until that wrong time has come. To measure the wait by the steady clock might serve both, and was not tried.

That `verify` refuses documents of an upgraded follower is [O17](bug-o17-true-alert-after-an-upgrade.md).

**A copy that follows a new reading of its own timestamp is counted again** (`known_issue_a_copy_of_rain_that_follows_a_new_reading_…`). A second reader met that in a history which also brought a reading that had been missing, and the alert said 95 mm for 92.
No rule is right in both of two histories with the log 100:1 110:10 120:1 100:1 110:15 110:10. In one the logger sends its history again with the missing 15, and 27 mm fell. In the other it sent each timestamp's first tip at once and the rest later,
and 38 mm fell. The times of arrival can be the same too, and a reading that is sent again has a new number. The rules take the safe side, which `tips_that_were_held_back_have_their_alert_…` demands. Only the gauge can prevent it, by giving each reading its own time.

Three mends were tried, for a reading that a waiting window already shows and that is unlike the one just before it. The first took it for a copy, the second did so only while the readings were just a little late, and the third only kept it out of that window.
Each cured the expected failure and passed the other tests of `rules.rs`. But in 2,400 random logs with shared timestamps, the gate then lacked `alert` at some reading of a real flood in 20, 16 and 10 logs where `edfd33b8` had it, and as many logs had a false alert as before.
A late or missing alert is worse than a false one, so none was kept.
