# S2: after a slow spell, one node sank every election for ever

Status: fixed.

## How it showed

One node of four was dead. Two others had slow disks for 20 s, and were restarted with good ones. Fifteen minutes later, on clean links, one lane was in its 186th term, and readings
waited 12 s at the median and 18.6 s at p99. About one seed in thirteen of that simulated scenario ended so.

## The cause

A candidate holds back its own echo for as long as a quorum takes to vote. The node that had not restarted still took that to be up to 4 s. So it was dismissed first, echoed nil, and split the round.
Only a certificate for all lanes renews that measure, and a split round has none. It was the only node without a lane, so it won again.

## The fix

A node that echoes nil in a slot that it wrote cuts the measure down to the author timeout (`Timers::overwaited`). A plain cap on the wait also cured it, but let a candidate far from the
quorum echo its own losing vertex.

## The test

`a_candidate_that_remembers_slow_disks_does_not_sink_election_after_election` runs 20 seeds, and fails with the planted bug `recovery-stale-measure-of-voting`.
The first reproduction now has a p99 of 83 ms.

## Attempts to break it

By reading: the new wait is shorter than the candidate's own vertex timeout, and in a small valley a bare quorum cannot dismiss it without that vote, so it echoes in time. A liar cannot lower the measure without
getting the node dismissed. `sim --swarm --lasting` draws such spells with syncs of 0.5 to 2 s: 2 of 60 of those scenarios fail at `01c2cc0`, and none with the fix. All 26 seeds of the first reproduction pass, and so did 224 wider draws, with syncs and links of up to 4 s.

## What it cost

Nothing was measured. Where disks really are that slow, a dismissed candidate underrates the quorum until four more rounds have been certified.
