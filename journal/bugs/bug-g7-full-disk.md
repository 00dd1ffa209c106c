# G7. A backlog that filled the disk was never handed in

Status: partly fixed. [The new spool](../decisions/one-store-one-commit.md) has since replaced the code below. Of its expected failures, only that of a serial port on a full disk remains.

## How it showed

When the valley came back, every start ended with "No space left" within a second: 10,879 readings still waited after each of five starts, on a disk of 2 MB. Each start also lost a batch of input.

## The cause

Segments were deleted only after the note of progress was written, and the note needed room. Any failed append ended the gauge.

## The fix

If the note finds no room, saved segments are deleted first and it is written then. An append that fails is undone, so the spool is as it was. The gauge holds those rows, hands in its backlog,
and tries again each second. It stops with the error only if the backlog is gone and there is still no room, and its input still has those rows.

A row that cannot be stored leaves its input only for the file `reserve`, whose room is taken in advance and which is written in place. The next start delivers all of it again, and the marks show what was stored.
At a stop, or when the gauge gives up, what is in the pipe goes there too. With the reserve full, rows stay in a pipe or socket, and the gauge waits for room.

A reading that must be signed again gets its room from the file `spare`, of 64 KiB, which is deleted for it. The pages of its old slots are then given back to the file system, so that room serves a backlog of any length,
and new rows wait until that is done. A note of progress that finds no room is written in place, within one sector.

A gauge that began on a full disk takes the room of its reserve and its spare as soon as there is some, and makes a port's page then too. The reserve also grows past 4 MiB while it is within an eighth of the free room.
Once it is full, a port's rows go into an annex in `/dev/shm`. That outlasts a kill, and a gauge that ends moves it to the disk if it can. It is named after the spool's lock, and is read only if it is its owner's alone.
What a pipe or socket holds at a stop is copied there, and left in the input too, since either may outlast the other. The next start drops the copy if it finds the pending read still in its input, and takes nothing from that input until the copy is gone.

## The test

`a_backlog_that_has_filled_the_disk_is_handed_in` fails with `01c2cc0`. `an_append_that_meets_a_full_disk_leaves_nothing_behind` fails if the append is not undone.
`lines_that_meet_a_full_disk_are_stored_with_their_times_once_there_is_room` guards the holding; it fills the disk through a file that earlier versions lack, so its failure with them proves little.
The first reproduction now ends with 0 waiting. On a real file system of 2 MB, with the nodes paused for 12 s, all of 20,000 rows were logged once and in order, where `01c2cc0` stopped.

`lines_that_wait_for_room_are_not_lost_with_the_gauge` and `readings_that_must_be_signed_again_are_handed_in_on_a_full_disk` were expected failures at `65501da`, and have the same assertions.
`what_a_pipe_holds_when_a_gauge_is_stopped_on_a_full_disk_is_logged_once` covers the stop and the repeat. `a_kill_while_the_spare_is_spent_costs_no_reading_and_the_next_start_takes_it_again` covers the spare. That it makes room enough is shown only by the runs below, since they must mount a file system.

`a_serial_ports_rows_are_not_lost_with_the_gauge_once_the_disk_and_the_reserve_are_full` was an expected failure, and has the same input and assertion. It fails with `ad12451`, and so do `what_a_pipe_holds_when_a_gauge_is_stopped_with_no_reserve_is_logged_once`
and `a_gauge_that_began_on_a_full_disk_takes_its_room_once_there_is_some`. `rows_that_another_user_may_have_written_are_not_read` guards the annex.

## Attempts to break it

A second reader (a model) found, by reading, that the first fix lost the rows of the failed append and took no more input. It also went on with a spool that held a part of that append, and
deleted segments without a note, so that the next start could call saved readings damaged. And it let a reading be signed again without the note that [G12](bug-g12-signed-again-twice.md) relies on.
All four are mended.

Another reader found that the gauge threw away the rows in its memory by itself: if something else had filled the disk, it stopped as soon as its backlog was saved. It now waits for room, and says so, while it holds
rows that it has taken from its input (`a_gauge_with_rows_in_memory_does_not_give_up_on_a_full_disk`).

