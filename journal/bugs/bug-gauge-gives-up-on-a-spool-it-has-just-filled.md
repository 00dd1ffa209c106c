# A gauge gave up on a spool that it had just filled

**Found by** reading the gauge's loop, after `a_backlog_that_has_filled_the_disk_is_handed_in` had failed in 4 of 38 runs of 2ff6e29f, six at once on three cores. 48088cfe has the same check.

## How it showed

A gauge read a file of 4,000 rows under a quota of 120,000 bytes. It ended with "the spool cannot be used: No space left on device", though handing in its rows would have made room. No row was lost, since the file keeps them.

## The cause

No write was at fault. A gauge whose input can wait gives up if rows find no room in an empty spool. It noted that the spool was empty *before* it tried again. If that try stored some rows and then ran out of room, it gave up with a full spool. A trace showed 340 to 1,530 rows waiting at that moment.

## The fix

It gives up only if the spool is still empty after the try.

The spool's other commits in a running gauge were read for the same mistake. Those that hand out, renumber, look up, flush or go back after a restore wait on a full disk. A fleet's desk looks at its room after each try.

## The test

`a_file_passes_through_a_spool_that_it_fills_many_times` fails without the fix, with the same message.

## What it costs, and what is left

It costs nothing.

It is not shown that this caused the four failures. That test passed 12 of 12 runs of d961253d without the fix, and in 54 traced runs with the fix it never came to this check: its spool held over 10,000 rows whenever a try failed. If it fails again, see whether `make_room` finds no room for its own commit while the head is crowded. That is a guess.

Under a quota of 90,000 bytes, the files have nine pages, and the gauge still gives up on an empty spool after its first 170 rows.
