# A node that was being removed said `waiting` before the wait was over

## Who found it, and how it showed

An independent record of clients' requests found it. During `roster remove`, the node that left answered 202 after 0.05 s of a wait of 10 s.

## The cause

A node that has left ends each wait, since its log will never grow. It left the entries `waiting`, which tells a gauge to ask the same node again.

## The fix

It refuses them as `not_ready`, which says to try another node. An entry that was on its way may still be logged, and the other node then gives its receipt. To sit out the wait would only delay the gauge.

## What it costs

Nothing that we know of.

## The test

`a_node_that_leaves_sends_those_who_wait_for_it_elsewhere`.
