# S5: a checkpoint in the middle of a fetch could outlive the seal that the fetch was for

Status: fixed.

## How it showed

A scripted node fetched for over 4 s while its journal was slower than its checkpoint, and lost power. Its log was then longer than any seal that it knew, so it neither ordered nor fetched, and signed no head.
By reading, a blackout that took the other copies of that seal would stop a bare quorum for good.

## The cause

The checkpoint began beside the sync of the seal's record, and could end first. A log that stands between two seals can only go on by fetching towards a seal that covers it.

## The fix

In the middle of a fetch, a checkpoint begins only once a seal that covers the log is synced.

## The test

`a_checkpoint_in_the_middle_of_a_fetch_does_not_outlive_the_fetchs_seal` is the first reproduction. It fails with the planted bug `recovery-checkpoint-outlives-its-seal`.

## Attempts to break it

By reading, the wait is for the newest seal at the time, so a long fetch cannot put the checkpoint off for ever, and one that reaches its seal does not wait at all. The checkpoint of a clean stop takes the same way.
The seal is written again before the journal is pruned.

A second reader (a model) wrote `no_order_of_seals_pieces_and_power_cuts_strands_a_fetch_or_shows_a_fork`, which draws seals, pieces, stalled syncs and checkpoints, clean stops and power cuts. In 400 seeds with 1,668 restarts
no log was longer than its seals, and every fetch ended. The 40 seeds that it runs as a rule fail without the fix.

A third reader checked the change that has this test fail if a clean stop does, and it is stricter. The stop is still made once, with the same draws, and its failure used to be hidden by the power cut after it. The test passes.

## What it cost

Such a checkpoint waits for one sync of the journal.
