# G12. A reading that was signed again could be logged twice

Status: fixed.

## How it showed

A gauge whose numbers were taken signs those readings again. Twelve kills meanwhile gave six to ten extra readings. Losing the file `progress` afterwards did it too: the log was `1 2 3 4 5 4 5`.

## The cause

The copy was stored before the note said that the old slot was done with, and nothing but the note said so.

## The fix

The note names the move before the copy is stored, and the old slot is blanked once the copy is synced. After a crash, a copy that is there is not made again.

## The test

`a_gauge_that_is_killed_while_it_signs_readings_again_logs_each_once` and `a_lost_note_has_no_reading_signed_a_third_time` are the first reproductions, and fail with `01c2cc0`.
`a_spool_of_01c2cc0_opens_with_nothing_lost` opens a recorded spool, whose note has no such field.

## Attempts to break it

A second reader (a model) found two holes. If the gauge died before the copy, a new reading with the same time and values could take its number and be taken for it. A move that was never begun is now forgotten
at the start, and `a_twin_is_not_taken_for_the_copy_of_a_reading_whose_move_was_cut_short` fails without that. And on a full disk the move went on without its note, which is now an error ([G7](bug-g7-full-disk.md)).

Another reader found that blanking the old slot took away the proof that [its message](bug-g6-k2-mqtt-twice.md) was stored, so a repeat after a restart was stored again. The marks now say so themselves
before a slot is blanked. `a_message_is_still_known_after_its_reading_was_signed_again` fails without that. The readings of [a sector that recovers](bug-g18-bad-sector.md) now go through them.

## What it cost

Each reading that is signed again takes one more sync. The note has a new field, which may be absent.
