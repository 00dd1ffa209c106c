# A second level took the place of a first that had failed

## Who found it, and how it showed

An independent test of the gauge gave it two levels, upstream and tailwater. In a flood `4.5,1.0` became `-9999,1.0`. The gate said `clear`, and an all-clear went out.

## The cause

Rules take a reading's first value of a kind. Three places let the second move up: the decoder closed up the row, the spool signed a corrected second value alone, and the list of gauges took the first value that was plausible.

## The fix

A value is set aside if one of its kind before it is missing. A corrected value is signed with those of its kind before it. The list takes the first value, and only then asks whether it is plausible.

Signing a failure code in the empty place would have kept the second value in the log. But the gauge promises never to sign one, and exports would pass it on as a number.

## What it costs

While the first instrument fails, the second's values wait in `skipped`. A first value of rain is logged twice under one time if a second is added later. Rules take that for a repeat, but a plain sum over an export counts both. The second alone would have passed for a correction of the first.

## The tests

The first two of `decode/tests/places.rs`, and `a_second_level_is_not_shown_for_a_first_that_has_failed`, failed before the change.
