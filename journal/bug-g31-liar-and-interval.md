# G31. With a `receipt_interval`, one liar holds a gauge's readings for that interval

Status: open.

## How it showed

A node says that it has each reading and that all earlier ones are in the log, and drops them. With an interval of a minute, nothing reaches the log until the receipt is due. The gauge then moves on, and nothing is lost. This breaks promise 4 with one liar.

## The cause

Between receipts the gauge has only its node's word.

## What was tried

Nothing. To catch the liar within 3 s takes a checked seal every 3 s, which is what an interval is there to avoid. Copies to other nodes would make it take several liars, for more bytes, and would not end it.
One way to stretch the hold past one interval was closed with [G1](bug-g1-rewinding-node.md).

## The test

`known_issue_with_a_receipt_a_minute_a_liar_holds_no_reading_back`, in `crates/firmware/tests/firmware/link.rs`, is an expected failure.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing was changed.
