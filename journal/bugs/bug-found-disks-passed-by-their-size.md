# Disks that turned up after a restore forked the log, or were erased

**Found by** an independent test of `48088cfe`.

## How it showed

- Three disks of four came back after a restore had given up their last 100 readings. They took their seats under the restored roster and sealed on top of the lost log, so that two readings had verified receipts for one number. `audit` passed that log.
- A single such disk did stop, but only after it had saved the restore's change. No command would then read its readings.
- Under a retention, its node skipped to a snapshot, and deleted the old log without a word.

## The cause

A learner took its seat once its log was *as long as* the closing. A log that was set aside went once the archives had served the same *indices*. Neither compared a hash.

## The fix

`epoch/closings.rs` has the one rule, and [the decision](../decisions/a-log-contains-its-closings.md) has its options. A node applies it to every known closing at its start, and to the newest at each step until that is saved.
`audit` compares the root at each closing. Offers and `--from-node` leave out a saved change that the folder's log contradicts, so folders that `48088cfe` has spoilt serve again.
A log that was set aside goes only if the tree in its checkpoint is the one that the archives prove at that size.

One neighbour turned up on the way. A restore may close its epoch in an earlier round than the last that sealed the very same log, and a learner then never fetched the closing. It now goes by size first.

## The tests

`crates/tidewatch/tests/cli/found_disks.rs`.

## The cost

A start reads one piece for each change of the roster that is above the floor.
