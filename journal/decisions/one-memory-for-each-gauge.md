# Each gauge has the same memory, however many a rule watches

## The problem

A rule shared 2^18 readings and 2^12 windows among its gauges, and a follower shared 2^15 unsaved readings. An independent test of `48088cfe` showed a rule over 4,000 gauges missing corrected rain, adding copies, and missing a cloudburst in an outage. The oracle gave another answer among 4,000 gauges in 22 of 120 worlds.

## The options

| Option | Memory for each gauge | Outcome |
|---|---|---|
| Give all gauges the small rule's room, as it is stored | 131 kB of readings and 30 kB of buckets | By arithmetic 640 MB for a rule. Not built |
| Give all gauges the large rule's room | 12 kB | Small rules would get the bugs. Not built |
| Pack every bucket, and unpack a window for each reading | About 11 kB | We estimated seven times the work. Not built |
| **Pack the readings, and the buckets behind the newest window** | 18 kB | Chosen |

Readings are stored as changes of step and value, a byte or less for a steady gauge. Rain keeps 8,192 rows. Levels keep as many as fit in 2 kB, since a forgotten copy of a level changes no figure. So a small rule knows fewer noisy levels than it did.
Unsaved readings that leave a gauge's share go into a copy of that gauge's state, and are not dropped.

## The cost

`examples/cost.rs` sums rain over an hour. These are single runs on a busy machine, with the optimised dev profile:

| | `48088cfe` | Now |
|---|--:|--:|
| One gauge in order, a reading | 2.5 µs | 2.5 µs |
| One gauge, dated anywhere within 2 h or a year | 23 and 12 µs | 67 and 165 µs |
| 4,000 gauges in order | 4.0 µs, 52 MB | 4.1 µs, 77 MB |
| 4,000 gauges, dated anywhere within 2 h | 19 µs, 142 MB | 27 µs, 286 MB |

So the manual's 12 kB for each gauge could not be kept. Packing the newest window too is what would win it back.

A reading with a random date costs more, since it unpacks every page whose dates span it. Readings in order touch no page.
