# G1. One lying node held a firmware gauge for ever

Status: fixed.

## How it showed

After a start with two readings unsettled, a liar answered each request for the oldest receipt with a 4.01 that said "the log has 0", and acknowledged the repeat. Once the backlog outgrew a datagram, it gave the true receipt of number 2 again and again.
Behind such a proxy before a real node, `gauge.c` had after 60 s recorded 31 readings, of which 2 were in the log and none was reported saved. It asked no other node.

## The cause

Every challenge could set back what the node was taken to have. To hand the same entries over again then counted as service, which reset all timers.

## The fix

The first fix let a node set the gauge back once, and left it the second time. [K4's fix](bug-k4-covered-readings.md) then removed the cause, and that rule was dropped.
Once a receipt is due, only a receipt is service. A challenge cannot set the gauge back past what that node has proved, so no receipt counts twice.

## The test

`a_node_that_says_again_and_again_that_the_log_is_empty_is_left`, in `crates/firmware/tests/firmware/link.rs`, fails on the firmware of `01c2cc0`. The first reproduction now gives 31 recorded, 31 in the log and 31 saved.

## Attempts to break it

Reading found one more way, with a `receipt_interval`. The liar set the gauge back when its receipt was due, and proved only the oldest reading. The gauge then put the rest off for a new interval.
Now only the receipt that was asked for begins one. `a_receipt_for_the_oldest_reading_alone_does_not_earn_a_node_another_interval` fails without that.
In K4's search of 2,000 runs with a random liar, no gauge was stuck. A second reader (a model) ran that search again after this last change, with the same result.

## What it cost

Nothing that was measured.