A further reader filled a real file system of 256 KiB while 200 rows came from a pseudo-terminal. The gauge waited for 8 s, said so, and used next to no processor time. Once there was room it logged every row once,
also when SIGTERM came at the same moment. With no room, SIGTERM ended it at once with the error and exit code 1, and the 180 rows in memory were lost. That was before the reserve.

The author of the reserve filled and freed a real file system of 4 MiB at random, while gauges were killed and stopped for 50 s. On a pipe, a socket and a pseudo-terminal, with about 1,030 rows and 30 restarts each, every row was logged once and in order.
An old copy with 5,000 readings to sign again, on a full file system of 3 MiB, logged each once, and 499 new rows too. With `65501da` it stopped after one.
On a full ext4, 2,000 were signed again and saved. The 499 new rows then waited in the reserve until room was made, and each was logged once.

A second reader started the new gauge on a spool of `65501da` on a full disk, so that it had no reserve. Once its backlog was saved it gave up, and 63 of 102 rows ended with its pipe, where `65501da` waited and logged all.
It now waits too, and logged all 102. `a_pipe_that_is_held_back_for_lack_of_a_reserve_has_the_gauge_wait_for_room` fails without that.

That reader shut down a filling ext4 without a flush 19 times under a gauge on a pseudo-terminal. No row was changed or doubled, and none was lost that had come over 1.5 s before the cut.
An old copy with 2,000 readings to sign again was killed 25 times on a full tmpfs and on a full ext4, once each with the spare spent, and logged all 2,251 rows once. By reading, only the kernel touches the mapped page, so a full disk gives no signal.
No copy-on-write file system was tried. The two tests that were expected failures have their old inputs and assertions.

One run on a pseudo-terminal and a filling disk, begun by `65501da`, had lost 57 rows. Its records were gone, so a third reader made six such runs, and put each lost row down to the gauge that had read it. Four lost 3, 6, 51 and 150 rows.
In three, `65501da` itself had them all in memory when it ended on the full disk. In the fourth it lost 20, and the new gauge 130, in four starts that found the disk still full and so had no reserve. None was lost after a start with room.

Two runs of the new gauge alone lost 9 and 11 rows, which was a new finding. Their spools had begun on a pipe, so the port's page and bookmark found no room, and a kill lost what had not reached the reserve. The page is now made whatever the input is,
and a bookmark is blanked and not deleted. With the page alone, two runs still missed 3 rows each. With both, four runs with 70 restarts logged every row once, in order. `a_gauge_on_a_pipe_or_a_file_leaves_the_room_that_a_port_needs` checks the two files.
`a_gauge_that_is_stopped_keeps_the_lines_that_it_has_read` waited for the bookmark to exist, and now waits for it not to be blank, which is the same moment.

Since the reserve is synced by another thread, a gauge could end with its last rows there unsynced. It now syncs them first, and `a_gauge_syncs_its_reserve_before_it_ends` fails without that. That test and `a_serial_port_is_read_while_a_sync_hangs`
passed in six runs side by side on two cores of a busy machine. The run with a spool of `65501da` and no reserve again logged all 102 rows from a pipe.

A fourth reader gave `01c2cc0`, `65501da` and the new gauge a spool whose bookmark was blank, or as a power cut may leave it: empty, all zeros, or an earlier file's. With new rows from pipes and files, each logged all 16 once and in order.
A blank bookmark holds no record, and so reads as none. No power was cut. The last sync of the reserve was only read. It is left out when the reader ends with an error, and a stop waits only about 5 s for it. The other thread's sync is all there is then.

That reader checked the two changed tests, and both are as strict as before. `a_gauge_that_is_stopped_keeps_the_lines_that_it_has_read` waits for the same write of the bookmark, which precedes the first read, and still demands both rows.
Its old wait would now be met by the blank bookmark of the run before. `a_serial_port_is_read_while_a_sync_hangs` has the same library, rows, waits and assertion, and only compiles the library through a shared function.
The `cc` that such tests need is the C compiler that the README asks for, without which nothing builds.

