# A state file said `clear` after its machine was paused

The manual admitted it, and a review of the documented limits judged that it could be mended. A virtual machine is paused with its clocks, the river floods, and the machine wakes. For up to 5 s `gate` believed the file from before the pause.

## The cause

The file's age was judged by clocks that had stood still. Nothing on that machine shows the pause, so only an answer from outside, to a question asked afterwards, can rule it out.

## The fix

The state now says how old its view is, and is written as soon as a newer view is proved. Before `gate` says `clear` from a file, it waits for a view whose nonce was drawn after it was started. Any other answer ends the wait at once.

A socket to the follower, which would draw a nonce for each question, was not built: nonces are rationed, and one comes every second anyway. Nor was a look at the hardware clock, which some hosts pause too.

## What it costs

These are 40 s on four resting nodes, with a loop like that of `relay.sh`, whose relay drops after 5 s.

| | Median time for `clear` | Longest time between pulses |
|---|--:|--:|
| `--trust-clock`, which answers as before | 0.01 s | 0.6 s |
| One rule | 0.5 s | 1.2 s |
| Four rules, one after another | 1.1 s | 4.5 s |
| One rule, with `--stale-after 30s` | 6.2 s | 6.8 s |

The last two nearly made us give it up, since a machine that is never paused gains nothing. But they fail on the safe side, and `--trust-clock` cures both. A large valley adds the time of its round, which was not measured.

## What is left

A pause can still fall between the gate's last look and the relay's pulse, so no single pulse may open a gate. A gate that asks over MQTT [was mended later](bug-gate-paused-with-its-follower.md).

## The test

`a_state_file_from_before_a_pause_of_the_whole_machine_is_not_clear` in `cli/gates.rs`.
Two older fault tests and the audit ask both with and without `--trust-clock`, so that they sample as often as before, and the wait hides nothing from them.
