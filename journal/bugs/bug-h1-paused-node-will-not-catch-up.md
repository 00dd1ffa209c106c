# H1: a paused node refused to catch up for longer than it was paused

Status: fixed.

## How it showed

A simulated node that was paused for 20 s took 26 s to catch up, and a real one paused for 12 s took 16.5 s. A liar could bring this about by answering one probe late. If it then fell silent, a valley of four
sealed nothing for 75 s after a pause of 60 s.

## The cause

A reply that waits through a pause makes the round trip as long as the pause, for a moment. Each peer that declined a piece in that moment was left alone until a time that was fixed from that round trip.

## The fix

The fetch keeps the start of the wait and its length in retries, so the wait shrinks with the estimate.

## The test

`a_reply_from_before_a_pause_does_not_put_off_the_fetch_for_as_long_again` fails with the planted bug `recovery-backoff-keeps-its-end`. `one_late_reply_to_a_probe_does_not_keep_a_node_from_catching_up` has the liar.
The first reproduction now catches up in 0.6 s, and with the liar and a pause of 60 s the valley goes on after 0.6 s.

## Attempts to break it

The fetch's other waits were read for the same mistake. A repeated request keeps its end, but the piece's own timeout does not, and moves it to another peer. The pause between hellos has a cap.
`sim --swarm --lasting` draws long pauses under load. At `01c2cc0` three of its first 140 seeds took 19 to 25 s to catch up, and with the fix none of the first 400 took 10 s.

## What it cost

Nothing.
