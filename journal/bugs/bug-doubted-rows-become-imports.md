# Rows in doubt became plain imports when they were set back

**Found by** an independent test of 7c0900c6, by reading the code.

## How it showed

In a backlog that the allowance could not carry, rows that might be another station's were signed as imports, with no gap beside them.

## The cause

Their doubt was stored only as the gaps around them, and those are dropped from old rows, since a gap puts the present in doubt.

## The fix

A stored row has a flag for its doubt, in a bit that was always 0. When its turn as an import comes, it is skipped and named, as it is in a stated import.

That alone would have lost a true row for good, since the spool would have known it for a repeat after its station was declared. So a sure row of such a date does not count as a repeat of a doubted one.

## Tests

`a_row_in_doubt_that_is_set_back_is_no_import_until_it_has_come_again_as_sure`.

## What it costs, and what is left

An honest logger's rows in doubt must be given again. A doubted row that was signed, and is dated between two that were skipped, is then logged twice. On a full disk such rows are still signed where they lie, as readings between their gaps.
