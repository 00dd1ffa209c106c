# Firmware without its bookmark signed a reading again while the archives were away

**Found by** the author of [the fix that caused it](bug-gauges-waited-for-dropped-receipts.md).

## How it showed

A reading that was logged just before a long sleep was logged twice.

## The cause

The nodes' word that they cannot show a receipt counted as proof that another entry had the number.

## The fix

The reading waits if it is from before the start, the spool has met the log before, and the log has no number that the spool has not given. Later readings are logged meanwhile, and proved by the state.

To release it without a proof would lose the new readings of a backup.

## Tests

`without_a_bookmark_a_reading_waits_for_the_archives_and_holds_up_no_later_one`.

## What it costs, and what is left

The gauge asks again every 3 s, and reports later readings only afterwards. The library does not know the spool's size, so it signs the reading again once 128 wait or the spool refuses one.
