# N2. Under systemd, a node closed its gauges' connections after some weeks

Status: fixed.

## How it showed

With the watchdog's notices sped up, a node counted 82.5 MB after the notices of 55 days, while it held 24.2 MB. It then kept only 323 of 900 connections open. Nodes that were started together would get there together.

## The cause

Threads report to the count of memory in steps of 64 kB, so one that ends takes its last figure with it. Each notice was sent from a new thread, which freed about 270 bytes that another had allocated, and ended. The count rose by 1.5 MB a day.

## The fix

One lasting thread sends all notices.

## The test

`feeding_the_watchdog_adds_nothing_to_the_count_of_memory`, in `crates/tidewatch/tests/cli/setting_up.rs`, sends a day's notices. It fails on `01c2cc0`.

## Attempts to break it

A second reader (a model) went through every thread that the node, the store and the protocol start. All last as long as the node. The first reproduction was run again for the notices of eight days: the count stayed at 0.9 MB, and all 900 connections stayed open.

## What it cost

One idle thread.
