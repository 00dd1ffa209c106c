# A node that was paused or cut off while its peers were replaced never came back

**Found by** an independent test that recorded clients' requests under faults.

## How it showed

One of four nodes was paused while the other three were replaced. It woke, and was still under its old roster 190 s later. With one newcomer down, the valley saved nothing, though a quorum ran. A restart brought the node back. The build `197bc41e` does the same.

## The cause

Such a node knows none of its peers, so [they show it the changes](bug-stranded-by-a-change-of-nodes.md) over its API. They use the courier of `apply`, which passed over every node that serves, since in an ordinary change such a node is about to cross by itself. But a node that was never restarted goes on saying that it serves until it learns that its epoch has ended.

## The fix

A courier passes over a serving node only if that node's epoch has ended since the courier set out. Changes that were in force before then are shown to any node that lacks them, by its peers and by `apply`. So the change that `apply` is putting in force goes as it did before.

A node checks a transition, and takes its closing by the same path as one that a peer sends over UDP. So a needless one costs only its upload. That can happen to a node that is still crossing when a peer that does not hear it looks at it, or when `apply` is started again.

## What else was weighed

Without any condition, `apply` would upload each change a second time to every node that is a moment behind. A time limit would have to guess how long a crossing takes.

## Tests

`a_paused_sleeper_that_the_quorum_needs_is_shown_the_changes_by_its_peers` and `a_paused_sleeper_is_shown_the_changes_by_apply`, in `old_rosters`, failed on the old program.
