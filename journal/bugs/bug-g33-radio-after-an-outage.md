# G33. After an outage, a radio gauge was slow to find a live node

Status: fixed.

## How it showed

After 30 s with no node up, and with a third of 16 simulated nodes still dead, the radio gauges' backlog took 19 s. Wired gauges take 2.8 s. Nothing was lost.

## The cause

A gauge may send one request a second in an outage. It spent them three to a node, and then paused for 3 s, so each dead node cost 3.5 s. So did each node that was back but still catching up.

## The fix

The requests are as rare as before, but each goes to the next node, 1.1 s after the last. A node that answers is served at once, and a pause afterwards makes up for that.
The first answer in an outage may be its end, so the gauge then goes through six more nodes at full speed. That happens once in an outage, so a liar cannot keep it up.

## The test

`after_an_outage_a_gauge_is_served_within_5_s` in `crates/firmware/tests/firmware/link.rs`, and `radio_gauges_are_timely_soon_after_an_outage` with its 31 seeds, were expected failures.
`an_outage_brings_no_storm_and_the_backlog_follows` keeps its limit of 60 requests a minute.

## Attempts to break it

With the spacing alone, `radio-outage` still missed in 6 seeds of 18. With both parts, its p99 is 1.2 to 1.5 s in those seeds. At `65501da` it was 3.2 to 5.0 s.
Loss can still make one gauge unlucky: the longest wait in those runs was 5.3 s.

A second reader (a model) found both tests and the scenario unchanged but for their names and its folder. With 5 of 16 nodes censoring, the p99 from 3 s after a pause of 10 s was 1.5 to 2.4 s in twelve seeds.
The second quick lap also doubles the time until a gauge [waits for slow disks](bug-g34-a-receipt-for-each-reading.md#what-is-left).

## What it cost

In `radio-outage` a reading takes 1,890 bytes, where it took 1,220. That includes [hedges](bug-g32-slow-radio-links.md).
