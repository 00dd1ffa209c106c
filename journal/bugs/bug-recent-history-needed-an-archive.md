# A history of the last seconds needed an archive

A test of the readers' fixes found it. With the archives stopped, all four nodes answered 503 to a question about the last ten seconds.

## The cause

A proof begins at a mark with the sensors' states. The store keeps those only every 16,384 entries or more, so for any time between a node's floor and its first such mark, `past-state` asked an archive. In a quiet valley that can be all that the node holds.

## The fix

If no archive answers, the node works out the states at the last mark before that time, from its floor's snapshot. That costs it a pass over the entries in between, which are a million at most.

We first gave the states at the first mark above the floor, as a light follower gets them, and the test still failed. A search needs two marks: one whose time is before the span, and an earlier one that it dates.

## The test

It is `the_history_that_nodes_hold_is_proved_though_no_archive_answers`.
