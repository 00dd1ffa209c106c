# A gauge that never stored filled a fleet's disk

An independent test of `48088cfe` found it. It was a known issue too: a revoked gauge whose device went on sending kept its messages for ever, until all gauges waited.

## The cause

Nothing bounded them. Each also kept its whole file, with up to 255 messages that other gauges had stored.

## The fix

The messages of a gauge that is not running move to files of their own. Such gauges together get half of the room, and beyond that the largest loses its oldest behind a gap.

## The test

`an_absent_gauge_keeps_only_its_own_messages_and_gets_each_once_after_a_kill_in_their_move` and `an_absent_gauge_leaves_room_to_the_others_and_finds_its_newest_messages_behind_a_gap`.

## The cost

Acknowledged messages of such a gauge can be dropped. The other choice is that the broker drops those of all gauges.
