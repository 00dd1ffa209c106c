# A node that was catching up asked a dead author for the log

Status: fixed.

## How it showed

We traced a miss of [`far-regroup`](../../scenarios/known-issues/far-regroup.toml), in which a bare quorum returns from a blackout and needs two nodes that are behind. One of those asked a dead node for two of its six pieces, and repeated each request. It was level after 4.7 s, and its fellow after 2.6 s.

## The cause

A node that has been away is shown the ticket of each lane's author, and took that for a sign of the holder's life. That author had also signed the newest seal, so it looked like a good source. Old certificates had long been kept from counting so, and tickets had been overlooked.

## The fix

A ticket goes by the rule for certificates: while a node starts, it counts only if its term begins past the rounds that the valley had reached. Nothing else that a peer passes on counts as a third node's sign of life.

To rank sources by their last message would also have done it here. But the dead author passed for a relay and an aggregator as well.

It costs nothing.

## The test

`a_node_that_catches_up_does_not_take_the_holder_of_an_old_ticket_for_alive`.

## What is left

That was one cause among several. In 63 seeds, `far-regroup` missed in 7 before this and the other cures, and in 9 after them. The median went from 4.3 to 4.2 s.

A third copy of each request on long paths left 4 misses, which may be chance. It is not in the product.

Seed 19 takes 6.5 s either way. An author lost its newest vertex in the power cut, and wrote another for that slot, though its peers still had the first. So it passed for a liar, the echoes were split, and the log waited 2.5 s for an anchor.
It might wait for its own vertices from its peers while it is fenced anyway. We have not tried that.
