# O11. A gauge logs a whole file twice, after a torn bookmark or a `chmod`

Status: open.

## How it showed

[`spools.py`](../outside-check/edges/spools.py) cuts the power of gauges that read files. At `ad12451`, one gauge of 300 logged all 29 rows of its file twice (seed 33, with `GAUGES=200`).
Two cases were then shown by hand, on a file of 100 rows of rain with their own times. Each left 200 readings in the spool.

1. The gauge was killed at the sync of its file `input`. That kept its new first 512 bytes and its old rest, as a power cut may leave it.
2. The gauge was killed, and the unchanged file of rows was given a `chmod`. A new hard link did the same.

## The cause

The bookmark is longer than a sector, and is written in place. A torn one is taken for none, and the file for a new input. That the random case was a torn bookmark is inferred, and not traced.
In the second case the file's version holds its time of change, which `chmod` sets. The same bytes in another version are taken for a file that was written anew.

## What is left

No fix has been tried. By reading, a torn bookmark also makes a gauge on a serial port forget its header, as in [O13](bug-o13-lost-bookmark-signs-a-wrong-value.md).
