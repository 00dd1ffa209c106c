# What the second batch of fixes costs

These touch a reading's way: each entry is booked against its gauge's arrears, each step of the protocol takes a few more locks, and a gauge reads the clock as it reads a pipe.

We timed `6aa8f6ac` and `f4968d61` in turn, three times each, on an otherwise idle machine with 32 cores. Four nodes had two cores each, under `tidewatch-load --steady` for 5 s. The pipe had 300,000 rows for `gauge --dry-run`.

| | Before | After |
|---|--:|--:|
| p99 at 2,000 readings a second, ms | 71, 41, 38 | 60, 34, 37 |
| p99 at 50,000, ms | 288, 229, 230 | 251, 243, 236 |
| A node's processor time at 50,000, ms a second | 1,100, 1,114, 1,108 | 1,125, 1,138, 1,132 |
| The pipe, s | 1.86, 1.73, 1.73 | 1.84, 1.79, 1.77 |

So a busy node takes about 2% more processor time. The waits differ by less than the runs do, and the host held back the first pair most. Large valleys and MQTT input were not timed.

The larger costs are in availability, and each stands with its bug. The greatest is that [an empty node checks the history that it skips](../bugs/bug-skipped-history-was-sampled.md) before it votes.
