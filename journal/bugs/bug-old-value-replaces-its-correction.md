# A value that was set back replaced its own correction

**Found by** an independent test of 7c0900c6.

## How it showed

An import waited for its allowance, and the live file corrected a false 9.5 m in it. The 9.5 m was signed later, and so counted in the series and the crest.

## The cause

The last value for a date counts, and rows that are set back lose their place.

## The fix

When such a row's turn comes, any live correction of it is signed again behind it, as an import. To drop the first value would have been simpler, but a reset clock's true row looks the same.

## Tests

`a_correction_stays_the_last_value_of_its_date_though_the_first_was_set_back`.

## What it costs, and what is left

The correction is in the log twice. On a full disk old rows get their numbers where they lie, and this is not done.

[A later fix](bug-full-disk-signs-a-value-after-its-correction.md) covers that.
