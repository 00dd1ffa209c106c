# The baseline

Later versions are measured against commit `4c5dd05` (`4c5dd0578e9641d4c048c4ce55a7386cc601e941`), tagged `baseline`.
It is the first that ran the whole valley, and had the model check and the published vectors.

`valley.toml` on real processes: 4,000 sensors, 15% loss, a quarter of the nodes killed at 20 s. Every reading was saved,
and all logs were identical.

| Nodes | Machines | p50 ms | p99 ms | Worst 10 s | kB/s sent | CPU ms/s | MB |
|--:|---|--:|--:|--:|--:|--:|--:|
| 100 | 4 of 8 cores | 308 | 505 | 609 | 627 | 112 | 42 |
| 1,000 | 40 of 6 cores | 598 | 872 | 1,089 | 576 | 82 | 43 |

One run each. The reports are in [`benchmarks/reports`](../../benchmarks/reports).

## How it differs from the design that we started from

| The design had | It has | Because |
|---|---|---|
| A certificate for each slot and stage | One for all lanes, while they agree | [Lanes become nearly free](../decisions/lanes-and-samples.md) |
| Entries synced to the log before the vote for their seal | The log holds sealed entries only, and is synced every few seconds; a restart derives the rest from the journal | One file to sync, and a log that is never cut back |
| One tree for a vertex | A route for each shard | A dead relay costs a shard, not a subtree |
| Timers from a setting | Timers from the round trip | [Nodes are not told their network](../decisions/timers.md) |
| Dismissal votes to end a two-minute term | The rota moves on by round number | Old and new author could both write as the votes came in |
| An echo held until the author's last slot commits | No hold | An author whose slots stay uncommitted is dismissed anyway |
| A node serves once caught up | It also waits for a seal past the height that it was told | After a blackout a receipt may exist whose seal no node has |

We expected the first real run at 1,000 nodes to fail on something that small runs hide. It passed. What did fail
came from [thin links](../decisions/thin-links.md), [slow disks and exact quorums](../decisions/timers.md), and [the attack review](attack-review.md).
The review found that deriving the log from the journal, our own change, could lose saved readings when a seal came
from far ahead. The baseline has that bug.
