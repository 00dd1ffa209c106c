# An export lost an entry after a full disk

An independent test of the clients found it. `follow --bookmark b --format json >> log.json` stopped on a full disk, within a line. The next start wrote that entry again behind the half, so no line that parsed held it.

## The cause

Nothing looked at how the file ended. A kill or a power cut can leave it so too. Each start also wrote CSV's header again, in the middle of the file.

## The fix

A follower that goes on from a bookmark cuts its file back to the last whole line, and writes a header only into an empty one. Beginning with a newline would have needed no reading, but `4.7` of `4.75` is a sound row of CSV.
A first start cuts nothing, since that file may be somebody else's. If the follower may not read its own file, it says so and goes on.

## The test

`an_export_that_was_cut_off_within_a_line_goes_on_with_whole_lines_and_one_header` in `cli/outlets.rs`.

## What a test of this fix found

A service's file may be opened for it by root, so that it cannot read it, and the entry was then still lost. A write that fails now takes its own half line back, as `an_export_that_runs_out_of_room_leaves_whole_lines` shows.
Only a kill or a power cut within a write still needs the right to read.
