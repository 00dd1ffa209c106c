# Overload: cold starts, full links, shares and the size of vertices

[The door](the-door.md) ended the collapse of four nodes on one core. These cases were left.

## A cold start of 40,000 gauges

Sixteen nodes that shared four cores with their gauges [saved 5,900 of 20,000 readings a second](throughput.md#the-cold-start). We had blamed the early copies of gauges that trust no node yet. Three other causes were found.

| Cause | Change |
|---|---|
| Gateways sent three requests for each reading, since their batches grew only once four requests were unanswered | A gateway spaces its requests to a node by four times that node's delay in answering, up to 250 ms (`2d75a518`) |
| Valleys of under 32 nodes never slowed down when short of processor time, and so dismissed correct authors | They slow down like any other (`119e3d8d`) |
| A node's lag left out the wait for its HTTP thread, so half the gauges took their nodes for censors | The lag is up to doubled while that thread waits for a core (`119e3d8d`) |

On eight cores of an idle machine, the cold start went from a collapse to a p99 of 0.43 to 0.45 s. Four cores cannot carry that load, cold or warm.
No figure was kept for each change by itself.

## Full links

A surge of ten times what 3 Mbit/s can log stopped four real nodes for up to 10 s. The door was not the cause. The congestion controller took two things for proof of its link's rate: what a full queue had dropped, and a burst that
a shaper's bucket had let through. Both grow with the rate itself, so nodes sent up to fifteen times what their links took.

| Form | Commit | |
|---|---|---|
| After any queue, no proof reaches back past it. Bursts still count while the link has headroom | `860d0070`, on a side branch | Dropped |
| Both count until a queue shows the rate to be over four times too high | `588f983c`, on another | Dropped |
| No proof reaches back past the last queue, and no burst ever counts | `2b1c5897` | Measured below. [Only its rule on bursts is kept](runs-of-datagrams.md#half-of-a-cure-for-full-links) |

`23ed74f8`, on the second of those branches, has switches between the three, and one that has gauges pause for longer after a request is cut short. No figures of the dropped forms were kept.

These are readings saved a second, from the start of a surge of 4 s until its backlog's end, in three runs of `benchmarks/overload` on an idle machine. The programs took turns.

| Offered a second | `840d67d3` | With `2b1c5897` |
|--:|--:|--:|
| 2,500 | 1,932, 1,328, 1,631 | 1,864, 1,662, 1,152 |
| 3,500 | 1,735, 1,184, 1,583 | 1,829, 1,729, 1,950 |
| 8,000 | 1,184, 1,658, 1,481 | 2,090, 1,819, 1,078 |
| 30,000 | 1,654, 1,410, 1,449 | 2,268, 2,303, 2,422 |
| At 30,000: the bytes that a node sent for each | 322 to 409 | 143 to 155 |

Without the change, stalls of 3 to 7 s came all through the largest surge's drain. With it there was none after the first 8 s.

## Shares were not why the audit was slow

The audit's plan `jitter` on four nodes was far slower than with 0.1.0, and its nodes refused 230,000 to 360,000 entries as `overloaded`. One of its gauges in a hundred sends 40 readings a second.
Once any vertex is crowded, such a gauge gets the same small share as the quiet ones, and falls ever further behind. That looked like the cause.

| p99 in s, one run each on a crowded machine | Jitter and loss, worst of four stages | An author killed too | Every link at 300 ms |
|---|--:|--:|--:|
| As it was | 2.5 | 8.3 | 14.8 |
| With no shares | 0.9 | 2.1 | 14.3 |
| With no shares, no held copies and no slowing down | 0.5 | 3.1 | 15.7 |
| With shares only while the queue is full, and room for three lags. Another load ran on its cores for part of the time | 6.1 | 4.1 | 22.3 |
| As it was, but with each datagram in a frame of its own | 0.5 | 0.9 | 2.7 |

The node sent runs of shards as one large frame, and the audit's network lost such frames whole. Shares made that worse, but with the frames mended they refused only 2,151 entries. So they are unchanged.
`539f0e90`, on a side branch, has the switches. Shares that gave loud gauges what the quiet leave unused were not built, since the loudest gauges are those whose keys are stolen.

## The curve as it stands

[A report](../reports/figures-of-1-0.md#overload) has the curve with only the rule that no burst proves a rate. In the first 29 s of the largest surge, on a crowded machine, that rule saved 2,374, 2,544 and 2,335 readings a second,
against 1,831, 1,739 and 1,179 without it. The aim was 90% of the peak at ten times the capacity, and it is met. Two things are not traced:

- On full links, a surge of 8,000 or more saves about 500 readings a second for its first 2 to 4 s. A lesser surge drains sooner, so that start weighs more in its figure.
- On a full core, one run at 40,000 saved only 77% of what it did at 160,000.

## Outages and stolen keys

These drills of 16 real nodes ran side by side on 32 cores, at `bc6f872f`, built without link-time optimization. Their gauges pack.

After the true ten minutes of `ten-minutes`, the log resumed in 2.1 s and saved 1.25 million readings in 9.0 s more, in one run. That misses the aim of 10 s, and the file's limit of 7 s for the drain.
`thin-ten-minutes` took 4.7 and 19.7 s. `thin-surge` had a p99 of 1.6, 2.6 and 1.6 s.

| `stolen-keys`, seeds 41 to 43 | 0.1.0 | Now |
|---|--:|--:|
| p99, in s | 2.0 to 2.6 | 1.3 to 1.4 |
| The killed nodes' catch-up, in s | 76 to 87 | 8 to 9 |
| A node sends, in kB/s | 749 to 776 | 601 to 614 |
| It writes, in kB/s | 1,084 to 1,155 | 1,202 to 1,225 |
| The thieves' readings that nodes took, in millions | 0.41 to 0.44 | 1.3 to 2.1 |

Honest gauges fare better, but disks do not. The thieves now pack, and got far more than their allowances. By reading, that is [the day's trust after a node's start](../bugs/bug-h7-stolen-keys-fill-disks.md#what-is-left), which no run has confirmed.
