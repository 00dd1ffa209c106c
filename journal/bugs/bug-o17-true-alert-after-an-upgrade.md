# O17. `verify` calls a true alert false, if its follower was upgraded shortly before

Status: [redesigned](../decisions/rules-on-log-time.md#verifying-documents). What follows is true of the old rules, whose expected failures went with them. A document of 0.1.0 can still be `UNVERIFIED`.

It is left only for a document of an old memory whose figure, or whose all-clear, the present rules do not give for that reading, and an alert that only an old memory raised gets no all-clear. Other true documents of an old memory can be left `UNVERIFIED`.

## How it showed

`restarts.py` upgrades a follower from `ad12451` on its bookmark, while 48 gauges send times with every kind of fault. At `97e458b`, `verify` exited with 1 for that follower's documents with seeds 33 and 35, and not with 34.
With seed 33 it was one alert of some hundreds, for 40 mm within ten minutes. P80 has `verify` accept every true alert. A second reader (a model) met the same with an all-clear on four real nodes, at index 502 for 501, and after the loss of `BOOKMARK.readings` too.

The first report had it that this gauge's clock was set back by 57 minutes, and that a follower which never stopped missed that rain. Its log was read again, and shows no such thing. Readings 114 to 182 are a history: the logger's last hour, with its times and values.
That flood had its alert at index 3475 and its all-clear at 4435. So the follower that never stopped was right, and the upgraded one raised the old flood again.

## The cause

`verify` runs each version's rules from the start of the log. An upgraded follower ran the present rules on what the earlier ones remembered, and one that lost its archive ran them without it. Neither memory is what the log gives. This came with the archive.

## The fix

Such a follower makes a new memory, by reading the log again from where it first started (`follow/rereading.rs`). The old one serves the log's head until the new one has caught up, so the state, documents and exports do not wait.
The bookmark keeps both, so a restart goes on from there. The follower holds the newest 32,768 entries meanwhile, since pages alone would never reach the end of a log that grows.
If 50,000 entries or fewer are left at a start, it reads those first, for 5 s at most, so that with a short log the old memory writes no document at all.

The entries that are read again give no documents, but for those that put right which alerts stand. For each subject, the new memory's last document goes out if it is an alert other than the one that stood, or an all-clear that is later than that one.
So after the loss of the archive nothing goes out, since the rules are the same. If an earlier version gave an all-clear that these rules withhold, their alert goes out again, under its identifier, since the next flood would otherwise have none.
An alert that stands and that these rules never raised gets a notice and [no all-clear](#what-is-left).
If they raise an alert of that subject later, that one's all-clear is the only one that follows. To cancel it at once was weighed and not built: these rules may say `unknown` just then, and a receiver would take that for an all-clear.

**`verify` also asks whether a document is true of its reading,** if no version's rules give it and a gauge of its rule has had a time that stood still or went back. That covers the old memory's documents while the log is read again,
and those of a follower that runs with `--from end` on an earlier version's bookmark, with no mark in any of them. It then says `UNVERIFIED`, and exits with 3.

- An all-clear must be one that the present rules could give at that reading, with their figure. It may name any earlier alert, but for that of another gauge.
- An alert must have the figure and the receipts that they give for that reading, and the figure must be above the threshold and no old flood's.
- An agreement may rest on any such reading of each gauge, if they find the gauge still high.

So an all-clear in a flood, an old flood that is raised again, and a changed figure are still called false. Nothing new is called verified.

A mark in the document, of what its follower lacked, was weighed and not built. It would cost no time. But the memory would still be wrong, as the repeated flood shows, and a forger could add the mark to turn a refusal into `UNVERIFIED`.

## The test

`a_follower_that_lost_its_readings_reads_the_log_again_and_its_all_clear_is_verified` in `cli/alerts.rs` has the log of the expected failure, with real nodes and the real `verify`, which refuses its all-clear without the fix. It also demands that no entry and no alert goes out twice.
`the_only_documents_of_a_log_that_is_read_again_put_right_which_alerts_stand` has the six ways in which the two memories can end, with a restart at each entry and a second loss on the way.
`a_flood_does_not_wait_for_a_follower_to_read_the_log_again` in `cli/alerts.rs` has nodes that never serve the log's start, and demands a new flood's document, `alert` and its export, and no second document afterwards.
`the_new_memory_catches_up_with_a_log_that_grows_during_every_page` demands the very memory of a follower that never stopped.
`restarts.py` passes with seeds 33 and 35.

`the_all_clear_of_a_follower_that_was_upgraded_and_knows_no_start_…` in `field/tests/rules.rs` was an expected failure. It has the same log and assertion, and also looks in the new list of documents that `verify` does not refuse.
`an_all_clear_from_before_the_log_has_been_read_again_is_not_called_false` in `cli/alerts.rs` has that log with a real follower whose nodes never serve the log's start. The real `verify` exits with 3, and with 1 if the figure is changed or a later alert is named.
`only_what_is_true_of_a_reading_is_restated_…` and `a_restated_agreement_rests_on_…` have what must still be refused.

## Attempts to break it

Its author upgraded real followers of `01c2cc0` and `65501da` on the 11,520 entries of seed 33, and stopped or killed each four times within 0.4 s of its start. Both ended with the high gauges and the `changes` of a new follower.
They exported no entry again, and wrote 101 and 30 documents to put right what stood, which `verify` passed. Each gave notice of two alerts with no all-clear.

A second reader broke that first form, which gave up the old memory at once. Until the whole log had been read again, a new flood had no document, a standing alert was `unknown`, and nothing was exported. The log is never pruned, so that could be days, which is worse than this bug.
The old memory now serves meanwhile. On loopback a debug build read 200,001 entries again in 0.9 s, which makes 13 minutes for each day of a log at 2,000 entries a second. A flood that waited at the start had its document after 926 ms before the mend, and after 39 ms with it.
Real followers of `01c2cc0`, `65501da` and `ad12451` were upgraded on that log while a gauge flooded, and each was stopped or killed eight times within a second of its start. A fourth had a disk that filled and was later given room, and was then killed.
All ended with the 13 documents of a new follower, and had exported every entry. The outside check's plan `upgrade` from `ad12451` passed with seed 91. No power cut and no thin link was tried.

That reader changed the helper of `the_only_documents_…` to the new calls. It has the same six cases and answers, and counts only the notices of a missing all-clear, since there is now one of the end too.

A third reader found that change as strict: it has the same cases, restarts and answers, and now checks the range that is left before each entry.

**That reader broke the handover: the gate could go from `unknown` or `alert` to `clear` with no new reading.** The new memory reads each entry long after it came, and so believed times that had been in the future then.
A dead gauge whose last low reading was dated an hour ahead was `clear` if that was read again an hour later. So was one that only the steady clock showed to be dead, and a flood that was dated ahead could be over.
The new memory now takes the old one's doubts (`keep_doubts_of`). `a_dead_gauge_whose_last_reading_…`, `a_gauge_that_is_dead_by_the_steady_clock_…` and `a_flood_does_not_end_because_…` fail without that, and so do the 3,000 random logs of `to_read_the_log_again_never_turns_…`.
No program in the project acts on `changes`.

A real follower read 64,000 entries again behind a link of 256 kbit/s, while a gauge sent ten readings a second. None of 550 looks at its state found it stale or `unknown`, and it wrote the same documents as one with nothing to read again, but for their receipts.
Another was killed 14 times within 0.6 s of its start, mostly with a torn file of readings or the bookmark from before that run. Both ended with the 36 documents and the `changes` of a follower that lost nothing. No disk really lost its unsynced writes.
The two tests in `cli/alerts.rs` had once taken over a minute on a very busy machine. That did not recur: they passed 63 times, up to six side by side on one busy core, in 14 s at most.

A last reader gave the handover 50,000 random logs, under rules of levels, rises and sums, and then 90 minutes of sound readings. No answer became `clear` or left `alert` before the old memory's did, and every gauge was `clear` at the end.
`a_follower_that_lost_its_readings_…` needed its 105 entries to be read again within the head start of 5 s, which a stalled machine could miss. It now waits for the follower's word before the history is logged, with the same readings and assertions.
A new last step keeps the head start under test: with new entries waiting, the follower must be through before it takes any, unless 5 s have passed. That step failed three times of three with no head start, and the test passed nine times, three side by side on three cores.

For a time, an alert that only the old memory raised got a late all-clear, at the next reading that could give one. That was broken three times, as told below, and was undone together with its tests, so those that are named below for it no longer exist.

The new check of `verify` had 5,400 logs of [the first model](bug-a3-a7-k3-history-sent-again.md#the-test), with a memory that lost its archive at every 61st reading and never read the log again. Of its 32,984 documents, 1,506 were not derived, and so had been refused.
944 of those are now `UNVERIFIED`. 529 are alerts with no flood in the model, and are rightly still refused. The other 33 are [left](#what-is-left). No all-clear was borne out in a flood of the model, but where it excuses a wild timestamp or the rules gave that all-clear themselves.
A first form, in which an agreement had to rest on the readings that the present rules cite, left 188.

`restarts.py` then passed with an upgrade from `edfd33b8` (seed 33) and from `ad12451` (seed 35). From `65501da` (seed 33) it failed, since `verify` refuses an alert that the old program wrote long before the upgrade. The `verify` of `edfd33b8` refuses it too.
That follower gave notice of three alerts that the present rules do not raise. It wrote two all-clears that no other follower has, for the rules of two of them, and `verify` called both `UNVERIFIED`. The third was not traced.

**A second reader broke that late all-clear: it could come in a flood.** The present rules raise no alert for two tips that look alike, and so know of no flood that a reading could be from before. Dry readings that had been held back then ended the old memory's true alert.
It now takes gauges whose times the gate trusts. `dry_readings_from_before_a_flood_do_not_end_…` fails without that. `an_alert_that_only_the_old_memory_raised_…` now gives the follower the time of each later reading, where it gave 0, and has the same assertions.
In 4,000 random logs of eight rules, with 40 minutes of wrong clocks and then 120 of right ones, no such alert was left standing. Real followers of `01c2cc0`, `65501da`, `ad12451` and `edfd33b8` were upgraded in a flood, and each wrote its one alert and its one all-clear.

That reader traced the alert of `65501da` with seed 33. **It was true:** 92 mm had fallen in the hour, but three readings first came within a history, and the old rules reached that sum only at a copy. `verify` refused every older document that a copy had tipped.
It now leaves such an alert `UNVERIFIED` if the present rules find its gauges still high (`an_older_followers_alert_that_a_copy_tipped_in_a_real_flood_…`). That was 6 of the 24 that it had refused in that run.
The other 18 are alerts and all-clears that a copy tipped with no such flood, as when an old flood is raised again. They are rightly not passed, so `restarts.py` still fails with an upgrade from `65501da`.

**That reader also broke the new check:** a forged all-clear of a low gauge could name the standing alert of another, and was `UNVERIFIED` and not refused. It must now name a reading of its own gauge (`a_restated_all_clear_cannot_name_…`).
Each digit before the receipts of a real all-clear was changed in turn, on real nodes, after times had been out of order. None of the 87 passed. Ten were `UNVERIFIED`, all in the references, which that message says were not checked.
That is judged a lesser fault than to call a true document false, since exit code 3 vouches for nothing, and the document must still be true of its reading.
The two former expected failures were checked. The first has the same log and demands the very same document, and the test in `cli/alerts.rs` shows that the new list is not refused. The second demands more than it did. Both are as strict.

**A third reader broke the mend of the late all-clear.** If the like tips were dated two minutes ahead, or more, the follower took the dry readings that had been held back for the gauge's present, and the all-clear came in the flood.
A gauge's last reading must now also be dated no earlier than the alert, as for any other all-clear. `nor_do_they_end_such_an_alert_if_…` has that log. The gate said `clear` there too, which is [mended](bug-a8-readings-logged-twice.md#attempts-to-break-it).
Before that mend, 20,000 random logs were also read with every alert of `01c2cc0` that the present rules lack taken for one that waits. Of the 7,853 that had one, 20 got its all-clear in a flood of the model.
All 20 had shared timestamps or a clock that was set back, and the gate said `clear` at that reading too. They were traced later.

That reader could not break the two mends of `verify`. The 5,400 logs with a lost archive give the same 944 `UNVERIFIED` and 33 left as before an all-clear had to name its own gauge, so no true document is newly refused there.
In 4,000 random logs, 9,390 older alerts that a copy had tipped were kept, and none was passed. They escape exit code 1 while the gauge is high, even if their figure counts copies.
`restarts.py` passed with upgrades from `edfd33b8` (seeds 41 and 42) and `ad12451` (44). From `65501da` (43) it failed at an alert that the old program raised from a history, which the `verify` of `edfd33b8` refuses too.

The change to the helper of `an_alert_that_only_the_old_memory_raised_…` is sound. The logs and the three assertions are the same. With the clock at 0, every later reading was minutes in the future, and the test demanded an all-clear from a time that the gate does not trust.
It no longer shows what a follower does whose clock is that far behind: that one then waited.

**A fourth reader broke the late all-clear once more, and it was undone.** The rule was for rain above 3 mm in ten minutes, clear at 1. Two like tips of 2 mm fell at minute 100, and 3 mm more at 109, dated 130. Dry readings from minute 101 on followed.
The all-clear came at minute 112, though the sum was above the clearing level until 119. An ordinary alert got none in that log, since it knows the latest time of its flood, and a withdrawn one knew only the first.
A missing all-clear is the safe side, so the old fault is the lesser one.
That reader also ran 24,000 random logs, of which 8,170 had a withdrawn alert, and 24 gave it an all-clear in a flood of the model. In 21 the timestamps were coarse, in two the clock jittered, and in one it was set back.
An ordinary alert that was put in its place had its all-clear by the same reading in all 24. So those are faults of the gauge's times that any alert has, and not of the late all-clear.

A last reader checked the undoing against `edfd33b8`. Of the late all-clear only the reading of the fifth format is left, and the expected failure is as it was. `restarts.py` passed with upgrades from `edfd33b8` (seed 51) and `ad12451` (52).
From `01c2cc0` (53) the bookmark opened, but `verify` refused an alert that the old program had written before the upgrade. With `edfd33b8` in the new program's place, the run failed at the same alert.

Another reader ran that seed again and traced it. **The document was false, so the refusal is right.** It is an all-clear of gauge 23 at index 1415, for 0.277 m, while the river stood at 5 m and the threshold was 3.
The logger was sending its history again, and `01c2cc0` took the copy of a reading from 22 minutes earlier for the present. That is [the old fault](bug-a3-a7-k3-history-sent-again.md), and no remainder of this one.
`restarts.py` takes every document of the earlier program for true, so it is bound to fail with one that has that fault.
`verify` stops at the first refusal, so the 207 documents that differ from the steady follower's were then checked one by one. It refused 54, and each was tipped by a copy of an earlier reading.
The alerts among them raise an old flood again, or have a figure that the distinct readings do not give. Many of the all-clears came in a flood. Others came when the gauge was low by its newest reading too, and are refused all the same, since a copy says nothing of the present. The README says so.

## What it cost

After an upgrade or the loss of the file, the follower fetches the log once more, and holds two memories until it is through. On a thin link it gives way to the log's head, so it may never be through. A start can take 5 s longer.
The file of readings is the new memory's, so the old one may forget its readings at each restart meanwhile. When the new one takes over, the state's `changes` can step either way. The follower keeps its doubts about each gauge's times, but not its trust. So a gauge can be `unknown` until its next reading, and a flood that was dated ahead, and was over by the follower's clock, is `alert` again until that clock shows it anew. The bookmark's fourth format has the start, and the progress. A fifth came and went with the late all-clear. It is still read, without the alerts that waited in it.

Once a gauge's times have been out of order, a forger can get `UNVERIFIED` in place of a refusal for a document that no follower wrote, if it is true of its reading.

## What is left

**An old memory can give a figure that the log does not,** and `verify` calls that document false, though the flood is real (`known_issue_an_alert_whose_figure_only_a_memory_with_no_archive_gives_…` in `field/tests/rules.rs`). That was 31 alerts in the search above, beside two all-clears.
The lone gauges' alerts that were read counted the rain of a reading whole, where the present rules count only its share in the window: 11 mm for 10.7. The all-clear that was read followed a wild timestamp, and came before the present rules could give one.
To pass any figure in a flood would end that for alerts. But an alert whose figure a forger has changed would then no longer be called false, which is a wrong answer of the same weight.
To hold the old memory's documents back was tried, and is the first form above. A mark that says at which indices the follower lost its memory would let `verify` derive them exactly. That changes the document, and was not tried.

**A true document can be left `UNVERIFIED`,** where P80 has `verify` accept it. The expected failures are `known_issue_the_true_all_clear_of_a_memory_with_no_archive_is_verified` and
`known_issue_an_older_followers_true_alert_that_a_copy_tipped_is_verified`, in the same file. Each demands that the document is among those that `verify` passes. An earlier version's document stays so for good.

An old memory writes documents until the new one has caught up. An earlier version did not note where `--from end` started, so on such a bookmark the rules go on with the old memory for good, and the service file in `deploy/` has that option.
Index 0 would bring back a flood that was dated ahead, which is what `--from end` is advised for. The oldest index in the windows would forget the earlier floods, which a history would then raise again. Neither was tried. Remove such a bookmark at the upgrade.

**An alert that the old memory raised, and the log does not give, gets no all-clear,** only a notice (`known_issue_an_alert_that_only_the_old_memory_raised_…`). A late all-clear was built, and undone since it could come in a flood.
The present rules know of no such flood, and so cannot tell which readings are from before its end.
