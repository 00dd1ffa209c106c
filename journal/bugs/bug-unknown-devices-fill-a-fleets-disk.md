# Other people's devices filled a fleet's disk

An independent test of `48088cfe` found it. The documented topic matches every device of a network. Their messages took all of a disk of 8 MiB, and the gateway's own gauges stopped for good.

## The cause

The two files of such messages had a fixed limit of 32 MB each, where the manual said 32 in all.

## The fix

Together they have an eighth of the room, and 32 MB at most. On a full disk they go, once the spools have nothing more to give.

## The test

`unknown_devices_take_an_eighth_of_a_small_disk_and_their_newest_messages_stay`.

## The cost

Fewer such messages are kept.
