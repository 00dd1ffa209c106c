# O14. One rotten byte silently loses hundreds of a new gauge's rows

Status: open.

## How it showed

[`rot.py`](../outside-check/edges/rot.py) damages one file of a stopped gauge's spool. At `ad12451`, with seed 31, each of the 12 gauges of 120 that broke a check had the damage in `unnumbered`, which holds the rows that wait for a first number.
One changed bit cost up to 38 rows of 40, with no gap and no word.

By hand: a new gauge stored 300 rows and then 3, with no link. One digit of the first row was changed. The next gauge logged the 3, exited with 0, and deleted the file. `65501da` does the same.

## The cause

All rows of one read share a checksum. A record that fails it is passed over as if it were a torn end, wherever it is. Only a sector that cannot be read is reported, and keeps the file.

## What is left

No fix has been tried. The reserve has the same records, and was not tried.
