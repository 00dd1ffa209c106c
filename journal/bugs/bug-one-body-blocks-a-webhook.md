# One body that a receiver failed on held up all alerts for good

An independent test of `48088cfe` found it. A receiver answered one document with 500, and no other rule's alert was ever posted.

## The cause

There was one queue, and only four status codes let a later document pass.

## The fix

Each rule and gauge has its own queue. Within one, a later alert may pass a document that has had six errors in a row, unless they are of a kind that only an outage gives. See [the decision](../decisions/outlets-wait-for-themselves.md).

## The test

`bodies_that_fail_or_hang_for_ever_hold_up_no_other_gauge_and_no_later_alert`.
