# An edit of a rule forgot a gauge that had drowned while high

An independent test of the gates found it. A gauge rose through 3.1 m to 5 m and drowned. Much later `above` was edited from 3 to 3.2, and the gate fell from `alert` to `unknown`.

## The cause

An edited rule reads only the recent log again, and takes older floods from the bookmark. That held the figure with which a gauge first went high, which is nearly always just above the old threshold.
The same loss came from any edit of a `window`, and from raising `above` in a rule on silence, whose figure is the old threshold itself.

## The fix

A rule also keeps each high gauge's crest. The bookmark's list takes it as a second row of that gauge, so its format is the same. A figure over another window still counts, and a silent gauge stays silent.

The last figure was the first idea, but a gauge that has sunk to between the two thresholds is still high. Reading the log back to the flood would be exact, but may take days of entries, or dropped ones.
Keeping every high gauge high would leave an alert that no threshold ends.

## What it costs

A drowned gauge that had sunk below the new `clear`, but not below the old, stays at `alert` until it reports. Bookmarks of earlier releases hold no crest.

## The test

`a_gauge_that_drowned_while_high_stays_so_under_any_edit_…` in `cli/rule_changes.rs`. It also demands that a threshold above the crest ends the alert.