The author of the annex started gauges with no reserve on a full tmpfs of 2 MiB, and killed and stopped them while it was freed and filled at random. On a pseudo-terminal `ad12451` logged 170 of 1,289 rows through 15 starts.
The new gauge logged each of 2,326 once and in order through 23 starts, and each of 2,225 from a pipe through 18.

A second reader found that the annex could lose rows that `ad12451` kept, since a stop took them out of the pipe. Real gauges were stopped twice on a full tmpfs with no reserve, with 3,000 rows in a pipe or a socket. These many were logged, the same for both inputs:

| What outlasts the gauge | `ad12451` | Rows moved to the annex | Rows copied, as now |
|---|---|---|---|
| The input alone, as when a container ends | 3,000 | 0 | 3,000 |
| Shared memory alone | 0 | 3,000 | 3,000 |
| Both | 3,000 | 3,000 | 3,000 |

`what_a_pipe_holds_at_a_stop_with_no_room_is_stored_once_if_the_pipe_or_the_annex_lasts` has those cases. Its fourth stored 3,960 rows with the first form of the copy, which let the next gauge read on into a reserve that still had it.
With the copy, the runs on a filling tmpfs logged each of 2,053 rows from a pipe and 1,976 from a pseudo-terminal once, through 19 starts each.

That reader also put a true annex of another user's in the annex's place, and that user's link to one, named pipe and folder. The gauge signed nothing of theirs and logged its own rows. The gauge's tests passed with their folders on ext4 and on tmpfs, and left nothing in `/dev/shm`.

By reading, a pipe's read could also be logged twice. If it took 5 s to store, it went into the reserve too, but its marks were not synced, and a power cut then brought it back unknown. Marks are now always synced,
and `the_marks_of_a_read_of_a_pipe_are_synced_with_its_rows` fails without that. The two tests of a kill between twins put a named pipe in the marks' place, which refuses a sync, so they now preload a sync that does nothing.
A second reader found them as strict. They only kill, which no sync has a part in, and their inputs and assertions are the same.

A third reader moved a spool off a full tmpfs while 200 rows of a pseudo-terminal were in its annex, and none was logged. The spool now has an empty file that is named after its sensor and its last lock, and a start fetches that lock's annex.
All 200 were then logged. `a_spool_that_is_moved_takes_its_annex_along_but_not_to_another_sensor` is the test.

That reader also broke the copy with a named pipe that was emptied, and whose next row looked like the pending one. The copy was dropped as if the pipe still had it. It is now dropped only if the pipe has all of it,
and `the_copy_of_a_named_pipe_is_used_though_the_next_row_looks_like_the_pending_one` fails without that.

A fourth reader copied the spool of a running gauge that had 50 rows of a pseudo-terminal in its annex, and started the copy. Each row was logged once if the original then got room, was killed, or was stopped and deleted, since both sign the very same entries.
All 50 were logged twice when both went on and the key had also been used elsewhere, so that each signed them again. With no link, and both killed, the original's next start logged none, and the copy's all 50.
That reader only read the mend for a named pipe, and found nothing.

A start now copies the last lock's annex, and leaves it in place. The reserve knows its records by their keys, and the file that names that lock is removed before any is used, so a kill in between doubles nothing. It is moved only if shared memory has no room for the copy.
`a_copy_of_a_spool_leaves_the_original_its_rows_in_shared_memory` was an expected failure, and has the same assertion. `a_spool_that_is_moved_gets_its_annex_once_though_a_kill_cut_that_short` covers the kill.
The test of a moved spool demanded that the original lose its annex, which was this bug. It now demands that the original keep it, and is otherwise the same.
A second reader found it as strict: it still fixes all three outcomes, and the old first one cannot hold together with the test of a copy, since a start cannot tell a move from a copy.

