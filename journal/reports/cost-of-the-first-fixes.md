# What the second sync and its neighbours cost

The fixes up to `76e46978` put a second sync before each vote, a sync before each receipt, and a few checks on a reading's way. We timed them together against `d4b3f6de`, in turn and three times each, on an idle AMD EPYC with 32 cores and a quick virtual disk.
The load was that of `benchmarks/rates steady`, on four nodes with two cores each, at lower rates.

| Each run | Before | After |
|---|---|---|
| 2,000 a second: p99, ms | 27, 27, 27 | 29, 28, 30 |
| 2,000 a second: CPU, ms/s | 514, 516, 503 | 532, 508, 603 |
| 50,000 a second: p99, ms | 162, 158, 167 | 158, 170, 171 |
| 50,000 a second: CPU, ms/s | 929, 909, 984 | 986, 921, 1,028 |
| `benchmarks/backlog.py`, at `c54bc0e9`, s | 19.5, 19.7, 19.5 | 19.7, 19.6, 19.7 |

So a quick disk pays about 2 ms. [A slow one pays far more](../bugs/bug-rotten-last-batch.md). Large valleys, a gauge's pipes and ports, and the longer search of `history` were not timed.

The first try failed at the second rate. The benchmark made new folders for the same keys, and the nodes rightly took those for lost journals. It now draws new keys.
