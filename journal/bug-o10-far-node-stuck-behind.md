# O10. A far node fell behind, and its fetch stood still for 20 s

Status: open.

## How it showed

The outside check ran `far -nodes 7 -gauges 100 -seed 23` at `3162572`. Two nodes were behind a satellite, 5% was lost, and an author was killed every 12 s.
One of the far nodes, which was never stopped, fell behind at the first kill. Its own log says that it held 3,072 entries at five reports in a row, over 20 s, while the valley's log grew from 4,709 to 9,782.
It refused its clients from 16 s to 50 s, and was up to 785 rounds behind. Then it caught up within a few seconds.

The refusals were true, and nothing was lost. But P23 of [the list](../docs/promise-list.md) has a node get level under load within 30 s, and from much further behind.
An author's restart in that spell had a p99 of 3.4 s, where the two before it had 2.4 and 1.8 s. By then the quorum needed a far node, and only one was serving.

## The cause

It is not known. The fetch stopped at the end of a piece, so the next piece never came whole. The node's log does not say whom it asked.

## What was tried

Only to reproduce it. The same plan at `65501da`, with seed 7, had no refusal by a serving node. A simulated valley of that shape ran with 40 seeds on each program.
With `65501da` a far node left service in nine of them, for up to 12 s in all. With `09d2aa0` that happened in one, for 2 s. So falling behind is older than the latest fixes, but no seed showed so long a standstill.

Those seeds also showed [T2](bug-t2-far-nodes.md) at its worst so far for 5% loss. After an author's death, one dismissal followed another, and the p99 was 6.4 to 6.8 s in four seeds. With `65501da` ten seeds missed, by up to 8.1 s.

## The test

There is none yet, since it has been seen once and not reproduced.

## What is left

All of it.
