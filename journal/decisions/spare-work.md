# Overload: leaving out spare work

## The problem

On 1,000 real nodes that were short of processor time, a flood tripled the traffic, and readings waited 56 s. Much of what a node sends only saves time while there is room: second copies, early repeats,
spare shards, and entries offered to a second lane. Delay sets all of those off, so overload made more work.

## The design

A node is *overloaded* while its steps wait for the processor or its shards for the uplink (`Context::is_overloaded`), and it then leaves that work out. Apart from that, entries no longer move between lanes that are nearly full.
[The protocol](../../docs/protocol.md#congestion-control) has the rules. The commit is "Leave out spare work under overload, and keep entries in their lanes".

These are 170 real nodes on one machine, in three seeds, old and new in turn. The old one also lacks [the window and sync-only mode](laggards.md), and a few unrelated commits.
The host had other tenants, which took most from the first seed.

| Scenario | Cores | | Saved p99, s | kB/s | Datagrams/s |
|---|--:|---|--:|--:|--:|
| `moving-flood` | 32 | before | 28.5, 16.8, 9.4 | 1,005 to 1,205 | 1,166 to 1,360 |
| | | after | 12.4, 14.9, 6.3 | 1,054 to 1,079 | 1,160 to 1,196 |
| `rolling-reboot`, cut to 22 s | 32 | before | 4.9, 4.9, 2.5 | 948 to 1,041 | 1,179 to 1,271 |
| | | after | 5.7, 1.5, 1.7 | 868 to 892 | 1,057 to 1,090 |
| `bare-quorum`, cut to 20 s | 24 | before | 4.5, 1.7, 1.6 | 674 to 743 | 921 to 1,006 |
| | | after | 2.7, 1.5, 1.6 | 665 to 709 | 894 to 978 |

**The flood still misses 3 s.** These cores log about 7,000 readings a second, and it offers up to 10,000. A profile of 30 nodes in a flood was flat, with HTTP at 27%.

## What each change gains

The flood here runs at twice its speed, for 22 s. Each row has two seeds on 170 real nodes and 32 cores. Two seeds of one row differ as much as most rows do, so only the whole is a clear gain.

| | Saved p99, s | kB/s | Datagrams/s |
|---|--:|--:|--:|
| None | 9.8, 7.7 | 1,096, 1,180 | 1,261, 1,322 |
| All, with late shards counted as arrived, and relayed however late | 4.5, 7.2 | 1,037, 992 | 1,179, 1,106 |
| The same, but entries move as before | 5.7, 7.1 | 1,106, 1,080 | 1,222, 1,199 |
| The same, but votes and offers are repeated as before | 6.2, 5.1 | 1,017, 1,018 | 1,191, 1,198 |
| The same, but repair is as before | 6.7, 4.6 | 1,012, 1,015 | 1,137, 1,146 |
| **All but the rule for late shards** | 3.2, 4.5 | 1,033, 1,062 | 1,142, 1,175 |

In these trials an overloaded node took every lane for full as soon as one was. That lets one censor that claims to be full hold entries for four rounds at any load, so the rule that was kept goes by the other lanes' sizes.

Among 132 simulated nodes on shared cores, in one seed, the trials took the p99 from 4.1 to 1.8 s. A node sent 1,023 kB/s for 1,205, in 1,225 datagrams for 1,375.
It verified 6,492 entries a second for 6,730, and 8.9 sums of votes for 8.5. Real nodes do not count their signatures.

## What was not kept

Most of these trials, and the two merged round trips below, are behind switches in `5c4f7d47`.

| Tried | Result |
|---|---|
| Counting late shards as arrived under overload | We expected most from this, and the flood was better without it. With it, `rolling-reboot` on 26 cores took 9.9 and 7.7 s, against 6.0 and 9.7 with no cure, perhaps because liars that relay late lower the parity. Only a queue on the node's own links excuses a shard |
| Authors halve their vertices for each unsealed round past four | Simulated: the flood took 2.8 s against 2.7. Together with no second copies of votes, `thin-strikes` took 7.2 s against 5.6. Rounds already wait for a quorum's echoes, and so for its processors |
| Vertices of twice the size, since a slowed pace halves the log's ceiling | Simulated: 3.1 s against 2.0 in the worse of two seeds |
| A longer head start for a lane's own sensors | Simulated: no change |
| No spare shards in any request | With every node held overloaded, `starve` on 40 simulated nodes went from 0.5 to 1.3 s. With spare shards from the second request on, it takes 0.6 s |
| Slow seals as the sign of overload | No better than the node's own wait, at 10.3 s against 9.4 in one real run each, and liars can slow the seals |
| A queue on the downlink as such a sign | A slow spell passes for one: `thaw` missed in 3 seeds of 16, against none |

## Load offered and logged

Seven simulated nodes get a load for 10 s, in one seed. The figure is all readings over the time until the last was saved.

| Processors 16 times as slow: offered a second | 1,250 | 2,500 | 5,000 | 20,000 |
|---|--:|--:|--:|--:|
| Logged, before | all | all | 2,570 | 2,020 |
| Logged, after | all | all | 2,530 | 2,120 |

| Links of 3 Mbit/s: offered a second | 625 | 1,250 | 2,500 | 10,000 |
|---|--:|--:|--:|--:|
| Logged, before | all | all | 1,070 | 1,680 |
| Logged, after | all | all | 1,070 | 1,760 |

So these rules do little for a small valley, and overload still lowers what it logs. While the 20,000 a second were coming, only about 760 were saved. Nothing refuses the excess before its signatures are checked, which is the likely cause.
`thin-backlog` misses in 4 seeds of 48, against 5. In the one that was looked at, most of the wait went to dismissals of correct authors and to vertices that spread slowly.

## One estimate of the round trip

The aim was one figure. The two that the hush and the old fetch kept are gone, and the window has two of its own. The rest now belong to one type, `timers/round_trip.rs`. Two merges were simulated, and both cost time:

| Merge | Seeds that missed, without it and with it |
|---|--:|
| The capped median also sizes vertices and times elections | `deadly-squall`: 3 and 9 of 48 |
| A peer's steady round trip also chooses the shortcuts | `flapping`: 1 and 7 of 10 |

Four mechanisms still end at 128 nodes: adding up votes in one level, hailing a silent author, seeing a split election from the votes, and showing a ticket twice.
