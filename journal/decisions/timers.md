# Timers, and keeping in step without clocks

**Replaced by [complaints](complaints.md) and [tickets-and-timeouts](tickets-and-timeouts.md).**

## The problem

Nodes are not told what network they are on. The same defaults must serve a round trip of 0.2 ms and one of 140 ms. And
whatever a timer follows, a liar will try to move.

## Set, or measured

We built both. The loser is commit `2ffc8dc` with `TIDEWATCH_TRIAL=set-timers`, which fixes the round trip at 35 ms,
right for `valley.toml`. On a 60 s copy of `thin-links.toml`, in the simulator, it gave a p99 of 34 s and sent 807 kB/s a
node. Measured timers, at the same commit, gave 3.5 s and 467 kB/s.

Timers follow the round trip of probes to random peers. They do not follow how long rounds take, since a late author
could then stretch them a little at a time. They have since come to follow the time that seals take as well, and
[to complain before they give up](complaints.md). Liars [can stretch them](complaints.md#what-is-left) further than we thought.

## What went wrong with measuring

Each of these was found by a failing run.

| Found by | The estimate was | Now |
|---|---|---|
| `late` liars | captured, when liars happened to be most of 15 samples | capped by the quickest replies |
| The black-box audit: 3 s without a seal as the weather turned | held down for good by two peers that had died in fair weather | samples expire after 4 s |
| Swarm seed 248: a 20 s stall | the nearer of two peers, so a node gave up before the farther could vote | the upper median; 7.6 s |
| `bad-gear.toml`: p99 5.2 s | a node's own 100 ms syncs, taken for the network | probes across a slow sync are dropped; 2.5 s |

## Waiting is cheaper than splitting

We began with the shortest timer that a healthy vertex could meet. But a node that echoes nil just before the vertex
arrives splits the vote. The slot then waits out a longer timer and an anchor, 1.5 s or more, where patience would have
cost 0.3 s. So the short timer now applies only to an author that shows no sign of life. In `last-quorum.toml`, with
seven nodes, exactly five alive and 20% loss, three seeds went from a p99 of 1.0, 1.8 and 2.3 s to 0.42, 0.44 and 0.41.
That step also stopped an author from syncing before it sends, and a seal from old votes from prolonging the fence.

## Keeping in step

A round is as slow as its last author, so authors must start together. We considered, and did not build, three ways.
Wall clocks fail with the clocks. Starting when a sibling's vertex arrives lets a liar hurry the voters past a correct
author. A median of peers' round times needs a field in every datagram, and a guard against floods.

What we use needs no message. A quarter of each period is the time that the last round took to close *here*. Everyone
sees it close at about the same moment, so an early node waits longer next time, and the error shrinks by a quarter
each round. It also slows the pace on a slow network, which we wanted anyway.
