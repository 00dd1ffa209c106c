# G11. A clean stop lost lines that had been read, and exited with 0

Status: fixed.

## How it showed

SIGTERM dropped the rows that waited in memory. With a silent link nothing was stored in the first 2 s of each start, and with a new spool nothing at all.

## The cause

A stop dropped the source with all that it held. A new spool may stand in for a lost one, so it can number no row until the valley has answered.

## The fix

A stop now lets the source finish. The gauge stores what was read and what its pipe holds at that moment, or the MQTT messages in hand. While a spool is new, rows go into its file `unnumbered`
with their times, up to 100,000. They are numbered first when the valley answers, and [marks](bug-g6-k2-mqtt-twice.md) keep a crash from numbering one twice. `tidewatch backlog` counts them.

## The test

`a_gauge_that_is_stopped_keeps_the_lines_that_it_has_read` is the first reproduction, and fails with `01c2cc0`. `lines_that_come_before_a_new_spool_has_its_number_are_kept_with_their_times` fails with the first fix too.

## Attempts to break it

The first fix stored what was in the channel. With a new spool it only exited with an error, so the rows were still lost. It also lost the row in the reader's hand, and MQTT messages of QoS 0.
The present fix went through the random stops of [G5](bug-g5-half-a-line.md).

A second reader (a model) ran the stops told under [G5](bug-g5-half-a-line.md), on a pipe, a named pipe and a pseudo-terminal. The changed test only waits longer before its signal, and demands the same.

## What it cost

A stop takes up to 0.1 s longer on a quiet pipe. The spool has a new file, which `01c2cc0` would not read, so let a gauge get its first number before going back to that version.
