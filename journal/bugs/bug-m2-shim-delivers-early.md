# M2. The drills' shim delivered datagrams early, and its test failed now and then

Status: fixed.

## How it showed

`the_shim_loses_as_told_and_delivers_nothing_early` failed in one run of CI on a busy machine, and then passed 300 times. Such a test can block any change.

## The cause

The fault was in the shim, and the test was right. `Shim::receive` is given the node's time by its caller, and then reads the machine's clock, on which the sender stamped the datagram.
It took the two for one instant. If the thread was put off between them, every datagram of that call fell due early by the length of that pause. So a drill's links were a little quicker than told, on full machines most of all.

## The fix

A held datagram keeps its due time on the machine's clock too. If that has not come when the node's clock says so, it is held again for the rest.

## The test

`the_shim_delivers_nothing_early_after_its_caller_was_put_off`, in `crates/drill/src/run/node/tests.rs`, hands the shim a time that is 100 ms old. Without the fix a delay of 200 ms shrinks to 100. The old test is unchanged.

## Attempts to break it

The first failure was too rare to repeat, so the new test stands in for it.

A second reader (a model) ran the shim's four tests 30 times, six at once on one core of a busy machine. All passed.

## What it cost

Eight bytes for each datagram in flight, in drills only.
