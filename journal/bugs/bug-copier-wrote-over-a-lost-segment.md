# A copier wrote over the only copy of readings that a restore had lost

**Found by** an independent test of `48088cfe`.

## How it showed

The lost stretch had a change of nodes. An archive that was left out of the restore then called its recent segment damaged, and wrote over 600 saved readings. If a whole segment was hit, the copier never started again.

## The cause

A segment counted as lost only if its seal was true under the ended epoch's keys, and other nodes had made this one. A mend then replaced the object by its name.

## The fix

A seal whose round the roster gives to a lost epoch needs no known signers. Since nothing then vouches for that round, the segment must decode, and must have no mark of the restored roster. So rot in a round cannot make a sound archive pass for a shorter one.
To check the seal under the archive's own lost changes was turned down, since a copier moves those aside first, and may be killed in between.

We then went through each write and removal of the crate, and found three more that went by name or index:

| Place | Now |
|---|---|
| A mend wrote over the old object | It first keeps that in `replaced`, by a link if it cannot be read |
| A recent segment was removed once another covered its indices | Its header must have the same tree, or else it is kept in `replaced` |
| A move to `lost` removed the original though another object had the copy's name | The copy is read back, and gets a second name if it differs |

## The tests

`segments_that_the_nodes_of_a_lost_change_have_sealed_are_moved_aside_whole` and `a_segment_that_is_written_anew_or_covered_is_kept_unless_it_has_the_same_entries`, in `crates/archive/tests/restores.rs`.

## The cost

One more small read for each recent segment that is removed, which is one in each pass of a copier.
