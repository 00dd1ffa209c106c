# No archive could begin where a node's log does

**Found by** an independent test of `48088cfe`, and earlier as [a known issue](bug-last-copies-passed-for-checked.md#a-lost-segment-whose-end-the-nodes-hold).

## How it showed

- Under a retention, two sound disks of four could not restore the valley while its archives were away.
- If a segment was lost in every archive while the nodes held its end, they never dropped again.
- No command could read a log that a node had set aside into an archive.

## The cause

An archive's first segment needs the sensors' hash chains, and a chain cannot be run backwards. A floor kept only their numbers.

## The fix

Before a drop, a node works out the snapshot at its next floor, and keeps it in a file that its mark proves. A skip keeps the snapshot that it adopts. `archive copy` begins there, from a stopped node, from a bare folder, or through `/v1/floor`. Its segments are the longest that fit the floor.

| Option | Verdict |
|---|---|
| The chains in the checkpoint's floor | A new format, and larger checkpoints all day for what a drop needs once |
| Only the states that the store keeps for proofs | They are 16,384 entries apart or more, so a small log has none, and the archive would never count for that node. They serve as the fallback for older folders |
| Have the node work out the whole first segment for the copier | Any client could make it hash 262,144 entries a request |
| Take the snapshot from an archive at the drop | Floors need not be at the end of a segment |

## The tests

Two in `crates/tidewatch/tests/cli/last_disks.rs`, and `a_new_archive_takes_the_end_of_a_lost_segment_that_the_nodes_still_hold`, which was an expected failure.

## The cost

Each drop hashes the entries since the last kept states, at most about a million, beside the protocol's thread. A floor that `48088cfe` has set has no snapshot until the next drop or skip.
