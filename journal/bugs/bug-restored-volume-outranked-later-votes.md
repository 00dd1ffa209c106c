# A restored volume outranked votes that came after the restore

**Found by** us, as a known issue of the stamps.

## How it showed

`restore node` makes a volume. The node is first started on another, empty one, and votes. The restored volume is then put in its place with the key's stamp, and passed for one that had every vote.

## The cause

A restored folder overrules the stamps in the cache, since its command may not see those. Nothing in a stamp told a vote after the restore from one before it.

## The fix

An outer stamp names the date of the last restore in the roster that its vote was cast under. A folder overrules no vote that was cast under its own restore, at its start or in `accept-move`.
Files' times would have needed no new format, but clocks are often wrong after a disaster, and a false doubt on most nodes would stop the restored valley. Epochs would not do, since a lost log may have had later ones.

## The tests

`a_restored_volume_that_is_first_started_after_a_vote_on_another_is_in_doubt` was an expected failure. It has the honest case too. `an_outer_stamp_that_48088cfe_has_written_keeps_its_vote` has that program's bytes.

## The cost

The outer stamps have a new format, which earlier programs take for torn. A vote that an earlier program has cast names no restore, and is still overruled.