A named pipe that all had closed, and that got the very same bytes again, still lost them. So did a single row that looked like the pending one, after a kill on any disk. Linux forgets a pipe's size along with its contents, so the gauge now enlarges a named pipe to 128 KiB and notes that with each read.
A start that finds it smaller takes all that is in it for new. `new_rows_in_a_named_pipe_that_all_had_closed_are_stored_though_they_equal_the_old` stored 2 rows of 4 after a stop and 2 of 3 after a kill without that. It also shows that a pipe that lasts has nothing doubled.

An old spool whose spare made no room ended the gauge, so that a port was no longer read. The gauge now says that the disk is full and tries again each second, while its input goes on into the reserve and the annex.
`a_reading_that_must_be_signed_again_waits_for_room_if_the_spare_makes_none` fails without that.

A gauge on another input used the copy while the pipe lasted, and a later one on the pipe logged those rows again. A note of the copy's length and digest now follows it in the annex. The other gauge moves that to the file `input-stored` once the copy is stored,
and the next gauge on that pipe passes over those rows if the pipe begins with those very bytes. `the_copy_of_a_pipe_is_stored_once_if_a_gauge_on_another_input_runs_in_between` was an expected failure, and has the same assertion.
`the_copy_of_a_named_pipe_is_stored_once_around_other_inputs_and_costs_no_twin` has a broker in between too, a lost annex, a pipe that was opened anew, and half a row.

A random search through 400 series of stops, other inputs and reopenings of a named pipe found one more fault. A pipe that was emptied went on from the end of the pending read, and not from that of its copy. So its next row was set aside as torn, and a header within the copy was forgotten.
The bookmark now has that place too, and `a_named_pipe_that_was_emptied_goes_on_from_the_end_of_its_copy` fails without it. In 1,500 series the search then lost no row, and doubled some only where a gauge on another input had no room for the copy.

Real gauges were also run on a full tmpfs of 2 MiB. A spool with 200 rows of a pseudo-terminal in its annex logged each once after a copy of it had been started and killed, where `edfd33b8` logged none. So did one that was moved.
An old spool with no spare waited, and logged its 300 readings and 100 new rows once when there was room, where `edfd33b8` ended with the error. Equal rows in a named pipe that lasted were each logged once through 60 kills.

Another reader ran 240 random stories of a named pipe with no room: up to three stops, after each of which the pipe was kept or emptied, with up to 2,000 rows at a time that were alike or all different.
Before the bookmark had the end of the copy, some with an emptied pipe lacked one row. With it, none lacks a row where the rows differ. Ten do where all are alike and another reader emptied the open pipe, which is left below. No story had more rows stored than written.

A second reader broke the annex that is left in place. A real gauge's spool, with three rows in its annex, was copied to another folder, logged them there, and was copied back over the original, which keeps the lock's inode. It then logged them again, where `edfd33b8` did not.
A spool now has an empty file `fetched-…`, named after each annex that it has copied and that annex's bytes. If its own annex is that very one, unchanged, a start removes it. One that has changed is kept, so nothing is removed that the spool never had.
`a_spool_that_is_copied_back_over_its_original_has_the_rows_of_its_annex_once` fails without that, and the real gauges then logged each row once.

