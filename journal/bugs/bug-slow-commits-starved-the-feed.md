# A database with slow commits got one entry in each

A test of the fix that stores a page in parts found it, before any release. With commits of 5.5 s, as behind a satellite link or a slow standby, the feed stored 13 of 301 rows in 71 s. `48088cfe` stored them all in 23 s.

## The cause

A transaction that took over 5 s halved the next, down to one entry, also if its size had nothing to do with its time.

## The fix

The feed remembers what its smallest transaction costs, and shrinks only those that take 5 s more than that. Growth still begins with one entry and doubles, so such a database gets 300 entries in nine commits.

## The test

`transactions_that_are_slow_whatever_they_hold_still_grow`.
