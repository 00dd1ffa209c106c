# S1: a wiped node that had recovered was lost again after a blackout

Status: fixed.

## How it showed

A node lost its disk and recovered in a quiet valley. Seconds later all nodes were killed. The node came back as lost, its answers did not count,
and a bare quorum that needed it stayed in `asking` for good. It took no liar, and never more than one lost journal. It showed in the simulator, and on four real nodes.

## The cause

A wiped node calls rounds up to its fence, so a quiet valley rests on the very seal that ends the loss. The node called itself sound by that seal, which was
only in memory. No vote followed for up to 20 s, so nothing synced it.

## The fix

`Rejoin::step` has the journal synced once a seal reaches the fence, and the node calls itself sound, to peers and to operators, only after that sync.

## The test

`a_wiped_node_that_has_recovered_stays_so_through_a_power_cut` fails with the planted bug `recovery-seal-not-synced`. `a_blackout_in_the_quiet_does_not_undo_a_wiped_nodes_recovery`
runs the whole valley. Both first reproductions now pass: the simulated one, and the one on real nodes, which saves its second reading.

## Attempts to break it

A second reader (a model) held it against the argument for h + 3. The fence does not move, and the node only calls itself sound later, so safety is untouched. The seal's record precedes the
one that is waited for, and each checkpoint writes the seal again before it prunes. `sim --swarm --lasting` now draws this trouble in every fourth seed: 17 of 40 such
scenarios fail at `01c2cc0`, and none with the fix.

## What it cost

One more sync for each recovery.
