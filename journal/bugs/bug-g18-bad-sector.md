# G18. One bad sector stopped the gauge at every start, and waiting rows were dated late

Status: partly fixed.

## How it showed

Both were found by reading. With EIO injected into the reads of a segment, `01c2cc0` ends with that error and hands in nothing. Rows without a time that waited in the pipe behind 256 others got the time at which they were read.

## The cause

Any failed read ended the gauge, though a slot that reads back wrong only costs a gap. And it read no more than 256 rows ahead of a spool that took none.

## The fix

A slot that cannot be read is tried again for 5 s, while new readings are stored. It then counts as damaged, but only if the disk still takes a write: a gap cannot be taken back, and a disk that has failed as a whole may return.
An append that fails with EIO goes into a new segment. A note, marks or a place in the input that cannot be read count as none.

A new spool [puts rows aside](bug-g11-clean-stop.md) as they come. If the gauge cannot store for 5 s, it reads on into [its reserve](bug-g7-full-disk.md). A read that comes again after a kill keeps its first time.

If the file `unnumbered` has a bad sector, it is renamed and kept. What can be read of it is numbered, and the file `numbered` lists those messages. The rest is tried again at each start.

## The test

`a_bad_sector_costs_only_its_own_reading`, with real processes, fails with `01c2cc0`. `a_bad_sector_is_given_up_only_while_the_disk_works` and `a_note_in_a_bad_sector_counts_as_none` fail without their parts of the fix.
They get a true EIO from `/proc/self/mem`. The times are checked in `lines_that_come_before_a_new_spool_has_its_number_are_kept_with_their_times` and `lines_that_meet_a_full_disk_are_stored_with_their_times_once_there_is_room`.

`a_bad_sector_among_the_rows_that_wait_for_a_first_number_does_not_stop_the_gauge` was an expected failure at `65501da`, and has the same assertion.
`rows_that_wait_for_a_first_number_in_a_bad_sector_are_logged_once_if_it_recovers` shows that nothing is given up or doubled. In both, the whole file fails. With one page of a real gauge's file failed by `strace`, 259 rows were logged, and the 23 of that page at the next start, each once.

## Attempts to break it

With three reads failed by `strace`, all ten readings were saved. With every read of their segment failed, a gap was signed for the ten, and the next reading was saved. No real bad disk was tried.

A second reader (a model) found that a sector which failed for over 5 s and then recovered had lost its readings for good, where `01c2cc0` had stopped and kept them. The note now names the numbers that could not be read,
and their segments are not deleted. They are read again at each start, and once a minute when nothing is in flight, and handed in. So each is found to be saved already, or is signed again under a new number with its own time.
`readings_in_a_bad_sector_are_logged_once_if_it_recovers` fails without that.

A further reader found two holes in that mend, each with a test of the spool. A sector that could be read again but took no write failed the blanking of its slot, which stops the gauge. The note of the move now does alone then
(`a_sector_that_recovers_but_takes_no_write_does_not_stop_the_gauge`). And while a bad segment was kept, a message in a later segment that was saved and deleted counted as not stored, so its repeat would be logged again
(`a_saved_message_is_still_known_while_an_earlier_segment_is_kept_for_its_bad_sector`). By reading, the sectors are tried lowest first for 1 s, so one whose read takes longer hides later ones that have recovered. They stay on the disk.

A last reader read these two mends and ran the spool's tests, but made no new attack. By that reading, a slot that could not be blanked is logged twice if the note is lost as well.

A second reader made each sync take 15 s with `strace`. The reader of the input then waited for the reserve's own sync, so rows were dated up to 15.5 s late on a pseudo-terminal and 16.6 s on a pipe, where `65501da` gave 0.01 s and 4.5 s.
Another thread now syncs the reserve, and the same runs gave 0.5 s and 4.6 s. `a_serial_port_is_read_while_a_sync_hangs` fails without that. The reader still waits for the one sync that empties the reserve, just after the disk has stored all of it.
The test that was an expected failure has its old input and assertion.

## What it cost

Each bad stretch holds up the backlog for 5 s. One that never recovers keeps its segment of 768 KiB, and can hold the gauge up for a second, or one read, each minute.
The note has a new field, which may be absent.

## What is left

A row without a time is dated when it is read. That is up to 5 s late while the gauge waits to store another, and later still if it waited while no gauge ran, or behind a full reserve. Neither a pipe nor MQTT says when
it came: a row that was written an hour before the start and one that was written a moment before it look the same. To refuse it would lose it. The test is `known_issue_a_row_without_a_time_that_waits_while_no_gauge_runs_is_dated_late`.

The input's own times were tried. A write leaves the time of an ordinary pipe as it was, on the Linux that was tried. That of a named pipe moves, but not if the logger splices, and it is only the last row's. To go by it would date some rows far too early, so that they pass for history.
A broker tells only what is left of a message's expiry, if the publisher set one, and not what that was at first.
