# Firmware could fill a small spool while a reading waited for the archives

**Found by** a tester of the gauge's last fixes, from the code.

## How it showed

A spool of under 130 places would refuse a new reading, though all but one of its readings were logged.

## The cause

[A reading that waits](bug-firmware-signs-again-without-archives.md) kept the room of up to 128 later ones. A refused reading ended the wait, but was itself not stored.

## The fix

It keeps the room of 16 at most, which fit one sector of flash. A lost reading is worse than a double, which rules count once.

## Tests

`a_reading_that_waits_for_the_archives_never_fills_one_sector_of_flash`.

## What it costs, and what is left

The reading is signed again if the archives stay away for 16 further ones.
