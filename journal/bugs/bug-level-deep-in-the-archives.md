# A level behind over 512 other readings in the archives is not shown

Status: open. We knew it as a limit of [the search for the newest values](bug-an-old-level-replaces-a-flood.md#what-is-left). The page shows no level, and not a wrong one.

## The cause

Nothing records which kinds a gauge has ever measured. A gauge whose probe failed before all the log that a node has kept looks just like a rain gauge, until its whole history has been read.

## What was tried

We lifted the limit. The level was then found, and the other tests of that search passed. But the search for one rain gauge then ends only at its first entry.
Every node whose page is open would fetch nearly the whole archive after each start, over the links and from the archives that catching up and old receipts need. We undid it.

A higher limit only moves the edge. The cure is to keep each gauge's kinds in the archives' snapshots, which changes a stored format.

## Test

`known_issue_a_level_is_found_behind_any_number_of_other_readings_in_the_archives`, in `crates/store/src/tests/newest.rs`.