That reader also ran real gauges on pipes and named pipes that lasted, on a tmpfs of 4 MiB that filled, with kills, stops, old spools, lost links and other inputs in between. None of 108 stories lost a row or logged a gap.
One doubled rows after two stops on a full disk. The first had written part of an annex's record to the reserve, and the second noted that length. That part was then named as damage, so the note of the copy was not believed.
The beginning of a record that is whole in the annex is now no damage (`two_stops_on_a_full_disk_leave_no_damage`), and that story logs each row once. Five others doubled rows whose copy `edfd33b8` had made, which is left below.
In 36 more stories, with another input after most starts, four [doubled rows after a kill](bug-g5-half-a-line.md#what-is-left), and none lost one.
The test of a moved spool is as strict as before in all but the loss that it demanded. On a tmpfs of 1 MiB, gauges stayed full with nothing waiting and waited for room, since the last segment, of up to 768 KiB, is never deleted.

A third reader tried to lose twins through that removal of an annex. A real gauge put two rows with the same time and value into its annex, and a copy of the spool logged them and was copied back. The original then put the same two rows there again, and the copy was laid over it once more.
All four were logged, with and without a start in between. Each read has a random key of 64 bits in its record, so equal bytes are the same reads. That reader only read the mend for two stops, and found nothing.

## What it cost

Each read of a pipe or socket takes a second sync. Up to 65,536 rows wait in memory, and as many in shared memory, where a spool that is deleted or moved leaves them until the next boot. Each spool takes 64 KiB more, and one that reads lines up to 4 MiB more, but no more than an eighth of the free room. `tidewatch backlog` has the new field `reserved`.
A named pipe holds twice as much, and a logger that makes it smaller again has the pending read doubled at a restart. A pipe's logger is held back after about 20,000 rows that cannot be stored, where it was after 65,536.

## What is left

A serial port cannot hold its logger back. Once the disk and the reserve are both full, its rows have no place but memory, and are lost if the machine or the container is restarted before there is room:
`known_issue_a_serial_ports_rows_are_lost_with_the_machine_once_the_disk_and_the_reserve_are_full`. So it is with what a pipe held at a stop, if the pipe has ended too.
By reading, systemd's `RemoveIPC` empties a user's shared memory in the same way.
A named pipe that stays open, is emptied by another reader, and is filled with the very same bytes before the next start, looks like one that lasted, so the new rows are lost: `known_issue_new_rows_in_a_named_pipe_are_stored_though_they_equal_its_copy`.
So it is with a pipe whose size shows nothing, since its logger makes it large at each opening, or since the gauge may not enlarge it. A pipe that held `1` and got a second has the same bytes, size and time of change as one that was emptied and then got two.
Only its time of access can differ, which many mounts do not keep. To take every named pipe for an emptied one would double the pending read after each kill, on a pipe that is used just as it should be.
If the gauge on another input ends before it has stored the copy, a later one on the pipe logs both: `known_issue_the_copy_of_a_pipe_is_stored_once_though_the_gauge_in_between_had_no_room_for_it`.
A first form of the note passed over the pipe's rows then too, and that case passed. It was undone, since the rows then left the pipe while their copy was in shared memory alone, and would have ended with a container.
A bookmark and marks for each input would mend it, and were not built. By reading, rows are also doubled if two pipes are copied before either is stored, or if the gauge is killed just as it passes over them.
A copy that an earlier version made has no note, so the pipe's rows are logged again after a gauge on another input has stored it, as they were before: `known_issue_an_earlier_versions_copy_of_a_pipe_is_stored_once_around_another_input`.
A spool and its copy that both go on each log the rows that had no number yet, whether those are in the annex or on the disk: `known_issue_rows_without_numbers_are_logged_once_though_a_spool_and_its_copy_both_go_on`.
The original's files are the same whether its copy saved those rows or was deleted, so it keeps them. The log could tell only if it were searched for equal readings, and two equal tips of a rain bucket in one read have the same time too.
The annex needs `/dev/shm`, and a file system that tells when the spool's lock was made. Without them those rows end with the gauge.

The reserve and the spare need some room at some time, and a file system that writes in place. A long backlog that must be signed again also needs one that can punch holes. Without those,
a pipe keeps its rows, and the readings of an old copy wait for room, as new ones do. An entry must be on disk before a node sees it.

The last segment is never deleted, since it records the count, and it takes up to 768 KiB. A disk with no room for a whole one beside the spool's other files therefore fills up for good, though every reading on it is saved.
A real gauge on a pipe logged 4,000 of 9,000 rows on a tmpfs of 1 MiB, and 3,100 on one of 800 KiB, and then stopped with the error. One whose rows have waited for 5 s waits for room instead.
The test is `known_issue_a_full_disk_gets_back_the_room_of_saved_readings_in_the_last_segment`. The pages of saved slots could be given back, but that was not tried.
