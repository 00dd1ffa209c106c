# O15. A node that was paused with its clocks gives old answers of any age

Status: open.

## How it showed

[`frozen.py`](../outside-check/edges/frozen.py) pauses a node for 12 s, and sets its clocks back by as much, as the pause of a virtual machine does. The steady clock also leaves out a machine's suspend.
At `ad12451`, in three tries of three, the waking node told a last number and a 404 that had been untrue for 8 s, and `/readyz` was 200. That breaks P25 and P50.

## The cause

The node believes a poll, and a seal, for 5 s by its own clock. This is inferred from the documents, and not traced.

## What is left

No fix has been tried. A poll that begins after the request has come needs no clock: see [N1](bug-n1-behind-and-healthy.md).
