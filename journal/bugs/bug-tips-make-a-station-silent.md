# Thirty rows of rain made a station `silent`

An independent test of the list of gauges found it. A station gave its level every 15 minutes, and was on time. After 31 tips of its bucket, `gauges` and the page called it `silent`.

## The cause

A station's age is that of its level. Its period was learned from the levels among its last 32 readings, or from all of those if under three were levels. So the level was held to the pace of the tips.

## The fix

Each gauge also keeps the dates of its last nine levels, however far back they lie, and goes by their middle step. The search that looks for a level behind other readings goes on until it has them.

We first kept three. A test of this fix had a failed probe give two stray levels, five hours apart, and its station was then `on_time`. A further test gave more strays, so such a period can now be about an hour at most.
To fall back on the usual 15 minutes would have been less code. But a quick gauge whose level has failed would then turn from `silent` back to `on_time`.

## What it costs

A node that has only just been asked can show the old answer until that search is through.

## The test

`no_number_of_tips_sets_the_period_of_a_level`, in `crates/store/src/tests/newest.rs`.
