# G7. A backlog that filled the disk was never handed in

Status: partly fixed.

## How it showed

When the valley came back, every start ended with "No space left" within a second: 10,879 readings still waited after each of five starts, on a disk of 2 MB. Each start also lost a batch of input.

## The cause

Segments were deleted only after the note of progress was written, and the note needed room. Any failed append ended the gauge.

## The fix

If the note finds no room, saved segments are deleted first and it is written then. An append that fails is undone, so the spool is as it was. The gauge holds those rows, hands in its backlog,
and tries again each second. It stops with the error only if the backlog is gone and there is still no room, and its input still has those rows.

## The test

`a_backlog_that_has_filled_the_disk_is_handed_in` fails with `01c2cc0`. `an_append_that_meets_a_full_disk_leaves_nothing_behind` fails if the append is not undone.
`lines_that_meet_a_full_disk_are_stored_with_their_times_once_there_is_room` guards the holding; it fills the disk through a file that earlier versions lack, so its failure with them proves little.
The first reproduction now ends with 0 waiting. On a real file system of 2 MB, with the nodes paused for 12 s, all of 20,000 rows were logged once and in order, where `01c2cc0` stopped.

## Attempts to break it

A second reader found, by reading, that the first fix lost the rows of the failed append and took no more input. It also went on with a spool that held a part of that append, and
deleted segments without a note, so that the next start could call saved readings damaged. And it let a reading be signed again without the note that [G12](bug-g12-signed-again-twice.md) relies on.
All four are mended.

Another reader found that the gauge threw away the rows in its memory by itself: if something else had filled the disk, it stopped as soon as its backlog was saved. It now waits for room, and says so, while it holds
rows that it has taken from its input (`a_gauge_with_rows_in_memory_does_not_give_up_on_a_full_disk`).

A further reader filled a real file system of 256 KiB while 200 rows came from a pseudo-terminal. The gauge waited for 8 s, said so, and used next to no processor time. Once there was room it logged every row once,
also when SIGTERM came at the same moment. With no room, SIGTERM ended it at once with the error and exit code 1, and the 180 rows in memory were lost, as told below.

## What it cost

Up to 65,536 rows wait in memory.

## What is left

- Rows that wait in memory are lost if the gauge ends before there is room. They could be left in the pipe, but would then be [dated late](bug-g18-bad-sector.md), and most pipes end with
  their reader. The test is `known_issue_lines_that_wait_in_memory_for_room_are_lost_with_the_gauge`.
- If the spool is an old copy as well, a reading that must be signed again needs room before any can be made. The gauge then stops at each start, and loses nothing, until some room is freed.
  A reserve of one segment might mend it, and was not tried. The test is `known_issue_readings_that_must_be_signed_again_wait_for_room_on_a_full_disk`.
