# A retried SDI-12 reply turned a battery's volts into the level

Status: fixed.

## How it showed

An independent test of loggers' inputs repeated `3D0!`, as a recorder does when it has not understood. The gauge signed 12.6 m for a level of 0.912 m.

## The cause

A value's place came from the order of arrival. The digit of `aDn!` was dropped, and a measurement whose count was lost passed for a continuous one.
The same blindness to commands signed the reply to `aX…!`, took a reply with no checksum after `aMC!`, and left no gap for a measurement of rain that gave nothing.

## The fix

The decoder follows the commands, on the same line as their replies or on their own. It takes only the next `Dn`. An equal repeat is passed over, and one that differs replaces the first while the measurement is open, since the first is the one that was not understood.
With no count, `D0` still has known places, so it is read and later replies are refused. To refuse all would have shut out adapters that hide the count.

Where no commands are shown, a reply that equals an earlier one of its measurement is refused. If it was true after all, the count is never reached, and nothing false is signed.

`aR0!` may give other values than `aM!`. We first meant to let the first family of commands hold, but a port's state outlasts restarts, so an owner who changed over would be refused for good. Now only a continuous reply of another length, straight after a counted measurement, is refused.

## What it costs

A sensor whose replies within one measurement are equal needs an input that shows the commands. An adapter that asks for checksums must show them.

## The tests

All five in `decode/tests/buses.rs` failed before.

## Attempts to break it

An independent test garbled the command of a measurement whose rain equalled the last. It passed for a retry, and left no gap. A repeat after a whole measurement now leaves one. It also showed an older fault: a neighbour's unanswered command at a line's start hid the gauge's own command behind it.
