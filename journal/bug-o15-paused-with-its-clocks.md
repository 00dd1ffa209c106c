# O15. A node that was paused with its clocks gives old answers of any age

Status: partly fixed.

## How it showed

[`frozen.py`](../outside-check/edges/frozen.py) pauses a node for 12 s, and sets its clocks back by as much, as the pause of a virtual machine does. The steady clock also leaves out a machine's suspend.
At `ad12451`, in three tries of three, the waking node told a last number and a 404 that had been untrue for 8 s, and `/readyz` was 200. That breaks P25 and P50.

## The cause

The node believes a poll, and a seal, for 5 s by its own clock. This is inferred from the documents, and not traced.

## The fix

That of [N1](bug-n1-behind-and-healthy.md): a poll that begins after the request has come needs no clock. At `20ee6c0` and `71b611a`, `frozen.py` got no old last number and no false 404.

## What is left

`/readyz` still goes by the age of the last seal. With both of those programs, a node that woke 8 s into an outage said 200. No fix has been tried.
