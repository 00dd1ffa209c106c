# A gate over MQTT said `clear` after it was paused with its follower

Our [mend of the state file](bug-state-file-after-a-pause.md) had left this. One virtual machine holds both, and is paused while the river floods. For up to 5 s after it woke, the gate said `clear`.

## The cause

A challenge proves that a state was issued after the question, and not that its view was. The follower noticed a pause only by the gate's clock, which had stood still too.

## The fix

The first state that names the gate's nonce dates the question by the follower's own clock. Before the gate says `clear`, it waits for a state of the same boot whose view is newer than that. Other answers come at once. See `crates/follower/src/question.rs`.

We first meant to have the follower name a nonce only once it had a newer view. That would have delayed alerts too, and gates of earlier releases give up after 3 s.

Under a long `--stale-after`, the wait would have dropped every relay. So while gates ask, such a follower proves a view every 2 s.

## What it costs

`clear` over MQTT takes a second or two, as from a file. A follower of an earlier release does not say how old its view is, and is believed as before, so that gates can be upgraded first.

## The test

`a_gate_that_was_paused_with_its_follower_hears_no_clear_through_the_broker`, in `cli/gates.rs`.
