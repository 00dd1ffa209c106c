# A restored volume outranked votes that came after the restore

Status: open. The fix below was undone, and is kept as [a patch](../decisions/restored-volumes.patch).

**Found by** us, as a known issue of the stamps.

## How it showed

`restore node` makes a volume. The node is first started on another, empty one, and votes. The restored volume is then put in its place with the key's stamp, and passed for one that had every vote.

## The cause

A restored folder overrules the stamps in the cache, since its command may not see those. Nothing in a stamp told a vote after the restore from one before it.

## The fix that was tried

An outer stamp names the date of the last restore in the roster that its vote was cast under. A folder overrules no vote that was cast under its own restore, at its start or in `accept-move`.
Files' times would have needed no new format, but clocks are often wrong after a disaster, and a false doubt on most nodes would stop the restored valley. Epochs would not do, since a lost log may have had later ones.

## The tests

`a_restored_volume_that_is_first_started_after_a_vote_on_another_is_in_doubt` was an expected failure. It has the honest case too. `an_outer_stamp_that_48088cfe_has_written_keeps_its_vote` has that program's bytes.

## The cost

The outer stamps have a new format, which earlier programs take for torn. A vote that an earlier program has cast names no restore, and is still overruled.

## Why it was undone

An independent test of the fix found two worse faults on real nodes, each twice of twice.

- **A step back to 48088cfe forked the log.** Two of four nodes went back to that release with a snapshot of their data from before the upgrade. It took the new outer stamps for torn, so nothing showed the snapshot, and they saved another payload for a saved number.
- **A second restore did not start,** if it was made elsewhere from the roster before the first. `accept-move` refused every folder as older.

It also missed a volume that is taken by `accept-move` under the old roster file. That and the second fault have one cause: the restore's date came from the roster's file, which the manual has the operator replace only afterwards.
A next try should keep the old bytes and append the date with its own checksum, and take a folder's date from the note of its vote.
