# Idle connections took a slow PLC's place

It was reported after the Modbus server's first fix. A PLC that polled less often than every 5 s lost its connection to 64 that never asked anything.

## The cause

The quietest connection made room, and one that had just come counted as less quiet than such a PLC.

## The fix

Connections that have never asked go first, unless they are few and new. Next come those of an address that has over half of all. A crowd that asks, from many addresses or the PLC's own, can still make it connect again.

## The test

It is `a_crowd_of_connections_takes_no_slow_plcs_place`.
