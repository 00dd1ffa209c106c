# The page answered 503 while many rules read the log

CI found it once, on full processors, in `rules_that_outgrow_it_even_so_say_so_and_keep_their_alerts`. We first had that test wait out any 503 for ten minutes, which mended nothing.

## The trace

We suspected that the node could not prove its log current in time. That was wrong. Five copies of the test beside four busy loops on two cores all got the 503 after just 30.0 s, and it said that the disk was too slow. Alone, each request took 6 to 11 s.

## The cause

The rules are meant to work for 200 ms between two answers. But they looked at the clock only between pages of 4,096 entries, and 400 rules take seconds over one. A request can wait for three such steps, and for a rest that is as long again.

The trace showed a second fault. Rules that had outgrown their memory began anew at each request, 16,000 entries from the log's end, and ran short again within their first page. So they never came to the newest readings, though the page said that those were all they saw. A new flood raised nothing there.

## The fix

A run keeps what it has read, and can stop after any one rule's share of any round. It does a little work before it looks at the clock, so that a thread which was held up does not call a short log "behind".
Smaller pages would not do, since one round of a large valley has thousands of entries. A longer limit would leave the page blind, since it gives up after 15 s.

Rules that begin anew for want of memory now begin one step from the log's end, with each gauge's newest reading. That alone still missed the flood: the run that reads back used up the room first, and the word on memory hid that the other was behind. So the newest readings now go first.

A test of this fix found that such rules never saw a rise, since they still began anew at each request. They now go on for a page of entries, which is as much as they had held before.

## What it costs

Each run holds up to one page of entries between its steps.

## The test

That test, in `cli/page_memory.rs`, again fails on any 503 and has its 90 s. It now also demands a flood that is the log's last entry.
