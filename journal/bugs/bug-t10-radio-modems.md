# T10. A few nodes on radio modems miss now and then when one is away

Status: partly fixed.

## How it showed

`hamlet` has four nodes on 1 Mbit/s, one of them away at a time. At `01c2cc0`, 17 of 360 simulated seeds missed, by up to 2 s. Of 48 seeds of a later version, two did, at up to 3.6 s, and none of those did before. So few cannot tell the two rates apart.
A second reader (a model) ran 200 seeds, of which 13 missed, at up to 5 s. That is one in 15, against one in 21 before, and still within chance.
[`rising-hamlet`](../../scenarios/known-issues/rising-hamlet.toml) has five such nodes, bursty loss and a rising load. It missed in 2 of 18 seeds, at up to 3.9 s.
`last-quorum` was said to miss in some seeds too, but 45 seeds of `01c2cc0` took 0.6 s at worst, so it has no test here.

## The cause

[The traces](../decisions/hamlet.md#what-is-left) show a node that [had not caught up](bug-t4-needed-laggard.md) when the next one died, and elections in which a better ticket came late. The five nodes' tail is mostly the spreading of vertices, on links that a returning node's fetch has filled, and the wait for that node when the next one dies.

## What was tried

[Many cures](../decisions/hamlet.md#options) were tried earlier, and two were kept, which halved the misses. [Keeping more rounds](bug-t2-far-nodes.md#what-is-left) made the five nodes no better.

[The shorter change of author and the earlier repairs](bug-t5-long-round-trips.md) help here too. `rising-hamlet` then missed in 1 of 18 seeds, against 3, and its median p99 fell from 2.7 to 2.2 s. The one miss took 5.5 s.
With 280 gauges, which send 237 readings a second at the end, 10 of 24 seeds still missed with a near form of that fix, against 14. Those links are [all but full](bug-t8-backlogs-on-thin-links.md). None of this was run on real nodes.

With 400 gauges and a fifth lost, a traced miss of `hamlet` was a returning node. It took 6 s to fetch 300 kB, by when the rounds after its target had been forgotten, so it had to fetch again, and the next node died meanwhile.
Each trial below ran on a [trial set of rules](bug-t8-backlogs-on-thin-links.md#what-else-was-tried) and the harsher loads, which missed in about 7 of 24 seeds of each scenario. None was kept.

| Trial | Seeds over 3 s: `hamlet` | `rising-hamlet` |
|---|--:|--:|
| A node keeps the rounds after its fetch's target | 6 of 20 | 8 of 20 |
| It also repairs them meanwhile | 12 of 20 | 9 of 20 |
| Requests are repeated sooner, and the last twelve fragments are asked for twice | 19 of 20 | 13 of 20 |
| Requests are repeated half as often | 18 of 24 | 13 of 24 |
| Three pieces in flight at most | 7 of 24 | 7 of 24 |
| History goes first for 18% of a link, not a third | 14 of 24 | 6 of 24 |
| For 60%, with three pieces at most | 6 of 24 | 10 of 24 |
| A starting node hushes while it is far behind | 16 of 24 | 22 of 24 |

One later rule was kept: [no second copies of shards on a full link](bug-t8-backlogs-on-thin-links.md#what-else-was-tried). By itself it took the harsher `hamlet` from 23 misses in 48 seeds to 12.

## The test

`known_issue_four_nodes_on_radio_modems_are_timely` and `rising-hamlet` are expected failures. Each runs seeds until one misses.
`no_copies_are_sent_for_some_seconds_after_shards_have_queued` guards the rule on copies.

## Attempts to break it

A third reader [compared the node with and without](bug-t8-backlogs-on-thin-links.md#the-two-latest-rules-together) that rule and T1's rules for a start, also beside a false clock and starving liars, and found no clear harm.
The harsher `hamlet` missed in 29 of 96 new seeds, against 46. The shipped one missed in none of 35 on either side, which is too few to show that its rare miss has gone. It also passed three real runs on either side.

## What is left

With 400 gauges and a fifth lost, three runs of `hamlet` in ten still miss, at up to 10.5 s. With 280 gauges, `rising-hamlet` missed in 3 of 18, at up to 7.3 s.
