# Mistyped addresses passed `apply`, and stopped the valley

**Found by** an independent test of changes of the roster, in three runs of three.

## How it showed

All four nodes were replaced by newcomers whose parts named a wrong UDP port. `apply` exited with 0, and told the operator to destroy the old keys. Nothing was saved after that, so no change could mend it.

## The cause

A newcomer counted as ready once it had the log. It gets that from the present nodes, which answer to wherever its datagrams come from. So its listed address was never tried, and nor was any path between two newcomers.

## Options

| Option | Verdict |
|---|---|
| `apply` sends a datagram to each address | It has no link key, and its own network says little about the nodes' |
| A newcomer compares its socket with its part | Behind a router they rightly differ, and a closed firewall goes unseen |
| Every newcomer must answer at its listed address | It refuses the one node behind carrier NAT that the manual allows |
| Newcomers ping each other with the learners' letters | The answers steer whom a learner asks for the log, so learners would ask each other |
| **The next roster's nodes greet each other, and each tells whom it has not heard** | Chosen. It tries the very paths that the next epoch needs |

## The fix

When a change adds, removes or moves nodes, `apply` names it in each look at a node. That node then greets the others, and is ready only if it hears a quorum and the spare nodes. Nodes that are about to move do not count.

Two of the tester's leads were mended with it. A node that served with a lost journal counted as ready, and no longer does.
And nodes kept the first address that had been staged for a key. That would have failed a corrected change for ever, and passed a mistyped one after a right one. A trial now uses its own change's addresses.

## What it costs

While `apply` runs on such a change, each node sends at most 200 datagrams of 35 bytes a second. Changes of gauges send none. Nodes of earlier releases do not answer the question, so they must be upgraded before nodes are changed.

## Test

`applying::newcomers_with_mistyped_addresses_are_refused_until_those_are_corrected` failed on the old program. No test holds a node in the few rounds for which it serves with a lost journal.
