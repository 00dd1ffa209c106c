# Gauges behind one Modbus gateway starved each other

An independent test of `48088cfe` found it. All polls of a config began in the same instant. Behind a gateway with two connections, or a serial line that takes 0.9 s for an answer, half of the gauges logged nothing.

## The cause

Nothing made them take turns, the wait behind the others counted toward each one's 3 s, and no poll was tried again.

## The fix

Polls take turns at each host and port, and are dated when their turn comes. With one queue, each dead sensor would hold all the others up for 3 s, so sensors that were silent at their last poll have a second queue. A poll that is turned away or finds the sensor busy is tried again after a random pause, which also serves gauges in separate processes.

## The test

`all_gauges_behind_a_gateway_with_one_connection_have_their_first_poll_logged`.

## The cost

The polls of one host are as slow as their sum, even if it could answer them side by side. A host that is down is asked about four times a second for half of each period, and for 10 s at most.

## Dead sensors beside live ones

A second tester found that the turns had made this worse, with twelve dead units and a live one that is polled every 2 s. A gateway that answers for a dead unit with an exception after 1 s kept them all in the first queue, so the live one had 3 polls of 22, where `48088cfe` had them all. And a live sensor that missed one answer waited in the second queue behind every dead one.

So a poll without any value counts as a miss, and a sensor joins the dead ones, in a third queue, only at its second miss in a row. `a_sensor_that_has_missed_one_poll_does_not_wait_behind_dead_ones` shows both. To go ahead without a turn after one period was not built, since the dead units would then fill a serial line again.

Sensors that have just died, or are dead at the start, still hold the others up for 3 s each, once. At a gateway with one connection, dead sensors keep that busy, and live ones get only some of their polls.
