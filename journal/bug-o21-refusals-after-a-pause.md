# O21. A node that wakes from a pause can say for a moment that it is catching up

Status: open.

## How it showed

The outside check ran `dry -nodes 4 -wire -spells 3` with seed 5, on a debug build and busy cores, and broke `true-refusals`. All four nodes had been stopped at once, and one went on after 5.8 s.
In its first 2 ms it refused 19 requests, most of which had waited through the pause, as "starting or catching up". No client had seen an entry saved that it lacked, and 10 ms later it served again.

## The cause

This is by reading. Since [O3](bug-o3-hung-reads.md), the API refuses clients while one turn of the protocol's thread has taken over 5 s, so that it does not answer from a log that stands still.
If a pause begins in the middle of a turn, that turn seems so long until it ends.

## What was tried

No mend was tried. The refusal errs on the safe side, and tells the client to try again.

## The test

There is none. The pause must begin within a turn, and a request must then be judged before that turn ends, which no test here can bring about every time.

## What is left

All of it. Only the reason that is given is false, against P42. No reading is lost.
