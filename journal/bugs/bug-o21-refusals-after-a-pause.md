# O21. A node that wakes from a pause can say for a moment that it is catching up

Status: fixed.

## How it showed

The outside check ran `dry -nodes 4 -wire -spells 3` with seed 5, on a debug build and busy cores, and broke `true-refusals`. All four nodes had been stopped at once, and one went on after 5.8 s.
In its first 2 ms it refused 19 requests, most of which had waited through the pause, as "starting or catching up". No client had seen an entry saved that it lacked, and 10 ms later it served again.

## The cause

Since [O3](bug-o3-hung-reads.md), the API refuses clients while one turn of the protocol's thread has taken over 5 s, so that it does not answer from a log that stands still.
If a pause begins in the middle of a turn, that turn seems so long until it ends.

That was confirmed on four real nodes of `edfd33b8`. One was stopped again and again until `/proc` showed where its protocol's thread had been caught, and was then left so for 5.6 s while 20 requests came.
Caught in its wait between two turns, it answered all 20 when it woke, in five trials of six. In the other a connection was reset, which ended the script and was not traced. Caught while it computed, it refused all 20 as "starting or catching up", in three trials of three. At rest it took thousands of stops to catch it so.

## What was tried

At first no mend was tried. The refusal errs on the safe side, and tells the client to try again.

The turn's clock alone cannot tell a pause from a hung turn: both show a start that is over 5 s ago. The HTTP thread could tell them apart by a timer of its own, which a pause stops too, and count only the time for which it ran.
But a thread that is starved of the processor, or swapped out, sees the same gaps. It would then go on answering while the protocol's thread really hangs, which is the worse fault. So a mend is not shown to be impossible, but that one has a risk.

## The fix

That risk went with [nonces in the log](../decisions/freshness.md): an answer about the log's end needs a new round, which a hung thread cannot give. The refusal now only sends gauges elsewhere sooner.
So a turn counts as stuck once the HTTP thread has seen it overdue, and half a second more has passed. That thread also looks every 2 s unasked.

## The test

`a_node_that_wakes_in_the_middle_of_a_turn_serves_at_once` in `node/src/bridge.rs` was the expected failure. It moves a turn's start back by 6 s, with nothing run meanwhile.
The test after it shows that a turn which goes on is still refused. The trial with real pauses was not repeated.
