# What the third batch of fixes costs

These touch a reading's way: the cures for late readings, one more lock in each step of the protocol, a check of each entry for an order, and a counter in each turn of HTTP.

We timed `feed7330` and `53dbaa99` in turn, three times each, on a machine with 32 cores that ran nothing else. Four nodes had two cores each, under `tidewatch-load --steady` for 5 s.

| Run | Program | The host held its cores back for, s | p99 at 2,000 readings a second, ms | p99 at 50,000, ms | A node's processor time at 50,000, ms a second |
|--:|---|--:|--:|--:|--:|
| 1 | Before | 1.5 | 30 | 169 | 976 |
| 2 | After | 0.1 | 29 | 176 | 1,002 |
| 3 | Before | 0.2 | 29 | 167 | 987 |
| 4 | After | 161 | 197 | did not drain | 1,015 |
| 5 | Before | 201 | 165 | did not drain | 1,048 |
| 6 | After | 174 | 195 | did not drain | 1,021 |

The host starved the last three runs, and both programs fell behind in those. So only one run of the new program is sound. It suggests 2% more processor time and 5% longer waits at the high rate, and no change at the promised one.

A gauge's new write of its last seal was not timed, since that part of our script did not run. Nor were CoAP's `/s`, light followers or large valleys.

The largest cost is in safety against bad archives: [an empty node now votes](../bugs/bug-empty-node-checks-for-hours.md) before it has checked all that it skips.
