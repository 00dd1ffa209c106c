# Dead Modbus units held up live ones at a start, and at a gateway with one connection

**Found by** a second tester of the changes after 48088cfe, with a mock gateway.

## How it showed

Behind twelve dead units, a live one had 7 of 22 polls logged and a pause of 30 s. With one connection and two dead units it had 9.

## The cause

A turn lasted as long as its timeout. More queues could not help, since at a start nothing is known, and a connection is one for all queues.

## The fix

A try has a grace of 250 ms, or twice what answers take. Then the next sensor may begin, and the try is given up if the gateway turns that one away. A try that is given up doubles its next grace, so a slow sensor is heard in the end. A first silent try is repeated in single file, since on a serial line it may only have waited behind others. In the same runs the live unit has all its polls logged, and its longest pause is 3 s.

## Tests

The two tests of `source/turns.rs`.

## What it costs, and what is left

A sensor that dies is asked once more. On a true serial line, the gateway's own timeout for a dead unit still delays the others, which no client can change.
