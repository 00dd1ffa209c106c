# G20. A kill in the middle of a write has a row logged twice, or leaves a false gap

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

`a_gauge_that_is_stopped_or_killed_logs_no_message_twice` once counted 902 entries for 900, on a machine with a load of over 100. That log was not kept. The test kills two gauges, each as soon as its segment grows.

A gauge of `ad12451` was then killed 200 times in that way, by a program on the same core that looked every 10 microseconds. Eleven kills left the segment ending at a page's end, within a slot.
The log had 12,012 entries for 12,001 messages: seven were logged twice, and four had a gap before them. With a look each millisecond, or from another core, no write was torn. That the 902 were two such kills is inferred.

## The cause

Linux may end a write between two pages if its process is killed. A slot has 192 bytes, so it is then cut after 64 or 128.

Cut after 128, most slots lack only their padding. The next start could not read such a slot, and so stored the message again. That write filled the padding with zeros, and the first copy was whole again.
Cut after 64, the slot was lost and got a gap, though its message came again and nothing was missing.

## The fix

A short slot is read as if it were padded, so a later write cannot change what it holds.

Slots are first written to the file `slots.part` and synced there, and that file is emptied once they are synced in their segment. A start finishes from it each slot that is unsound and above the highest number that was noted as synced.
No number is used again, and the draft of a write that is undone is removed first. At first only slots that crossed a page's end had a draft, which was not synced, so a power cut still left a gap.

No slot is written without a draft. If the disk has no room for both, the write is cut off again and made in halves, down to a page. If even that fails, the disk counts as full, and the rows wait as they do on any full disk.

## The test

`a_message_whose_slot_lacks_only_padding_is_not_stored_again` shows the first case. `a_kill_in_the_middle_of_a_write_leaves_no_gap` has a limit on file sizes end a real gauge's write at a page's end, and logs `gap 22-22` without the fix.
`a_power_cut_in_the_middle_of_a_write_leaves_no_gap_and_costs_no_row` ends a real gauge at the sync of its segment, and leaves only what was synced. It logs `gap 2-3` with the unsynced draft. `an_old_draft_brings_back_no_reading_that_was_signed_again` guards the other side.
`a_write_with_no_room_for_its_draft_is_made_in_halves_or_not_at_all` covers the full disk. The test that first showed it is unchanged.

## Attempts to break it

The same kills, 300 times, tore 16 writes of the mended gauge. Its log had each of 18,001 messages once, and no gap. `spools.py` then lost and doubled nothing with 150 gauges.
In `rot.py`, a segment that was cut off within a slot's padding now lost its later readings without a word, where that slot's gap had hinted at it. A start now names any cut within a slot (`a_spool_that_is_cut_short_behind_a_whole_entry_is_named`).
A third reader (a model) started crowds of gauges on one spool and one pipe, and killed them at random, and ran two gauges with one key on two spools. In six runs of each, every row was logged once.
Eighteen spools that `01c2cc0` left at a kill or a stop, with up to 5,000 readings, were logged in order and with no word of damage. No kill was aimed at a write.
A second reader of the synced draft ran `spools.py`, `brokers.py` and `errors.py`, and `spools.py` again with a first start of `edfd33b8`. All passed. With a first start of `01c2cc0` no row was lost.
Some files were then logged twice, since that version kept no bookmark, and about as many when `edfd33b8` followed it.

Another reader found three ways past the synced draft. Each is mended, and has a test that fails without that.

- A slot that lacked only its padding could be read, and so was not finished. A plain kill then had the spool called cut short (`a_write_that_is_finished_from_its_draft_leaves_no_sign_of_a_cut`).
- After a kill, a start removed the draft before it had synced the slots, which looked whole (`a_start_keeps_the_draft_until_its_slots_are_synced`).
- One failed read of the draft had it removed, and left a gap. It is now read again for a second (`a_read_that_fails_for_a_moment_at_a_start_does_not_cost_the_draft`).

That reader also did away with the write that had no draft. Simply to refuse it stopped a real gauge with 1,500 rows on a tmpfs that had 400 KiB free, where they take 282. In halves, all were logged.
With 60 KiB free, 300 rows no longer fitted, and with 64 they did.
`spools.py` was made to fail on any gap or word of damage. It passed with 100 gauges, and with 120 whose long writes ended with a full disk after a page, so that the power cuts fell among the halves.
Of 100 gauges on pipes whose syncs, writes or removals failed, none lost or doubled a row, or left a gap. One named damage to its reserve after a write had failed, though nothing was missing.
A write there that failed left zeros among the records, which passed for damage. With one such failure on a full disk, a real gauge logged all of 102 rows, named damage and exited with 1.
A mend had a write that is refused outright use no room, and that gauge then exited with 0. It is undone, as told below.

