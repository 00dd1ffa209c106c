# An expired change could still come into force

**Found by** us, for a liar, as what [the first fix](bug-changes-never-expire.md) left. An independent test of the nodes showed the stall, in which a change came into force by itself 70 s after its date.

## The causes

- A node withheld its echo only from an order that it knew to have expired. If it had never staged the change it knew nothing, so a lying author with the signed file could log it at any time.
- Nodes went by the log's time alone, which stands still in a stall, a blackout or a rest.

## Options

| For the liar | Verdict |
|---|---|
| Echo only staged orders | One liar and one node that `apply` cannot reach would have every correct author's vertex refused |
| Put the date into the order | Firmware in the field checks its exact form |
| **Ask the vertex's author for the text's first part, and echo once that shows the date** | Chosen. The order proves that part, and a correct author always has it |

| For the stall | Verdict |
|---|---|
| Go by the node's own clock | One wrong clock in a bare quorum would block every change. That was why we had given up |
| Add the time since the log's time last moved | A seal from before the stall can arrive after it, and a restart forgets the count |
| **Go by the node's clock, but no further than its steady clock has run beyond any log time** | Chosen. Until the log has been dated since the node's start, its clock counts in full |

## The fix

The DAG now withholds an echo by the present list of unexpired changes, and not by a verdict at the vertex's arrival. That also covers a vertex which a restart reads back from the journal.
The request is an existing letter with a part's number that no text has, so earlier programs decline it.

## What it costs, and what is left

A node that has missed the staging echoes one round trip later.
We had thought that a wrong clock could matter only for seconds after a start. An independent test showed a bare quorum in which it kept the log from being dated, so that every round timed out for 55 s.
An unchecked clock therefore withholds echoes only in the rounds up to the node's fence, which still costs that valley about a second. That rule alone let a stall just after a start through, so the clock also counts for a date that it passes while the node runs. After a blackout, a liar has the moments from the fence until the log is dated.
Builds of protocol 2 from before this fix decline the request, so among those a node that has missed the staging echoes nothing that carries the order. No release is such a build.
An order that a quorum had echoed before its date is decided, and comes into force whenever the valley resumes. Under protocol 1 nodes only stop carrying an expired order.

## Tests

`expiry::an_order_that_no_correct_node_has_staged_expires_too` and `an_order_that_waits_out_a_stall_has_expired_with_its_change` failed on the old program. The first had replaced `known_issue_an_order_that_no_node_has_staged_expires_too`, which asks more: that an expired order be void even once it is logged. That test is back unchanged. To meet it would change how heads are derived, and so the protocol.
`nodes_that_have_not_staged_a_change_learn_from_its_author_that_it_still_holds` is the honest case.
The two tests `known_issue_a_liar_logs_no_…` show what is left, on real nodes. In a bare quorum the liar's own wrong clock keeps the log from being dated, so after a blackout it has more than moments.
