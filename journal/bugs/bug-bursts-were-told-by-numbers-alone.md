# Bursts were told by their numbers alone

[A second reading](../reports/reading-of-the-changed-series.md) found it, before any release. A false level of 9 m stayed the crest after `submit --import` had corrected it, however often that was given, if it was the gauge's newest reading. And an imported file with 3.5 m, rain and 1.0 m in three rows of one date had no crest of 3.5 m.

## The cause

An import replaces a date's values unless it is part of a burst, and any two values with successive numbers were a burst.

## The fix

An import is no part of a burst of live rows. Readings of the same date that have only other kinds do not end a burst. The cost is that a false import needs a reading of another date before a second import can correct it.

## The tests

They are `an_import_corrects_a_gauges_newest_reading`, `imported_rows_of_one_date_hide_no_crest_though_other_kinds_come_between`, and in Python `test_an_import_corrects_a_crest_unless_it_is_part_of_a_burst_of_imports`.
