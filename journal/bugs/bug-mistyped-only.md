# A mistyped `only` dropped every row, and a garbled label its rain

Status: fixed.

## How it showed

An independent check of the known limits declared `only.Site = "upsteam"`. No row was logged, and the exit code was 0. Another test noted that a labelled line whose label for rain is garbled gets no gap.

## The cause

Each row was judged alone, and any one row may rightly be of another series, or have no rain.

## The fix

The decoder remembers which conditions have ever let a value through. It reports a fault if rows were passed over while one never has: at the input's end, or after a minute on a live input.
A count of rows would not do, since a file that is sorted by site may have thousands of others first. Once a condition has matched, a later file with no row for it is no fault.

A labelled line is refused, behind a gap, if it has the other labels and as many numbers as the last line with rain, but not that label. An instrument that prints rain only when it has some has fewer numbers then.

## What it costs

A new gauge on a shared topic reports one fault if its own instrument is silent for the first minute. The messages that a live input passed over before the slip was mended are not kept.

## The tests

`an_input_that_ends_before_only_has_ever_matched_is_a_fault`, `a_live_input_says_once_that_only_has_matched_nothing` and `a_line_whose_label_for_rain_is_garbled_leaves_a_gap` failed before.

## Attempts to break it

An independent test mistyped the `only` of rain in rows that also have a level, and the name of a section. Both were still silent, and both are now reported.
