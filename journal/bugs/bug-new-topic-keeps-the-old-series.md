# A gauge on a new topic kept the old device's series

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

A gauge was restarted on its replacement device's topic, with the example for The Things Stack. Every row was skipped as another series, and 4.2 m was not logged.

## The cause

A new subscription dropped the station's names, title and constant fields, and each was listed by hand. `series`, the frame numbers and SenML's names were not on that list.

## The fix

`State::forget_instrument` drops all that was learned of the last source.

## Test

`a_new_topic_brings_a_new_series`.

## What it costs, and what is left

Nothing.
