# A10. The page forgets a flooded gauge whose newest entry has no level

Status: partly fixed.

## How it showed

At `01c2cc0`, after `level=4.2` and then `battery=12.1`, `/page/levels.json` gave null for the level, so "Highest" named a lower gauge. A gap did the same.

## The cause

The node looked at each sensor's last entry only.

## The fix

The node remembers each gauge's newest level, with that reading's time, and looks back through the entries that it has not seen (`node/src/http/levels.rs`). That may read the disk, and finds nothing for a rain gauge.
So a search goes back 512 numbers at most, a request begins no step after 0.1 s, the next request goes on from there, and gauges that had a level lately go first.

## The test

`a_level_outlasts_gaps_and_readings_that_have_none` in `node/tests/api/page.rs`. The first case was run again on four real nodes: `01c2cc0` gave null, and the new program 4.2.

## Attempts to break it

The test has 95 readings without a level, a gap of 8,900 numbers, and 697 more readings once the level is known.

A second reader ran it on one node with 4,000 gauges of 30 readings each. Half had no level at all, and the rest had one, up to 29 readings back. Each request took 0.1 s, but found only 30 to 70 levels, so after 25 requests 905 of the 2,000
were still missing. The page's tests in the browser pass.

## What it cost

Up to about 0.1 s of a disk thread for each request while searches are unfinished, and 56 bytes a sensor. The age that the page shows is that of the level, and no longer that of the last entry.

## What is left

A level that lies behind over 512 entries without one is not found, if no page asked that node in between; an older level may be shown instead, with its true age. The expected failure is
`known_issue_a_level_is_found_behind_any_number_of_readings_that_have_none`. Keeping each sensor's last level in the store's checkpoint would end it, but changes that format, and was not tried.

In a large valley, the first page that is opened after a node's start lacks such levels for dozens of requests, until the searches have found them.
