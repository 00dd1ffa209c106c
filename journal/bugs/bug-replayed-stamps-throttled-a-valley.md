# Replayed datagrams kept a valley at one round at a time

**Found by** [a reading of the wire](../reports/reading-of-the-new-wire.md#replays-throttle-a-valley), and shown on real nodes.

## The cause

A stamp's number has eight bits. Half of all old stamps seemed to be ahead of the last, and each booked up to ten as lost.

## The fix

A peer's numbers, its clock and the receiver's clock run together. A stamp that does not fit the last one breaks that series. Its sender's losses, and its word of a queue, then count only from 4 s later. True stamps keep breaking a series of replays, and replays a true one.

| Option | Verdict |
|---|---|
| A number that the receiver has chosen | The whole cure, and a change of the wire |
| Refuse a stamp that does not fit | Whichever series came first after a silence would keep the other out, and a pause would cost true stamps |
| Doubt only the losses from before the break | Our first build. A thinned replay of the last 12 s ends where the true stamps go on, so its losses stood |

## The test

`replayed_stamps_throttle_no_node` was an expected failure. It tries 48 ways of replaying, the clocks' wrap among them, against peers that make a stamp every 40 ms to 3 s.

## What is left

A recording that is played at its own pace, while its senders say nothing to that node for over 4 s, still passes. An expected failure shows that.
Replays can also keep a node from counting losses at all. It then finds only a queue that delays.
