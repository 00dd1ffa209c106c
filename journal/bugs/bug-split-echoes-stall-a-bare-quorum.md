# One stray echo stalled a bare quorum for seconds

Status: partly fixed.

## How it showed

On 1,000 real nodes, [`survivors` stalled](../reports/figures-of-1-0.md#the-stall-of-survivors) for 3 s because dismissed authors had echoed their own vertices. CI had met [a miss of 6.6 s](bug-rare-misses-hidden-by-seeds.md) that nobody had traced, and [the first ceilings](bug-misses-without-ceilings.md) found one of 15.3 s.

## The cause

We traced every vote of four simulated misses. In each, the nodes had echoed two authors in a term's first round, while the quorum needed them all.

| Run | Why the echoes differed |
|---|---|
| `satellite-one` at 20% loss, seed 14 | A slow round closed just before its author's dismissal came. That author wrote in the next, and echoed itself |
| `far-call` on 240 ms, seed 4 | The same race, in which three others echoed the old author. That one then won the new term, and wrote nothing, since it had a vertex in the slot |
| 19 nodes of which four are slow, seed 2 | A slow node began the election's turns 0.3 s late, and showed a better ticket as the others echoed |
| `pause-then-death`, seed 198 | One node lost every copy of the winner's ticket for 0.7 s |

The race is no rare chance, since a slow round's certificate and its timeout certificate wait for the same last voter. The cost came from the wait afterwards. At most the node with the stray echo knew of the split, and the rest sat out the whole wait for a certificate, of 2 to 5 s.

## The fix

None of it changes what a node may sign, or any message.

- After a round in which a node timed out, or which took as long, it echoes nothing uncertified for one retry in the round that builds on it. A vertex usually takes that long to come anyway. We first held only the author's own echo, which the second trace showed to be too little.
- A node that has echoed the last term's author counts the slot as contested. An author that succeeds itself writes again.
- A node notes the echoes that it is sent. If they leave no quorum among the nodes that are up, it times out after the wait for a silent author. Any stray echo would have been simpler evidence, but liars could then have shortened every wait. The new wait doubles like the others, since on very slow links living nodes pass for dead.

These are the p99s in seconds, with each change by itself. A change deals the rest of its run anew, so single figures say little.

| Run | Before | The held echo | The turns | The noted echoes |
|---|--:|--:|--:|--:|
| `satellite-one`, 14 | 15.3 | 2.7 | | 3.7 |
| `pause-then-death`, 198 | 6.6 | 6.6 | 6.6 | 4.1 |
| 19 nodes, 2 | 4.8 | | 3.2 | 6.3 |

## What failed

For the table's middle column, a rival's ticket showed a node that the turns had begun. A ceiling caught that: `far-ouster` behind a satellite took up to 11.5 s with all changes and 6.5 s with this one, against 3.8 s. We did not trace why, and left it out.
Nodes that had lately run late stood last in elections. The 19 nodes then missed in 2 of 12 seeds, against 4. We left that out: on machines that are all full, liars would win every election.
A quicker return from sync-only mode took one seed from 5.4 to 4.6 s, which is too little to show a gain.

## The tests

The puppet's `splits` has one for each rule.

## What is left

A split still costs a second change of author. Only aggregators see echoes, so the last rule does little beyond a few dozen nodes. Nothing was run on 1,000 nodes.
The 19 nodes still miss. In seed 12 a slow node was out of the rounds for 1.2 s after the deaths, and another won a lane and took 2.5 s over the backlog. `far-call` and `pauses-beside-an-ouster` miss as often as before.
