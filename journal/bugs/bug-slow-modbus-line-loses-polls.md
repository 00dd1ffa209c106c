# Live units on a slow Modbus line lost their polls

**Found by** a tester of the gauge's last fixes, on real processes beside 48088cfe.

## How it showed

A mock gateway served one request at a time. With five live units that take 2.5 s, 11 of 20 polls were logged. At 2 s and two connections, one unit was never heard. The program from before [the grace](bug-dead-modbus-units-hold-up-a-start.md) logged all.

## The cause

At a start the grace is 250 ms, so requests piled up on the line, and timed out while they stood behind each other. Those units then polled from the dead ones' queue, in step with the live ones, and timed out again. At a gateway with few connections, the gauge's own tries turned each other away until their time was up.

## The fix

A request's 3 s begin at the last answer to an earlier request. While the gateway is claimed, no try begins beside another. The wait for a turn does not count toward the time for tries. The same two runs then logged 20 and 19 of 20 polls, and a live unit behind twelve dead ones still has all of its own.

## Tests

`requests_that_pile_up_on_a_slow_line_are_all_heard_and_a_dead_sensors_is_given_up` and `no_try_begins_beside_another_while_the_gateway_is_claimed`.

## What it costs, and what is left

At a slow gateway with few connections, the first round of polls takes two to three times as long as in single file, since tries are given up until one is answered.
