# After a lost cache or an edit, a backlog from before the flood ended `alert`

**Found by** an independent test of 48088cfe.

**How it showed.** A gauge went high and fell silent, and the log grew past what a rule reads again. A follower then lost its cache, or had its threshold lowered. The gauge uploaded low rows from before the flood, and that follower went from `alert` to `unknown`, while a steady one stayed at `alert`.

**Cause.** A take-over carried over that a gauge was high, but not since or until when. The new watch took any row for the newest.

**Fix.** `Standing` has each high gauge's crest, and `Watch::take_over` hands it to a watch that has not read as far itself. The bookmark's twelfth format stores it, and so does the page's `rules.high`. For an older bookmark, the date of the standing alert stands in.

**A wrong first try.** I carried over only the crest that the old watch had found itself. The seeded model failed at seed 219: a gauge that is high only by an earlier version's word, under a higher threshold, has no crest of its own. Two edits later it was lowered by a backlog again. The date is now that of the crest or of the newest reading in order, whichever is later.

I had also given rules with a window that much slack, in the belief that their crests lie a window beyond their readings. They do not, and a dry backlog from just before a storm passed for the storm itself.

**Test.** `no_kill_and_no_backlog_lowers_a_gauge_however_little_is_read_again`, and the bookmark's own round trip.

**Cost.** 20 bytes in the bookmark for each high gauge. The page rewrites `rules.high` every 10 s in a flood, where it did so only when a gauge rose or fell.
