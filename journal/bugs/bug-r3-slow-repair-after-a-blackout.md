# R3: after a blackout, a node that missed full vertices was served at a trickle

Status: fixed.

## How it showed

A review of [H2](bug-h2-liars-in-office-fill-memory.md) had correct authors fill a pile of unsealed rounds in a valley of four, with one liar. One correct node missed ten rounds of it. After a blackout the quorum needed that node,
and took 13.5 s to seal the pile. With 14 rounds missed, four seeds took 19 to 28 s. New readings wait behind the pile, though one is promised within 5 s, and all that waited within 15 s. Nothing is lost.
These are real machines against a scripted liar, on links with no limit. It was not run on real processes.

## The cause

A node gives each peer [a share of three copies of its data](../../docs/protocol.md#congestion-control), and beyond that a trickle of 100 kB/s. At a start it counted the log as of its last checkpoint, and not the vertices that it loads from its journal.
So where the log was short beside those, a peer's share was spent long before it had them. With a hundred times the trickle, the same four seeds took 2 s. By reading, `01c2cc0` counts in the same way.

## The fix

A start counts each vertex that it loads, as `Machine::keep` counts a new one. Eight seeds then took 2.0 to 2.1 s.

## The test

`after_a_blackout_a_node_that_missed_full_vertices_is_served_in_time`, in `plots.rs` of the hostile tests. Without the fix it missed in each of eight seeds, and it runs the first.

## Attempts to break it

The other tests of the protocol and the puppet pass. A second reader (a model) saw the test fail without the line, and pass with it in twelve more seeds.
By reading, the count only raises a peer's share of the data, by what the journal holds, and leaves its share of the rate alone. No liar was run against that.

## What it cost

After a restart a liar can draw its share of those vertices again, as it can of the log.
