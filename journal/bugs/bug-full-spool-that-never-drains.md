# A gauge whose spool had filled its quota could stop for good

## Who found it, and how it showed

CI did. `a_backlog_that_has_filled_the_disk_is_handed_in` hung in one run of three. Its gauge had read all its input and was idle beside four running nodes. The log ended at number 31,132, and the spool said that it waited from 29,085. A restart would not have helped.

## A wrong guess

The difference is exactly the 2,048 entries that a gauge has in flight. So we first supposed that the client had lost the oldest one's receipt, and read its retries in vain. The spool notes its progress only while it has a whole window of numbered rows, which gives the same figure.

A copy of the spool then drained without trouble on a disk in memory that had no free room. It stopped at 31,132, as the real one had, only once that disk stopped *saying* that it was full. A user's quota does not show in a file system's free room.

## The causes

1. **The commit that gives rows their numbers also tidied up.** It dropped the logged pages beyond the newest 64, which needs a new index, and a commit cannot use the room that it frees itself. If the index found no room, no row got a number, and so no room was ever made. On a disk that shows that it is full, the spool keeps far fewer logged pages, and there the new index was short enough.
2. **The room for that index was miscounted.** New rows must leave as many pages free as the index has, and two more. The index's pages were counted as all pages less the entries for pages of rows. But equal pages share one place, and a steady level without times gives many of them. The copy had 172 such entries and 54 pages in all, so the count was 0, and three pages were free.

## The fix

If tidying finds no room, the commit writes the head alone, which takes none. That also frees spools that are stuck already. The index's pages are now counted against the distinct pages of rows.

Every other commit on the way out (packing, a new number after a refusal, progress) goes through the same function, or already did without its pages on a full disk.

## What it costs

A spool of equal pages takes its last rows up to ten pages sooner. A stuck one drafts an index in vain for each 2,048 rows.

## The tests

`a_backlog_drains_though_too_few_pages_are_free_for_its_index` shows the first cause, and `a_full_spool_with_equal_pages_uses_the_room_of_logged_rows_again` the second. Both failed with `StorageFull` before. The copy of the stuck spool now hands out all its 29,917 rows.
