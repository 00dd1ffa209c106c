# `apply` never succeeded where all nodes had `[operators]`

**Found by** an independent test of the fixes to nodes. Both faults came with [the fix to `apply`'s reports](bug-apply-misreports.md) and [its trial of addresses](bug-mistyped-addresses-stop-the-valley.md), and were never released.

## How it showed

- In a healthy valley, `apply` said that no node found a quorum. So a stolen key could not be revoked.
- With one node drowned and another on the last release, the drowned one's replacement failed with "HTTP 400: unknown parameter `next`".

## The causes

Before it hands in the order, `apply` wants a node's word that the valley can log it. It asked `/readyz` and `/v1/status`, and `[operators]` moves both away from the roster's URL. Of the other commands only `status` asks for such a route, as the manual says.

Earlier releases cannot try a roster out, and `apply` passed their refusal on as it came.

## Options for the first

| Option | Verdict |
|---|---|
| Take a 403 for a yes | The order would go out in an outage again |
| Ask only for the log's end, which a node tells only after a new seal | Strangers can use up the nonces that this needs, and so hold up a revocation |
| Have `/v1/roster?quorum=true` refuse without a quorum | Tried. The test of an outage failed, since whatever ignores the query then says yes. The answer now says it in a field |
| **Ask for the log's end, and for a roll call at `/v1/roster?quorum=true`** | Chosen. They are the same two proofs, on clients' routes. The last release answers the first |

## The second

`apply` now says that the node runs an older version and must be upgraded. It still does not count that node. Counting it untried would let a closed firewall pass, and nothing can undo a roster that has no quorum.

## What it costs

A client can have a node call the roll, as it always could without `[operators]`. It learns only whether there is a quorum. Nodes must be upgraded before nodes are added, removed or moved.

## Tests

`a_key_is_revoked_where_every_node_keeps_its_status_for_operators` and `a_node_that_is_too_old_to_try_a_roster_out_is_named_as_that`, in `applying`, both failed before.
