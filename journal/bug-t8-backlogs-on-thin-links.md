# T8. On links that the load nearly fills, a backlog outlasts its cause

Status: open.

## How it showed

All of these are simulated. A bare quorum of seven nodes on 10 Mbit/s, with 2,000 readings a second and 20% loss, is steady at 1.1 s. At `01c2cc0` it had not recovered 40 s after a cut of 10 s, in three seeds of three, and its p99 was about 20 s.
Real nodes drained within 30 s. These smaller cases show the same now:

| Scenario | What it takes | Seeds over 3 s | Worst p99 |
|---|---|--:|--:|
| [`thin-backlog`](../scenarios/known-issues/thin-backlog.toml) | A backlog of 15 s on 1 Mbit/s, where 0.9 s is usual. Readings are timed from 15 s after it | 5 of 6 | 13 s |
| [`flood-at-once`](../scenarios/known-issues/flood-at-once.toml) | 4,000 gauges at one instant on 10 Mbit/s, with a node dead | 3 of 6 | 5.6 s |
| [`thin-strikes`](../scenarios/known-issues/thin-strikes.toml) | The authors and a third of the nodes frozen on 10 Mbit/s | 3 of 3 | 8.7 s |

## The cause

Each fresh reading is offered at once and twice, which is about half of all bytes. Shards are then late, late ones count as lost, and the parity leaves less room than the load needs. Authors whose rate has been cut are dismissed.
After strikes, [the returning nodes' requests for shards](late-tickets.md#what-the-first-search-found-and-is-not-mended) fill the others' links.

## What was tried

Fresh entries were left to the next review while every lane is crowded. That cured the three seeds above, but real nodes drained no sooner. On the present node, one of four such runs was still too slow to finish within our time limit with it,
and two without. A backlog on 1 Mbit/s went from 19 to 13 s, and all gauges at once from 3.2 to 2.9 s. It cured no scenario, and was not kept.

## The test

The three scenarios are expected failures.
