# A10. The page forgets a flooded gauge whose newest entry has no level

Status: fixed.

## How it showed

At `01c2cc0`, after `level=4.2` and then `battery=12.1`, `/page/levels.json` gave null for the level, so "Highest" named a lower gauge. A gap did the same.

## The cause

The node looked at each sensor's last entry only.

## The fix

The node remembers each gauge's newest level, with that reading's time, and looks back through the entries that it has not seen (`node/src/http/levels.rs`). That may read the disk, and finds nothing for a rain gauge.
So a search goes back 512 numbers at most, a request begins no step after 50 ms, the next request goes on from there, and gauges that had a level lately go first.

That search reads a piece of the log for each entry, so it cannot go far. For another 50 ms each request therefore sweeps the log itself, newest entries first, for all gauges at once. No entry is swept twice, and none that is older
than every level that is still in doubt. A level replaces another only if its index is higher, so the two searches may find them in any order.

## The test

`a_level_outlasts_gaps_and_readings_that_have_none` in `node/tests/api/page.rs`. The first case was run again on four real nodes: `01c2cc0` gave null, and the new program 4.2.

`a_level_is_found_behind_any_number_of_readings_that_have_none` was the expected failure of the first search alone. `a_newer_level_is_found_behind_any_number_…` has three levels with 2,500 readings between them.

## Attempts to break it

The test has 95 readings without a level, a gap of 8,900 numbers, and 697 more readings once the level is known.

Before the sweep, a second reader (a model) ran it on one node with 4,000 gauges of 30 readings each. Half had no level at all, and the rest had one, up to 29 readings back. Each request took 0.1 s, but found only 30 to 70 levels, so after 25 requests 905 of the 2,000
were still missing. The page's tests in the browser pass.

With the sweep, its author found a level behind 120,000 readings in the second request, after 89 ms in all, on a disk in memory. The 4,000 gauges were not run again.

A third reader only read the sweep, and found no fault. Its memory is one record for each gauge and the stretches that are left, and a read that hangs holds only its own copy. No very long log was tried.

## What it cost

Up to about 0.1 s of a disk thread for each request while searches are unfinished, and 56 bytes a sensor. The age that the page shows is that of the level, and no longer that of the last entry.

One gauge that has never had a level makes the sweep read the whole log, once after each start of the node, and only while a page is open. In a long log, a level that is far back is found only after many requests,
and until then the page shows none, or an older one with its true age. To keep each sensor's last level in the store's checkpoint would spare that, but changes that format.
