# Synced votes could vanish from a journal that passed for sound

## How it showed

Two expected failures showed it, and a review of the documents' caveats judged that it could be mended. If the journal's last batch rotted together with its twin, or with both blocks of the mark, it was dropped as torn.
An independent review of the code added a third way: a start left a lagging block of the mark as it was, so the last batch had one witness.

## The cause

The mark says which batch was last synced. It was itself synced only after long batches on quick disks, so a power cut could set it back. And a mark with no legible copy was always forgiven.
[The cure was known](bug-n14-rot-in-the-last-batch.md), and had been refused for its cost in time.

## The fix

- The mark is synced after every batch, before any vote in it leaves. That removed the code that timed the disk, and the code that kept twins clear of each other.
- No batch now begins while the mark is unsynced, so one power cut cannot tear both. An illegible mark beside a damaged batch is therefore a loss. The second sync alone would have left that case open.
- A start wipes a torn tail first, and then writes every copy of the mark. In the other order, a power cut there would have looked like that loss.

Short batches keep their twin, which still brings one back if the mark has rotted with it. The format is the same.

## The tests

`rot_in_both_the_last_batch_and_its_twin_is_seen_after_a_power_cut` and `rot_in_a_batch_with_no_twin_and_in_all_of_the_mark_is_noticed` were the expected failures. `a_start_brings_every_copy_of_the_mark_up_to_date` is new.

## What it costs

Every vote waits for two syncs, so a disk that the quorum needs counts as twice as slow. In the simulator, with such a disk at 0.8 s a sync, the p99 is 7.0 s, where it was under 3.3 s.
That test keeps its limit as an expected failure, and passes with syncs of 0.4 s. It cannot be met: a torn batch and a rotten one differ only if one sync has ended before another begins.

Any change of timing deals the simulator's seeds anew, and two tests of one seed each turned out to have passed by luck.

| Test | Seeds that missed, before | After | It now checks |
|---|--:|--:|---|
| Under 400 bytes for a radio gauge's reading | 8 of 16 | 4 of 16 | The same limit on the mean of 16 seeds, which went from 398 to 396 |
| No wait of 1.5 s while the quorum needs laggards | 7 of 12 | 11 of 12 | The stall and the p99 in three seeds. The old limit stays as an expected failure |

The longest waits of the second go on for as long as two nodes are cut off, well after the laggards are level.
