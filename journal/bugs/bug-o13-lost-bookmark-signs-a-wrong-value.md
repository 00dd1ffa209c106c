# O13. After one failed write of its bookmark, a gauge signs half a row, under the wrong kind

Status: fixed by [the new spool](../decisions/one-store-one-commit.md). What follows is true of the old one, whose expected failures went with it.

## How it showed

`errors.py` makes calls to the disk fail, in gauges that are restarted on one pipe. At `ad12451`, with seed 31, at least 8 gauges of 100 logged `flow` as `level`.

By hand: the pipe was given `flow`, `7.5` and the `1.` of a further row. The third write of the spool's file `input` failed with `ENOSPC`, and the gauge was stopped cleanly.
The next gauge read `250` and `8.5`. The log then had `flow=7.5`, **`level=250`** and `level=8.5`. Both gauges exited with 0, and neither warned of it. `65501da` does the same.

## The cause

A gauge removes a bookmark that it cannot write, and goes on. The next one takes a missing bookmark for a new input, with no header and no row begun.

## The fix

A bookmark that the disk refuses is kept in `/dev/shm`, which lasts as long as any pipe, and is offered to the disk again before each read and while the input is silent (`lines/shelf.rs`). If that fails too, the one before still stands, and the gauge says so and takes nothing more from a pipe, socket or file.
A port cannot wait, so there the old bookmark is removed.

A bookmark that is missing or damaged is no longer taken for a new input. The file `input-copy` has the header, and the first line is doubted as on a port that has just been opened.

## The test

`a_bookmark_that_the_disk_refuses_costs_no_row_and_no_header`, `a_pipe_is_left_alone_while_its_bookmark_finds_no_place` and `a_bookmark_that_is_lost_or_damaged_costs_one_row_and_no_header` show the three parts.
The case by hand now logs `flow=7.5`, `flow=1.250` and `flow=8.5`, whichever of the first four writes fails.

## Attempts to break it

The first form did not wait. In `errors.py`, where the writes to shared memory fail as well, it still lost headers and signed half a row. With the wait, seeds 31 and 32 passed, with 100 gauges each.
A second reader (a model) found [a start at which both files could be torn](bug-o11-file-logged-twice.md). Another user's file, link, named pipe or folder in the place of the bookmark in shared memory stopped no gauge.

## What it cost

A gauge whose bookmark finds no place waits. After a bookmark is destroyed, a true first row is set aside if it is a bare number, and a read that was being stored may be logged twice.

## What is left

If both `input` and `input-copy` are gone, the next gauge takes the pipe for a new input. After `flow`, `7.5` and `1.`, it signed the `250` and `8.5` that followed as levels.
`known_issue_a_bookmark_that_is_lost_together_with_its_copy_has_no_row_signed_under_the_wrong_kind` shows it. Give `--columns`, and have the logger name its cells.
A gauge could doubt any input where its spool has readings and no bookmark. That would also set aside true rows after a change from MQTT or an upgrade, and was not tried.
