# The planted bugs of 2.0

The question was whether the tests can still fail. `mutants/run --quick --jobs 8` ran to its end on `fe4dce7c`, on a crowded machine.
No command failed without its bug. Five bugs were missed. None of the five was a hole in the product, and all are caught again.

| Bugs | Count |
|---|--:|
| Planted | 401 |
| Caught | 378 |
| Missed | 5 |
| Left out by `--quick`, since each needs a build | 18 |

## The misses

| Bug | Cause | Cure |
|---|---|---|
| `restart-wiped-node-votes-in-a-stall` | A newer defence hides it | The same bug, against the test that crashes the node again |
| `one-order-wiped-node-votes-in-a-stall` | The same bug and defence: 0 of 16 seeds, where 10 must catch it | Its scenario kills the node after each wipe. 13 of 16 seeds catch it, and all 16 pass without it |
| `restart-old-journal-sends-its-waiting-votes` | The same defence | The bug now removes both defences |
| `gate-answers-from-before-a-pause` | The test could not fail | The follower's uptime runs on after the pause |
| `suspension-leaves-no-hole` | The test's gauge was in doubt for other reasons too | A new test |

**The newer defence** is `Past::Lost => false` in `sync/verdict.rs`, from `893f8bb2`: no stall lifts the fence in the life in which a node has lost its journal.
So the older defences, of casting no vote in forgotten rounds and of dropping the votes that wait, do nothing in that life.
The first is still all that guards the next life, in which the new journal looks whole.
The newer defence had no bug of its own, and now has `restart-a-stall-lifts-a-lost-nodes-fence`, which needs a build.
`restart-wiped-node-takes-its-empty-journals-word` removes both fences at once, and the test that had missed catches it.

Dropping the waiting votes is now only a second line, and the test of it passes if that alone is removed.
As a control, a node that gave up its journal with a fence that can be lifted passed that test while it dropped them, and failed when it did not.

**The paused follower's** uptime was a file that never changed again. So no state was ever issued after the gate's question, whether or not the view's age was counted.
A real machine's uptime runs on, and now the test's does. With the bug the gate hears `clear`, in 3 runs of 3. Without it the test passed in 5 of 5.

**The suspended gauge** missed enough rows to be overdue, and then "back from a silence", so the gate stayed shut without the hole.
The new test has a suspension too short for that, and sends the hidden high reading once the gate is open again. With the bug, the gate stays open.

No `times` was lowered. After these changes only the bugs named here were run, and not the whole set.

## Those that need a build each

Five of the 18 were then run singly, and each was caught: `gate-opens-for-a-row-in-doubt`, `model-answer-leaves-out-own-votes`, `proposal-outlives-its-key`,
`feed-stores-from-a-place-that-has-moved` and `webhook-posts-an-all-clear-after-the-next-alert`.

The other 13 were not run: `answers-a-node-takes-any-path`, `answers-a-woken-node-refuses`, `flood-history-served-at-any-price`, `review-waits-by-an-old-round-trip`,
`history-stays-slow-in-a-stall`, `needless-parity-relayed`, `certificates-drawn-in-a-burst`, `neighbours-split-the-valley`, `term-never-ends`, `false-crowd-excuses-for-ever`,
`timeout-vote-between-rounds-is-dropped`, `memory-authors-write-too-much` and `a-receipt-leaves-the-budget-empty`.
