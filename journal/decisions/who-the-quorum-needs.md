# When does the quorum need the few nodes behind a full link?

A valley slows down for a queue only if more than f nodes wait in it, since liars could claim as much. With fewer beyond the link, the others keep it full, which is harmless until the quorum needs those few.
[The first cure](shared-queues.md#three-more-faults) counted nodes that were silent in a stall along with those that wait. An independent test then stopped ten real nodes for as long as it watched, with [one node that talked and did not vote](../bugs/bug-a-node-that-talks-and-does-not-vote-stops-a-thin-valley.md).

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Ask each node whether it is fit, as the roll call does | A liar says yes |
| Count the votes that arrive, as the status does | With sites a node gets only its own site's, and a liar can send votes that come too late to help |
| Believe one held-up node for as long as the quorum is slow | Liars that cast no votes make it slow at 20% loss. They could then stretch the timers, which makes it slower, without end |
| Count every node that the last few certificates lack | The slowest correct nodes are in none. Liars that vote quickly could then feign a queue in a calm valley |
| **Count non-voters only after the quorum has been stuck, and believe no longer a wait than its votes show** | |

The quorum is *stuck* if a round has waited 3 s for its seal, or four rounds running have had their echoes 1 s late, while enough nodes for a quorum were heard, and one answered promptly. So a partition, a blackout or a slow spell does not count.
No certificate then says who votes, so one held-up node is believed, for 600 ms at most. That is enough to end the repeats, and too little to keep a sound quorum stuck.
Afterwards every node is absent until it has signed four certificates of slots and four seals. Absent and held-up nodes must be more than f together, so liars gain nothing by being both.

## What it gains

`sim --swarm --thin` puts up to f of 7 to 13 nodes behind 40 or 50 kbit/s for each node. Others then die, get slow disks, turn deaf, cast no votes, or sign no seals.

| Simulated | Seeds in which a reading waited over 25 s |
|---|---|
| 48088cfe | at least 9 of the first 30, with waits of 32 s to beyond the fault's end |
| Stuck only after 3 s with no seal, or by late echoes | 1 of 58, by 2 s |
| **Also by the age of the oldest unsealed round, with late seals as evidence of a wait** | 0 of 100. The longest stall is at most 6 s in half of the seeds, and 13.8 s at worst |

Our wrong guess was that a stuck quorum shows as a stall. Liars that echo and sign no seal let a seal through every second or two, while sixty rounds pile up and each echo is quick.

| Ten real nodes, three of them behind 300 kbit/s, one run each | 48088cfe | Now |
|---|---|---|
| One other node's syncs take 60 s | no end in 100 s | stops for 9 s |
| They take 2 s | the same | 8 s |
| One dies, and the three were added upstream | no end in 100 s | 3 s, and a p99 of 1.25 s a minute later |

One expected failure has come to pass: a flood between named sites left a restarted node behind in one seed, and leaves none in that or 23 others. We have not traced why, so it may only have become rare. Such a flood still stalls readings.

## Slow spells passed for it

The first build asked only that a quorum be heard, and an existing test caught that. A spell in which all links are slow stalls the log too, and at its start some peer always seems held up. So the valley was throttled just as it thawed.
On round trips of 240 ms, a bare quorum then took over 5 s to resume in 5 seeds of 16, and up to 10 s, where 48088cfe does so in 2, by up to 5.5 s. Asking for a prompt reply brought the worst back to 5.7 s.
What remained came from stamps that the spell had reordered, and that still counted as lost three seconds after it. So only what a peer has answered since then counts against it, and its losses only after 10 s. All 32 runs of `thaw`, on short and long paths, then resumed in the same millisecond as with 48088cfe.

## So did a satellite

The first full run of the tests caught another. Where the quorum needs a node whose round trip has grown to 600 ms, and a liar has authors dismissed, a stall of 3 s is ordinary. The valley took that for being stuck, and the long path for a queue. In one seed the p99 went from 3.5 to 7.6 s.

| Tried on that scenario | Outcome |
|---|---|
| Believe one node, or the absent, for no time | 7.6 and 9.3 s in that seed: either rule is enough to throttle |
| Take no evidence from a place whose least round trip is long, or allow four such trips in a stall | No change, and 3.8 s but 6.9 s in another seed. Our wrong guess was that the least was 600 ms. It was 30, from before the path grew |
| **Allow four of the present round trips of the last seal's signers, up to 600 ms each** | 29 of 32 seeds have the median and the p99 of 48088cfe, and two are within 30 ms. One went from 7.3 to 9.3 s |

The quorum has been living with those nodes, and the few behind a full link are seldom among them. The thin swarm's worst stall was then 10.2 s.

## What it costs

Nothing changes in a valley whose quorum is never stuck. In one that has been, a single slow or lying node can throttle it for 30 s. `liars_keep_no_valley_slow_that_has_once_been_stuck` holds such a valley to 3 s again, ten seconds after the trouble.

The stop itself remains: 3 s to be sure, and then the queue must drain and the far nodes catch up. A liar that votes until the throttle has ended can bring it about again, as a node that dies and returns can.
