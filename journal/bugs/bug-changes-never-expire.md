# A signed change of the roster never expired

**Found by** independent reviews of the known limits, and of limits that had been loosened.

## How it showed, and the cause

A change that was signed a year ago came into force at `apply`. A lying node could also keep an order that `apply` had handed to it, and log it whenever it liked. Nothing that the holders sign named a time.

## Options

| Option | Verdict |
|---|---|
| A time in the order's signed message | Firmware in the field checks that exact message |
| A time in the order's entry, with a Merkle path that ties it to the text | It would fit, in 150 bytes of 160, and the ledger could judge it alone. But every verifier parses orders at their present length, and closings would need a second form |
| A new field in the text | Earlier programs refuse unknown fields, so no follower of theirs could follow any later change |
| **A first line of the text that is a comment to them, which nodes heed when they carry and echo** | Chosen |

[We had ruled the text out](bug-apply-misreports.md), since nodes that lack it would differ on whether the epoch had ended. That holds only if the ledger judges. An echo is each node's own choice, and a vertex that is certified all the same counts for all.
Nodes go by the log's time, and not by their clocks. One wrong clock in a bare quorum would otherwise refuse every vertex of authors that keep carrying the order.

## The fix

A proposal expires after 30 days, or `--valid-for`. A node carries an order only if it has staged the change and that has not expired, and drops it when it does. Under protocol 2 it also echoes no vertex with an order that it knows to have expired.
`apply` hands an order out only once a quorum has staged the change, so a liar that kept it gets no certificate. `apply` exits with 1 once more than f nodes call the change expired, which also ends an `UNDECIDED`.

## What it costs, and what is left

A proposal needs a clock that is not a month behind the log's, or a longer `--valid-for`. Each step of a node looks at its staged changes, of which there are usually none.
A lying author that has the file of a change which too few nodes have staged can still log its order. To refuse every unknown order would let a quorum that needs one unstaged node stall for good. `known_issue_an_order_that_no_node_has_staged_expires_too` stands for that.
An order that is on its way when the valley stalls comes into force when that resumes, even after its date. An independent test of the nodes showed that, and that `apply` had claimed otherwise.
Some nodes may have voted for it by then. To have the rest refuse by their own clocks would bring back the stall that one wrong clock can cause, so we corrected only the words.
Both were [mended later](bug-expired-change-comes-into-force.md).
Changes that an earlier release proposed have no expiry.

## Tests

Those in `cli/expiry.rs`. The second fails under protocol 1, where nodes echo such a vertex. The third shows a slip that an independent test found: adding to a draft reset its expiry to 30 days.
