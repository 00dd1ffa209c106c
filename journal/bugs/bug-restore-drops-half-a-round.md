# A restore dropped saved readings that its archive held

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

Every disk was lost while the copiers were catching up, so the archives ended with a whole segment, in the middle of a round. Of the readings that `archive show` counted, 49 were not restored.
The closing then lay inside that segment, and both archives were called damaged. [That part had just been mended](bug-archive-reaches-past-a-restore.md), so archives that were hit open again.

## The cause

The restore went back to the archive's last mark, since the code that ends a round expects to begin at one. But the entries after it are under the segment's seal, and their gauges have had receipts.

## Options

| Option | Verdict |
|---|---|
| Have `archive show` count only up to the last mark | It is honest, and still loses saved readings |
| Have copiers stop only at marks | A whole segment must end at a power of two |
| End the half round with a mark of its own, before the closing | It works, but the nodes would sign for a round that they never ran, and readers of lost segments count on two added entries |
| **Let the half round be the beginning of the closing round** | Chosen. No format changes |

## The fix

`End` keeps the entries after the last mark, and the closing's mark dates them. An order at the very end is left out, since its own closing is lost.

## What it costs

Those readings get the log time of the round before theirs. That is still a true lower bound, but their lost mark may have had a later one. All nodes of one restore must run the same release, or `restore seal` refuses their votes.
A restore that has already been made cannot take such readings back. They stay in the archive's folder `lost`.

## Test

`restore_guards::a_restore_keeps_the_readings_of_a_round_that_its_archive_has_in_part` failed on the old program.
