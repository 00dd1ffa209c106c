# A history that was continued at a node that was cut off ended too soon

## Who found it, and how it showed

An independent record of clients' requests found it. A client took a page's `next` to another node, as a load balancer would. That node was cut off, and said that the history ended, without a saved flood of 9.9 m.

## The cause

Only a first page waited for a proof that the log is current. We had supposed that the same node had given it. The other routes that can say where the log ends all wait.

## The fix

Every page waits. To wait only on the last would have meant planning that page twice. The cost is a round for each page of up to 4,096 readings.

## The test

`a_node_whose_log_may_be_old_ends_no_history` failed before the change.
