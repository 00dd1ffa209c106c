# A fleet filled its disk with logged rows, and never read again

An independent test of `48088cfe` found it. Twenty spools took 97% of a disk of 16 MB with no row waiting. An outage took the rest. After the backlog was saved, the subscription took no message again, and a flood raised no alert.

## The cause

Each spool took a quarter of the free room for its memory, so N of them took N/(N + 3). A spool forgot rows only when a commit of its own found no room, and then kept the pages. The subscription had to write first, so no spool ever came to that.

## The fix

The spools of a disk divide its free room. Any write that finds the disk full has the others forget rows and shrink their files. The subscription halves a batch that does not fit. [The decision](../decisions/one-budget-for-a-disk.md) has the options.

## The test

`together_they_remember_no_more_than_one_would`, `a_saved_backlog_gives_its_room_to_a_neighbour_and_a_waiting_one_loses_no_row` and `one_that_has_given_way_signs_no_row_twice_and_takes_new_ones`.

## The cost

A gauge among many remembers fewer rows. A disk that another program fills costs all of a fleet's spools their memory, so old rows that come again are skipped, and not passed over as repeats.
