# Another application's device was signed as the gauge, and ended a flood

**Found by** three independent tests of 48088cfe, each on four real nodes.

## How it showed

Under the topic `v3/+/devices/{device}/up` and the shipped example, a spare with the same device id in another application reported 0.4 m. The gate went from `alert` to `clear` at 3.9 m. A counter signed the difference of the two totals as rain.

## The cause

A `series` turned off every other name, the topic among them. A declared `station` did the same.

## The fix

The topic and the application are checked under any `series` or `station`. Another serial number under the same series is signed in doubt. See [the decision](../decisions/one-fingerprint-for-an-instrument.md).

## Test

`no_declared_name_lets_in_a_namesake_of_another_topic_or_application`.

## What it costs, and what is left

One series that comes under two topics needs both in `station`. A replaced sensor is `unknown` until `station` names it or its series. If the namesake speaks first, it is the one that is taken, and the true device's rows leave gaps.
