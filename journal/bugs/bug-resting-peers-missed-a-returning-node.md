# A node that returned to resting peers behind a NAT saved nothing for 22 s

**Found by** an independent test of `48088cfe`. One fixed node of four came back just as the other died.

## The cause

It could not reach the two behind the NAT. They had passed it over while it was down, and so sent it no probe. They had no reading to call a round for, and wrote to it only at the heartbeat of 20 s.

## The fix

A resting node calls a round once so many of its panel have stopped answering that a quorum needs a node which has been passed over. It is then in the same state as after the heartbeat.
We turned down a probe to every absent node each second. That would cost every resting valley with a dead node a search for routes, for as long as the node stays dead.

On real nodes on a loaded machine, the wait fell from 22 s to 5.9 s. It takes 3 s to miss the dead peer, and the returning node then has its fence to pass. So the promise of 5 s is still missed by a second.

## The test

`a_node_needs_the_absent_once_a_peer_of_a_bare_quorum_stops_answering`.

## The cost

A resting valley with no node to spare runs a round whenever a probe is lost to a peer that has been quiet for 3 s.

An independent test then measured the cost on real nodes. With dead nodes and 20% loss, a round ran every 4 to 5 s, also with one or two nodes to spare. Bare quorums of 16 and 40 nodes sent 3.4 to 5.6 kB/s a node, against 1 to 1.5 before. We kept the fix, since a stop of 22 s is worse.
