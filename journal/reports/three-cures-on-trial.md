# Three cures for late readings were held back for a fault that was not theirs

We had cures for [links that change](../bugs/bug-changing-links-pass-for-faults.md), [split echoes](../bugs/bug-split-echoes-stall-a-bare-quorum.md) and [dead authors](../bugs/bug-dead-authors-waited-for.md). Together they turned one sound test red, so at first none was taken.

We meant to find the guilty one by taking each out. That would have misled us, since any change of timing deals all seeds anew. More seeds of the old program showed that it missed too, and a trace of the red seed showed [an older bug in elections](../bugs/bug-one-node-takes-every-lane.md). All three cures are in the product now.

Seed 14 of `full-false-clock` was traced along with them. Two rates are cut to 75 of 125 kB/s and climb back slowly, and correct authors are then dismissed. Counting no grievances on a full uplink only took it from 6.4 to 5.3 s, so that was left out.
