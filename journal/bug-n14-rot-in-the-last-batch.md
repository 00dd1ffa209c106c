# N14. Rot in the journal's last batch can go unseen after a power cut

Status: open.

## How it showed

storage.md has always admitted it. A node syncs a batch of votes and sends them, the power fails, and a bit of that batch rots before the next start. The node then calls its journal sound, without those votes.
It may cast them again otherwise, so it counts toward f, and nobody is told unless a certificate shows it up.

## The cause

A bad last batch is either torn, and was never acted on, or rotten. Only the mark tells which, and the mark is written after the sync and not synced itself. A power cut can set it back.

## What was tried

Nothing was built. To call every bad last batch a loss would let one blackout lose all journals, and stop the valley. Two ways would work:

- Sync the mark before a vote is signed. Every vote then waits for two syncs in a row, which the 3 s promise would feel on slow disks.
- Write each batch twice, far apart, under one sync. That doubles the journal's bytes and changes its format.

## The test

`known_issue_rot_in_the_last_batch_is_seen_after_a_power_cut`, in `store/src/tests/bad_days.rs`, is expected to fail.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing yet.

## What is left

All of it.
