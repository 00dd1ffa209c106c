# On a full disk, an old value was still signed after its correction

**Found by** reading [the first fix](bug-old-value-replaces-its-correction.md), which said so.

## How it showed

An import that drained from a full disk replaced the corrections that a live file had made meanwhile.

## The cause

With no room, old rows get their numbers where they lie, and no correction can be stored behind them.

## The fix

Such rows go to the end of the old ones. They wait until the others have given their room back, and their corrections then follow them as usual.

## Tests

`a_correction_stays_the_last_value_of_its_date_on_a_full_disk`.

## What it costs, and what is left

The list of old rows lies in the head, which cannot grow on a full disk, so it is split into eight parts at most. Further corrected rows are signed as before, and so is one whose correction the spool has forgotten to make room.
