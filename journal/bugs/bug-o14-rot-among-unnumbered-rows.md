# O14. One rotten byte silently loses hundreds of a new gauge's rows

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

`rot.py` damages one file of a stopped gauge's spool. At `ad12451`, with seed 31, each of the 12 gauges of 120 that broke a check had the damage in `unnumbered`, which holds the rows that wait for a first number.
One changed bit cost up to 38 rows of 40, with no gap and no word.

By hand: a new gauge stored 300 rows and then 3, with no link. One digit of the first row was changed. The next gauge logged the 3, exited with 0, and deleted the file. `65501da` does the same.

## The cause

All rows of one read share a checksum. A record that fails it is passed over as if it were a torn end, wherever it is. Only a sector that cannot be read is reported, and keeps the file.

## The fix

Each record of `unnumbered` is written twice, and so is one in the reserve that has several rows. A record that fails its checksum is named, makes the gauge exit with 1, and is kept as a comment in `skipped`, where its values can still be read.
An append that fails is cut off again, so that it does not pass for damage.

A write that a crash tore is no damage, since its input has not let go of it. An empty file such as `unsynced-0-310` is named after each stretch while that is written, and one such as `unlisted-0-52` after its part of the list `awaited`.
Both are removed before the rows are acknowledged. Only such a file excuses a record.

## The test

`a_rotten_byte_among_the_rows_that_wait_for_a_first_number_costs_none_and_is_named`, and for the reserve `a_damaged_record_is_named_and_kept` and `a_rotten_byte_costs_no_row_of_a_read_that_has_several`.
The case by hand now names the damage and exits with 1.

## Attempts to break it

In `rot.py` with seed 31, no gauge lost more rows than the damage had hit. Three still broke `names-loss`, since their file was removed whole. That leaves what a new spool has, and so is a lost spool, which no gauge can name.
In a second reader's run of that seed, one zeroed sector cost 34 rows, which was named. A read's two records lay side by side, so a sector could hit both. Records longer than a sector now have a sector between them,
and `a_damaged_sector_costs_no_long_read_that_waits_for_a_first_number` shows that.
That reader ran `spools.py` with over 1,000 gauges. Two had a record torn by a power cut, named it and exited with 1, though every row came again from their files and was logged once. That breaks the script's check `stays-up`.

A third reader (a model) mended that. The file `awaited` then also said which stretches of `unnumbered` were synced. An unsound record outside them was torn before its input let go of it, so it was kept in `skipped` and not named.
Of 60 new gauges with no link and up to six power cuts each, two exited with 1 before, and none afterwards. `a_write_that_a_power_cut_tore_among_the_rows_that_wait_for_a_first_number_is_no_damage` also has rot before and behind such a tear, and in an earlier version's rows.
By reading, a power cut while the reserve was wiped gave the same false alarm. `reserve-length` now says that a wipe is under way (`a_wipe_that_a_power_cut_tore_is_no_damage`).

A fourth reader broke the first of those mends. If the same batch was zeroed in both `unnumbered` and `awaited`, its rows passed for a torn write and were lost without a word, where they had been named before.
A list that had damage of its own was made to excuse nothing. `rot_that_also_hits_the_list_of_the_rows_that_wait_for_a_first_number_is_named` fails without that. That reader only read the mend of the wipe, and found nothing.

Rot still went unnamed if the disk had refused a write of `awaited`, or if that was cut short between two records, since whatever the list lacked was excused. The empty files replace its stretches, so a file that is lost or refused can only have too much named.
`rot_among_waiting_rows_that_their_list_lacks_is_named` was an expected failure, and has the same input and assertion. The test of a torn write lays its tear out by hand, and now also lays the empty file that a crash leaves. Its assertions are the same.
`rot.py` and `spools.py` pass with seed 62.

A random search by another reader cut `unnumbered` at a record's end and garbled the end of `awaited`, and rows were lost without a word in 37 of 717 trials. The empty file now stands until the list is synced too, and damage to the list is named unless it is in a write that was under way.
`rows_that_are_cut_off_are_named_though_rot_has_hit_their_list_unless_a_write_was_under_way` fails without that.
That search had 6,000 pairs of faults in the two files: zeros, noise, a flipped bit, a cut, or none. The fourth reader's mend held in it, since with both files zeroed or garbled every loss was named. In all 70 losses were not, each with a file cut short.
Run again after that mend, it had one, with both files cut.

A later reader found that the empty file of any earlier crash excused all damage to the list, so that those two harms went unnamed again. The list now has empty files of its own, which take no further sync.
`waiting_rows_that_are_cut_off_are_named_though_their_list_is_damaged_too_after_a_crash` fails without them. The test of a write that was under way now lays the list's empty file, and has the same assertions.
The same search, on spools that began with a torn write, had 2,373 losses. All were named but 13, in which both files were cut.
In `spools.py`, made to fail on any gap or word of damage, 150 new gauges with no link had 157 power cuts with such a file standing. Each logged every row once, and named nothing.
So did 80 gauges that began as `edfd33b8`, and 100 whose syncs, writes or removals failed with a full or failing disk.
That reader found the changed test of a torn write as strict. The file that it lays is the one that a crash leaves, and it spans the write as it was meant, so the test still shows that rot behind the tear is named.

Two tests in `gauge_disks.rs` ran `backlog` as soon as `unnumbered` existed, and one failed before the file's first write. They now wait until `backlog` succeeds. A fourth reader found them as strict.
Its refusal in that instant is true, since nothing has been kept. The same count is awaited under the same limit, a refusal that lasts still fails the test, and no assertion has changed.

A second reader of the empty files checked the test of a torn write, which now lays the one that a crash leaves. Its assertions are the same, and that file is synced before the write begins, so it is as strict.
That reader ran `rot.py` on 120 spools and `spools.py` on 100, and on 100 more that `edfd33b8` had begun. All passed.

Another reader checked `rows_that_are_cut_off_are_named_though_rot_has_hit_their_list_unless_a_write_was_under_way`, which now lays the list's own empty file, `unlisted-…`, and found it as strict.
Its tear and both assertions are the same. That file is synced before the write begins, and spans only the torn part of the list, where the old one excused all of it.
`spools.py` with 100 gauges, `rot.py` with 120 and `errors.py` with 100 passed with those files.

## What it cost

Those rows take twice the room. Damage is named even if the other record has saved its rows, and so is a record that a power cut tore in the reserve, whose rows had left their input, or while a file is set aside for a bad sector.
Damage to `awaited` is named though no row may be missing. A torn record is also named if the disk refused the empty file, or if an earlier version left it.
A batch that waits for a first number takes two more syncs, and each wipe of the reserve one.

## What is left

If `unnumbered` is cut at a record's end or removed, and `awaited` loses its records of the same rows in that way, those rows are lost without a word.
The spool then has the very bytes that it had before they came, so no gauge can tell it from one that never got them. Any further file that spoke for them could be lost with them.
`known_issue_waiting_rows_that_are_cut_off_together_with_their_list_are_named` shows it.
