# O18. A spool's file that is cut short or removed loses its readings, with no gap and no word

Status: open.

## How it showed

[`rot.py`](../outside-check/edges/rot.py) at `71b611a`, with seed 62: four gauges of 120 whose `.entries` file was cut or removed lost up to 40 waiting readings. They signed no gap and said nothing. A fifth lost its file `unnumbered` as silently.
By hand: a gauge saved 3 readings, signed 40 more with no link, and was stopped. Its file was cut after ten slots. The next reading got number 11, which had been signed before. `ad12451` does the same.
P65 has a damaged spool cost a gap for just those numbers. The readings are gone with the bytes in any case, but nobody learns of it, and a rule on rain takes the rest for complete unless the silence was long.

## The cause

Inferred: only the slots themselves show the highest number that was signed. The file `progress` holds the highest that was settled.

## What is left

No fix has been tried. The spool could note its highest number in `progress` too.
