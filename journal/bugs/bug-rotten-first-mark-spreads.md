# One flipped bit in an archive spread to all later segments, and shut out every empty node

**Found by** an independent test of the operator's tools, on real nodes.

## How it showed

A bit flipped in the place of the log's first mark, in an archive's newest snapshot, and its copier restarted. Much later a wiped node said "Catching up: 0" for good. `audit`, both copiers and every status called both archives sound.

## The cause

Nothing in a snapshot proves that field. The copier took it over into each later snapshot, and a node wants two archives to agree on it.

## Options

| Option | Verdict |
|---|---|
| A checksum in each segment | It is a new format, and would not help archives that have such rot already |
| Nodes always prove the place from its piece | They would then depend on the oldest segment, and the archive would stay wrong |
| **Copiers work it out from the entries when they start** | Chosen |

## The fix, and its cost

A copier serves that result in place of what a snapshot says, so an archive in which the rot has spread works again. `restore node` takes it too, and `audit` names a segment that differs.
Each start of a copier reads one more segment, and `audit` reads each snapshot twice. If that old segment is damaged too, the copier goes by the newest snapshot, as before.

## Test

`skips::rot_in_the_place_of_the_first_mark_is_found_and_neither_spreads_nor_keeps_a_node_out` failed on the old program.
