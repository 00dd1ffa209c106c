# O13. After one failed write of its bookmark, a gauge signs half a row, under the wrong kind

Status: open.

## How it showed

[`errors.py`](../outside-check/edges/errors.py) makes calls to the disk fail, in gauges that are restarted on one pipe. At `ad12451`, with seed 31, at least 8 gauges of 100 logged `flow` as `level`.

By hand: the pipe was given `flow`, `7.5` and the `1.` of a further row. The third write of the spool's file `input` failed with `ENOSPC`, and the gauge was stopped cleanly.
The next gauge read `250` and `8.5`. The log then had `flow=7.5`, **`level=250`** and `level=8.5`. Both gauges exited with 0, and neither warned of it. `65501da` does the same.

## The cause

A gauge removes a bookmark that it cannot write, and goes on. The next one takes a missing bookmark for a new input, with no header and no row begun.

## What is left

No fix has been tried.
