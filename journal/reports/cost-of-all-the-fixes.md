# What all the fixes since `197bc41e` cost

We timed `197bc41e` and `4c360d36` in turn, three times each, on 32 AMD EPYC cores that ran nothing else. No later change touches a reading's way through a node. Each cell has every run.

Four nodes had two cores each, under `tidewatch-load --steady` for 5 s. A hundred ran `cheap-node` for 15 s, at 2,000 readings a second and 15% loss. Each version had its own load program.

| Valley | Measure | `197bc41e` | Now |
|---|---|--:|--:|
| 4 nodes, 2,000 a second | p99, ms | 28, 28, 27 | 31, 29, 29 |
| | A node's processor time, ms a second | 540, 565, 506 | 623, 591, 553 |
| 4 nodes, 50,000 a second | p50, ms | 49, 55, 45 | 85, 77, 65 |
| | p99, ms | 81, 90, 79 | **190, 187, 178** |
| | A node's processor time, ms a second | 1,556, 1,538, 1,454 | 1,079, 1,046, 973 |
| | Memory, MB | 45, 47, 46 | 61, 57, 55 |
| 100 nodes | p99, ms | 382, 379, 360 | 379, 404, 385 |
| | A node's processor time, ms a second | 112, 108, 104 | 116, 114, 115 |
| | Memory, MB | 34, 34, 34 | 36, 36, 37 |

At the promised rate, waits and processor time rose by up to a tenth. At 25 times that rate the p99 has more than doubled. The second sync of each vote and the sync of each seal are the likely causes, but this series does not part them from the rest.
The lower processor time at that rate is no gain of the node's: the newer load program puts about 25 times as many readings into a request, which may also add to its waits. Both versions missed a limit of `cheap-node` in every run, as they are known to for processor time.

An earlier series on four nodes, against `d5d6c66b`, gave the same picture: 81, 84 and 81 ms against 180, 159 and 191.

Followers, CoAP and valleys of 1,000 nodes were not timed.
