# With nodes behind a NAT, no gauge could be revoked

**Found by** an independent test of `48088cfe`. Two of four nodes stood behind a carrier's NAT. All four voted, and `roster apply` failed even with `--spare 0`.

## The causes

- `apply` wanted a quorum to take every change over HTTP. That guards against a next roster with no working quorum, which a change of gauges cannot bring about.
- Only an author that has staged a change carries its order. If all authors were out of reach, the order would have waited for the end of a term, which is ten minutes. Peers dropped the plea for it, since they could not carry it themselves.

## The fix

If a change leaves the nodes and the protocol alone, fewer than a quorum answer for 5 s, and a node shows that a quorum votes, then f + 1 nodes will do. One of those is correct, and the others fetch the text from it by UDP.
A plea for an order that a node has not staged counts as a plea, so terms end until an author has the change. Liars could already plead without cause.

| Option | Verdict |
|---|---|
| Nodes pass staged changes on | The whole cure, and a new message. Changes of nodes would also need each node's readiness passed back |
| Always go ahead on f + 1 | Gives up the slack in every valley, and would stage a change in one that has stalled |
| An author carries any order that it is offered | It could not tell whether the change has expired, nor show that to those who echo it |

## The tests

`a_gauge_is_revoked_though_half_the_nodes_take_no_connections` was an expected failure. `authors_that_have_not_staged_a_change_make_way_for_its_order` has the plea.
On real nodes under load, the first case took 8 s. With four of seven nodes out of reach, all three authors among them, it took 24 s.

## What is left

A lane changes hands this way only once in 30 s, and by lot, so an unlucky `apply` can time out and must be run again. If the one correct holder of the text dies just as the epoch closes, while the other holders lie, the valley waits for it.
A change of nodes or of the protocol still needs a quorum by HTTP, which `known_issue_a_node_is_added_though_half_the_nodes_take_no_connections` shows.
