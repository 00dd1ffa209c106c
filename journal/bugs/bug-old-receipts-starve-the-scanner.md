# Requests for old receipts held up the scan that they waited for

Status: mended.

## How it showed

CI failed `a_crowd_that_asks_for_old_receipts_gets_them_all` once, on 32 busy cores, and kept no output. So the cause below is the one that was reproduced, and is not proved to be that run's.

Even load did not show it: 116 runs passed, up to 32 at once on 8 cores. It failed in 8 runs of 8 once the node's HTTP thread had a core to itself, and the scanner's thread shared one with a busy loop or three. Then 31 to 63 of the 100 requests were answered `overloaded`.

## The cause

Before an entry is sought on the disk, it is looked for in memory, twice. `View::find` walked back through every entry of its sensor there, which were 16,384 in this test, with the view locked. A request for 64 old receipts so took 15 to 23 ms of the HTTP thread, and the crowd took about 2 s, nearly all under that lock.

The scanner needs the same lock for each node of each path. Woken on a busy core, it came too late each time, and found the lock taken again. A scan of 10 ms took up to 1.8 s, and a request with no wait has 1 s. Even load slows the HTTP thread too, and so hid this.

The first guess was the new order of connections' opening turns, which is the only recent change on that path. The walk is much older, and the order is left as it is. Slow syncs play no part, since this test's disk is in memory.

## The fix

A sensor's numbers only rise, so a piece is passed over if its first entry of that sensor is already too new. The answers are the same. The crowd's looks now take under 30 ms in all.

With the threads placed as above, the slowest request took 137 to 190 ms of its second. With 12 copies and 12 other tests on 8 cores, the slowest of 42 runs took 525 ms.

To give the test a longer wait was weighed, and would have hidden the fault. The test is unchanged.

## What it costs

The piece that holds a recent entry is searched from both ends, which is at most 512 more comparisons of sensors' ids.

## The test

`a_look_for_an_old_entry_does_not_walk_through_all_of_its_sensors_recent_ones` fails without the fix.
