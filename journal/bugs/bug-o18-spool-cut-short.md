# O18. A spool's file that is cut short or removed loses its readings, with no gap and no word

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

`rot.py` at `71b611a`, with seed 62: four gauges of 120 whose `.entries` file was cut or removed lost up to 40 waiting readings. They signed no gap and said nothing. A fifth lost its file `unnumbered` as silently.
By hand: a gauge saved 3 readings, signed 40 more with no link, and was stopped. Its file was cut after ten slots. The next reading got number 11, which had been signed before. `ad12451` does the same.
P65 has a damaged spool cost a gap for just those numbers. The readings are gone with the bytes in any case, but nobody learns of it, and a rule on rain takes the rest for complete unless the silence was long.

## The cause

Only the last file's length showed the highest number that was signed. A first or middle file had later ones to show its numbers, and got its gap. The files `unnumbered` and `reserve` were likewise the only sign of their own rows.

## The fix

A second file now says what each of the three holds. It is written only after the rows are synced, and lowered before they are deleted. So a torn tail, a write that a full disk undid, or an old copy of the whole spool never claims more than is there.

- `progress` has the highest number that was signed. It is written before the input is acknowledged or the reading is sent, and before the old copy of a renumbered reading is blanked. A note once a second would miss the last readings before a power cut, which is when a file system gets repaired. Numbers up to it that have no slot, and that the log lacks, get a gap, and none is used again.
- `progress` also counts the unsettled slots, and a start says how many are gone. That covers readings that wait to be signed again, whose numbers the log has from elsewhere, so that no gap can tell of them.
- `awaited` lists the messages in `unnumbered`. Those that are gone are counted, named and noted in `skipped`, and the gauge exits with 1, as for other damage there. Nothing is given up while a bad sector may recover.
- `reserve-length` says where the reserve's synced records end. What is missing before that is named as damage.

A spool of an earlier version has none of these, and gets the first two from its files at its first start.

## The test

In `spool/tests.rs`, `a_file_that_is_cut_short_or_removed_costs_a_gap_for_just_its_numbers` cuts, empties and removes the first, a middle and the last file. Five more there cover readings that the log holds, renumbering, a full disk and `unnumbered`, and one in `reserve.rs` the reserve.
All seven fail when the new notes are ignored. `a_file_of_entries_that_is_cut_short_costs_a_gap_for_what_the_log_lacks` has a real gauge.

One test was changed. `the_rows_of_a_message_that_a_power_cut_tore_are_each_logged_once` made its torn write by cutting slots that had been synced and acknowledged, which is this very damage, and now earns a gap.
It now also puts back `progress` as it was before that write, as a true power cut leaves it. Its assertion is the same.
A fourth reader, a model that wrote neither, found the change right: `progress` is written only after the slots are synced, so no power cut leaves what the old test made. But the old story can come from a repair of the file system, and no test had it any more.
It is back as `the_rows_of_a_message_that_were_cut_off_after_their_sync_are_each_logged_once_behind_a_gap`. Each row is still logged once, and all that differs from the old assertion is the gap for the two numbers that were used.

With each sync of the gauge slowed by 60 ms, that reader had `a_file_of_entries_that_is_cut_short_costs_a_gap_for_what_the_log_lacks` fail in both of two runs, and `a_backlog_that_has_filled_the_disk_is_handed_in` in one.
Their helper `store_during_an_outage` killed the gauge once `backlog` counted the slots, which is before they are synced, noted or acknowledged. That left an old `progress`, or a `progress.part` where the test puts its own.
The helper now waits for the note too. No assertion, limit or workload has changed.

## Attempts to break it

The case by hand now logs a gap from 11 to 43, says so, and gives the next reading number 44. `rot.py` passes with seed 62, which first showed the bug, and with 31. `errors.py` passes with 62 and 31, and `blackouts.py` with 62.

The first form of the reserve's note held a lock through the reserve's sync, so the last sync at a stop waited behind one that hung. `a_gauge_syncs_its_reserve_before_it_ends` caught that, and the lock now covers the note alone.

`spools.py` with seed 62 once had a file logged twice, and passed with it and with 33 after other changes to the gauge. That is no cure: the same story was then run on 100 gauges at a time, and doubled the file on 7 with this fix and on 2 without.
In each of the 7, `ad12451` had been killed with its only bookmark unsynced. Three starts of the new program were each killed within their first few syncs, before any had written or synced that file, and the power cut then tore it.
That is [O11](bug-o11-file-logged-twice.md) in the earlier program's own write. A first start now makes two more syncs before it comes to the bookmark, so the trial meets it more often.
A start now syncs the bookmark before anything else, and `a_start_syncs_the_old_bookmark_before_anything_else` fails without that. Seed 62 doubled its file again just before the change, and passed with it.
That story on 100 gauges doubled 1 file before and none afterwards, which is too few to prove much.

With seed 34, `spools.py` failed `stays-up` for one gauge of 100, which logged all of its 899 rows once and then exited with 1. Its `unnumbered` had a record with zeros in it after three power cuts, which [O14](bug-o14-rot-among-unnumbered-rows.md)'s fix names as damage.
The new list named nothing. That alarm is needless for a file, which gives the rows again, and true for a pipe. It was left as it is.

A second reader killed 100 gauges at a random sync up to six times each, with and without a link, and with power cuts that tore what was not synced. Sixteen also had files of entries cut, emptied or removed.
No noted number got a second reading, no row was doubled, and there was a gap at least as long as what was missing. None of the other 84 lost a row or said that any was gone, and the 36 with no power cut had no gap.
With a second seed all that held but for one gauge, whose file was removed after a part of its pending read was logged. That part was doubled, which is [O16](bug-o16-failed-read-doubles-messages.md#what-is-left).

A later reader attacked the sync of the old bookmark with 200 real gauges on a file. `ad12451` was killed just before or after each of ten syncs in a row, and the new program at one of ten such moments of its start. A power cut then dropped what was not synced, and zeroed such a bookmark.
Four doubled rows, and all four were killed before the new program's first sync, which is left below. No other lost or doubled a row.

## What it cost

Each batch of readings, and each reading that is signed again, takes two more syncs before it is sent. A batch that waits for a first number takes one more, and so does each sync of the reserve. The spool has two more small files. `progress` has two more fields, which earlier versions ignore. A start takes up to three more syncs.

## What is left

A power cut can still tear an earlier version's unsynced bookmark, until the first sync of the new program's first start has ended. Nothing can come before that sync. To be sure, run `sync` after the earlier version has ended.
No fix is possible, since the bookmark can be torn before this program has run at all. What is left of it may be the same whether the earlier version had read this file or another, so the gauge reads the file from its beginning and loses no row.
`known_issue_a_power_cut_that_tears_an_earlier_versions_only_bookmark_does_not_have_a_file_logged_again` shows it.

If a file is lost together with the one that speaks for it, that much is a [lost spool](bug-g17-lost-spool.md). A note that the disk refuses does not hold up the readings, so it can lag behind them while that lasts.
