# The way out of lost journals never ended if an archive was gone too

**Found by** an independent test of the operator's tools, on real nodes.

## How it showed

History had been dropped. A blackout cost two of four disks and one of two archives. The trusted node said "Catching up: 0" for good, though two disks and an archive held every entry.
A new archive could not be filled while no node served, and `restore propose` pointed back to the way out.

## The cause

`lost_archives` spared the trust its wait. But the empty node also needed a snapshot, for which it still wanted two archives.

## Options

| Option | Verdict |
|---|---|
| Any empty node makes do with one archive if the others are silent | Nodes would then skip unchecked at each outage of an archive |
| Have peers serve snapshots | It is a second way of catching up, and they keep no states at their floor |
| **Leave the lost archives out of the count, for a node that holds nothing and cannot fetch** | Chosen |

## The fix, and its cost

A second archive vouched for two things. One is the place of the log's first mark, which the node now reads from a piece under the seal. The other is that retired keys did not forge that seal, and a forged tree does not lead to the peers' seals, which the node must reach before it votes.
What it skips stays in arrears until two archives are sound. A node that waits for archives now says so, and names the setting. It costs one more piece.

## Test

`skips::the_way_out_makes_do_with_the_last_archive_and_takes_nothing_on_its_word` failed on the old program.

## What is left

A second independent test found three more forms. With one disk left, too few peers had a floor to be believed, so a fetch that has stalled now counts too.
A node that holds old entries still waits, since it would give up one of two copies. So does an empty one if the last archive lacks the log's first mark. Both have expected failures, and both go on once a copy of that archive is served in the lost one's place.
