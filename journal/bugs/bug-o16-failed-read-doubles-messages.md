# O16. A read that fails at a restart has MQTT messages logged twice

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

`brokers.py` at `ad12451`, with seed 31 and `GAUGES=100`: one gauge logged 323 readings for 318 messages, and lost none. It had been killed, and at its next start every read of a slot but the first two failed with `EIO`.
The start after that could read again. Which messages are in flight at a kill depends on timing, so the seed alone may not show it again.

## The cause

A slot that cannot be read is taken not to hold its message, so the broker's repeat is stored anew. If the slot can be read later, that copy is logged too.

## The fix

A start now reads its bookmarks, its marks and their slots again if the disk fails, 100 ms apart: up to ten times for each of those files, and ten in all for the slots. That cures a failure that passes within a second.

## The test

`a_read_that_fails_at_a_start_is_tried_again_but_not_for_ever` covers the retry alone. By hand, eight real gauges were killed between storing four rows and taking them from their pipe, and at the next start one to three reads of a slot failed.
All eight doubled rows before, and none afterwards.

## Attempts to break it

A second reader (a model) only read it, and found no way for it to lose or double a stored row. The tries are counted and not timed, so a disk that takes long to fail holds up the start, and the reading of a port, for ten more such reads.

A third reader killed 48 real gauges between storing four rows and taking them from their pipe. At the next start one to eight reads of one file failed, for each of eight files of the spool.
The marks and the slots held. **But one failed read of the bookmark had it removed,** and five of those six gauges logged three rows twice. It is now read again too, and all 48 logged each row once.
`a_read_that_fails_for_a_moment_at_a_start_does_not_cost_the_bookmark` fails without that. The same trial on the reserve lost rows, which is [G36](bug-g36-unread-reserve.md).

For what is left, the repeat was dropped on trial if its slot could not be read, or was gone and its number settled. Both expected failures then passed, but a message was lost whose gauge had been killed between its mark and its entry,
so that its number went to another reading. The marks and the note are the same in both stories. That was undone, and `a_message_whose_number_went_to_another_reading_is_stored_though_that_slot_is_gone_or_cannot_be_read` guards it.

## What it cost

A start on a dead sector takes a second and ten failed reads longer, for each of those files that it hits.

## What is left

The first case, in which reads fail for a whole run, is not cured. The gauge errs on the safe side, since the slot may never be read again.

`known_issue_a_message_whose_slot_cannot_be_read_at_a_start_is_stored_again` shows it. To drop the repeat would lose the message if the sector is dead. A fix would rebuild the very entry from the repeat, under its old number, and keep it beside the bad sector.
That needs a note of each append that succeeded, since the number may have gone to another reading, and would then be signed twice. It was not built.
The note of the highest number that was signed is not enough, since a mark is written before its entry and outlives an append that failed.

So it is if the slot is gone after its reading was logged, and before the input let go of it. In a search with power cuts and removed files, one gauge of 200 doubled 64 rows of a file in that way.
`known_issue_a_logged_message_whose_slot_is_gone_at_a_start_is_stored_again` shows it.
