# An edit of `valid` turned a drowned gauge's `alert` into `unknown`

An independent test of [our fix for invalid values](bug-invalid-value-stays-high-through-an-edit.md) found that it had caused this. A probe gave 327.67 m, then a true 5 m, and drowned. Much later its rule was given `valid = [0, 12]`.

## The cause

The bookmark had a flood's first figure and its highest. Both were the failure code, so the edit left none.

## The fix

A rule keeps up to eight further figures of each flood: the lowest, the highest, and those that lie furthest below the next. If any level of the flood is under a new upper bound, the lowest is, so that edit is judged exactly. The others serve an edit that raises `above` too.
They are further rows of the bookmark's list, so its format is the same. See `crates/rules/src/crests.rs`.

| Option, reasoned about | Against it |
|---|---|
| Keep the last figure too | A probe that drowns may well end with a failure code |
| Read the log back to the flood | That can take days of entries, or dropped ones |

## What it costs, and what is left

A high gauge takes up to about 300 bytes more in the bookmark. The cache's layout has changed, so a follower reads the recent log again once.
An edit that both raises `above` and narrows `valid` can still fall between the kept figures. An unsaved alert keeps only its newest figure, so such an edit in an outage can still make it `unknown`.

## The tests

`a_gauge_that_drowned_between_values_that_an_edit_has_made_invalid_stays_high`, in `cli/rule_changes.rs`, failed before. `a_true_crest_behind_a_value_that_an_edit_has_made_invalid_stays_high` was the expected failure.
