# G33. After an outage, a radio gauge is slow to find a live node

Status: open.

## How it showed

After 30 s with no node up, and with a third of 16 simulated nodes still dead, the radio gauges' backlog took 19 s. Wired gauges take 2.8 s. Nothing is lost.

## The cause

After six failed nodes the gauge pauses before each next one, for up to 3 s, so that an outage brings no storm on its link. Each dead node then costs 3.5 s.

## What was tried

An earlier change took it from 40 s to 19, as [the design's journal](radio-gauges.md#wrong-guesses) tells. Nothing more was tried. A gauge may send one request a second in an outage.
With a third of the nodes dead and 20% loss each way, 57% of those fail, so one gauge in sixteen would still fail five in a row.

## The test

`known_issue_after_an_outage_a_gauge_is_served_within_5_s`, in `crates/firmware/tests/firmware/link.rs`, is an expected failure.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing was changed.
