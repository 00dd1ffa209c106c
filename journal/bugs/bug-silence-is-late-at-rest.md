# An alert of silence was late in a resting valley

An independent test of [our fix for short outages](bug-short-outage-is-silence.md) found it. With `--stale-after 60s` and no other gauge, an alert that was due in 16 s took 84.

## The cause

The valley sealed a round only when the follower asked, every 12 s. Its log was then that of a string of outages, each of which excuses a gauge. No rule can tell those apart, so two changes to the rules only shortened the delay.

## The fix

A follower with a rule on silence now proves a view every 2 s, whatever its `--stale-after`. Log time then skips no step unless the valley is down.
It only brings a draw forward once the last is proved, and a light follower keeps to its budget of bytes. To shorten all of its periods would have taken its patience from a slow link.

## What it costs

Such a follower uses about as many bytes as one with the default `--stale-after`.

## The test

`a_long_stale_after_holds_up_neither_a_gate_at_a_broker_nor_an_alert_of_silence`, in `cli/gates.rs`. It replaces an expected failure that gave the rules the log of a string of outages.

A node that hangs needed [a further fix](bug-hung-node-holds-a-patient-follower.md).
