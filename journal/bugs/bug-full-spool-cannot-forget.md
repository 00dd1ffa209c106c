# A full spool could not forget, and stopped with nothing waiting

**Found by** running `a_backlog_that_has_filled_the_disk_is_handed_in` four at once on two cores, where it failed 4 times in 103.

## How it showed

The gauge ended with "No space left on device", though all its rows were logged. [An earlier fix](bug-gauge-gives-up-on-a-spool-it-has-just-filled.md) had mended another way to that message.

## The cause

A seeded model of reads and receipts under that quota was stuck at its third seed, with 35 of 39 pages in use. Imports are stored again among newer rows, so five pages each spanned most of the spool's dates. To forget the earliest rows, the spool writes the later rows of those pages anew, and that took more than the four free pages. It would have failed at each start too.

## The fix

If that commit finds no room, the spool forgets all of one page, which takes no new page of rows. A spool that gives way to a neighbour does the same.

## Tests

`a_spool_in_which_nothing_waits_always_finds_room_for_a_read`. It passed 300 seeds once, and keeps four.

## What it costs, and what is left

Such a spool forgets a page's rows though it remembers some earlier ones.