A last reader ran 90 real gauges on nearly full tmpfs disks, and aimed a kill at a call on the draft or the segment of each, which ended 67. No row was lost, doubled or split, but four gauges left a gap.
If the draft takes the last room, the write is torn at a page's end. After a kill just then, the next start had no room to finish that slot, and removed the draft.
It now empties the draft, which it has read by then, and writes the slot again (`a_torn_write_is_finished_though_its_draft_has_taken_the_last_room`, which fails without that). Those 90 gauges and 200 others then left no gap.
On disks of 256 to 1,300 KiB, with 4,400 rows in lots of 200, a gauge got just as far as one of `edfd33b8`. On a disk with 14 inodes it logged none, where that version logged 2,200 and then stopped too. With 16 both logged all.
`spools.py`, `rot.py` and `errors.py` passed before this mend. So did the first two after it, and 100 more gauges on pipes whose calls failed.

Another reader tried those last two mends with real gauges on pipes and pseudo-terminals. Thirty had a torn write and a draft in the last room, and then room, no room, a crash or an I/O error. None lost or doubled a row.
Those that got room without the draft left no gap, and 22 of the other 24 left a needless one. Twenty more had a write to the reserve fail, with none, half or all of its bytes on the disk.
That broke the reserve's mend. If the disk reported an error but had taken a record, nothing wiped it, and two gauges on terminals logged three rows again at their next start.
A second mend had a write use no room only if its place still read as zero. The twenty then logged each row once. `a_record_that_was_written_in_spite_of_an_error_counts_as_used_room` remains from it.

A further reader broke that too, since it looked only at the first byte. Sixteen real gauges on pipes and pseudo-terminals got 3 or 200 rows on a full disk, then room and another row, and were killed and started again.
While the disk was full, each write to the reserve reported an error. A preloaded library let none of it land, or all, or all with the file unreadable, or only what lay beyond its first page.
In that last case the twin of a long record was whole, and nothing wiped it: the gauge on a terminal logged its 200 rows twice. The other fifteen logged each row once. That a real file system fails in this way was not shown.
**Both mends of the reserve are undone,** since they only ended a false alarm. Every failed write counts as used room again (`a_failed_write_counts_as_used_room_though_its_first_page_is_blank`, which fails with the mends).
All sixteen then logged each row once, as they did with `edfd33b8`. One on a pipe named damage and exited with 1, in all three programs.
No record begins with a zero, since each begins with a newline. No power cut was tried.

## What it cost

Each batch is written twice, and takes one more sync before it is sent. A real gauge made 220 syncs for 40 single readings, its start included, where `edfd33b8` made 185. For a file of 3,000 rows it made 69, against 66.
The draft has 192 bytes for each reading, and the median of its sync was 0.8 ms on a virtual disk. No flash card was measured.

A disk counts as full about a page earlier, which is 21 readings, or one inode earlier, and takes more syncs just before that. A disk that fails the draft twice stops the gauge, as one that fails a slot does.

## What is left

An earlier version has no synced draft. If a power cut tears its last write, the new program finds that slot lost, and signs a gap. `known_issue_a_power_cut_in_the_middle_of_a_write_leaves_no_gap` lays that out by hand.
So it is if, after a torn write, the disk has lost the draft too, or fails it for over a second at the next start, or has no room for the slot even without it. A second crash just after a start has emptied the draft for room leaves the gap too.
What is then on the disk is what damage to a slot leaves. To cut that slot off would use its number again, and hide a true loss, since a port does not give its row again. A lost row is worse than a needless gap.

If the disk refuses a write to the reserve, or takes only a part of it, the next start can name its place as damage and exit with 1, though the rows were put there again.
`known_issue_a_write_that_the_disk_refuses_is_no_damage` shows the first, and `known_issue_a_write_to_the_reserve_that_fails_halfway_is_no_damage` lays out the second by hand.
Two mends for a refused write doubled rows and were undone. None was tried for a part. The place must stay among the used bytes so that it is wiped with them, since it may hold a whole record.
