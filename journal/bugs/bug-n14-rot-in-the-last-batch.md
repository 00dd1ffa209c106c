# N14. Rot in the journal's last batch could go unseen after a power cut

Status: partly fixed. The rest is in [the fault model](../../docs/storage.md#the-fault-model).

## How it showed

storage.md had always admitted it. A node syncs a batch of votes and sends them, the power fails, and a bit of that batch rots before the next start. The node then called its journal sound, without those votes.
It might cast them again otherwise, so it counted toward f, and nobody was told unless a certificate showed it up.

## The cause

A bad last batch is either torn, and was never acted on, or rotten. Only the mark told which, and the mark is written after the sync and not synced itself. A power cut can set it back.

## The fix

Each batch is written twice under its one sync. Its *twin* lies at least 512 KiB further on in the same segment, clear of the twin before, where later batches will write over it.
A last batch that would have been dropped as torn is put back if its twin is whole. That is right whether it was torn or rotten. A start syncs the mark before it wipes a torn tail, since the last twin may lie in that.

A batch that is long enough to reach the last twin could tear it, and leave no whole sector of its own as a witness. So the mark is synced before such a batch. To keep that rare, the gap is half a segment, or twice the batch if that is more.

Two tries were taken back. Both were measured in the simulated drill `slow-quorum`, where every vote waits for syncs of 0.8 s, and p99 must stay under 4.8 s.

| The mark is synced | p99, seed 1 |
|---|--:|
| Never, as before; or before a batch that reaches the twin, as now | 4,564 ms |
| Before a batch that reaches the twin, with the earlier gap of 64 KiB. Short and long batches take turns there | 6,888 ms |
| Before every vote, which would close all that is left | 11,344 ms |

## The test

These are in `store/src/tests/bad_days.rs`.

| Test | Fails without |
|---|---|
| `rot_in_the_last_batch_is_seen_after_a_power_cut`, which was the expected failure | the twin |
| `no_synced_batch_vanishes_through_power_cuts_and_one_rotten_sector` | the twin; the sync of the mark at a start; keeping clear of the twin before |
| `rot_in_the_last_batch_is_seen_though_a_long_batch_tore_its_twin`, which was another | the sync before a long batch, and the wider gap |
| `rot_in_the_last_batch_is_seen_however_long_the_next` | the sync before a long batch |
| `the_end_of_a_torn_twin_is_not_taken_for_a_batch` | the salt that marks a twin's first sector |

One existing test demanded the bug: in its last line, a rotten last batch with a torn mark had to vanish from a sound journal. It now demands that batch back, and is called
`the_last_batch_needs_the_mark_or_its_twin_as_its_witness_and_earlier_ones_do_not`.

## Attempts to break it

These were run by the fix's author. The store's tests of a power cut at every write and sync pass unchanged, and so did the swarm: 17,000 seeds with 75,779 power cuts and 4,633 cases of rot, and 13,000 resting ones.
Four real nodes were killed in `01c2cc0` and started in the new program, then in the old, then in the new, and lost no journal.

A second reader (a model) drove the journal alone on the disk that tears, for 397,000 seeds of 30 lives each, with 13.9 million power cuts. Segments had 4 to 64 KiB, and were pruned and reused, and made ready late or never.
Batches had up to twice a segment. Writes failed at any step, of a start too, and disks filled up. In a quarter of the seeds the journal's code from `01c2cc0` took turns with the new on one disk.
In half of them a sector of the newest two batches or their twins could rot once in each life, which it did 2.9 million times.

No journal was lost without rot, no dropped or mixed batch came back, and no synced record vanished without rot. In 84 cases one vanished after rot, each time with a next batch that was longer than the gap, which the sync before such a batch has since cured. That search was not run again.
The search caught each of four planted bugs: no restoring, no sync of the mark at a start, no wiping, and a twin that does not spare the one before. The last two took a run with more short lives, and the store's own tests catch them too.
It ran no real processes.

Both changed tests are as strict as they were. The last line of `the_last_batch_needs_…` still demands a sound journal, and one record more. The former expected failure has the same seeds and the same assertion.

A further reader checked the former expected failure for a long batch. Its seeds and assertion are the same, but with the wider gap its batch no longer reaches the twin, so by itself it is weaker than it was.
`rot_in_the_last_batch_is_seen_however_long_the_next` does reach it, cuts the power at each step, and tears every sector, so together they are stricter.
Four real nodes were then killed and started in turn in `01c2cc0`, the new program, `65501da` and the new program, twice round, with 32,000 readings in each life. Segments of all three sizes lay side by side, and no journal or entry was lost.

## What it cost

The journal's bytes double, and no vote waits for a further sync. For each byte logged the store now writes 3.24, where it wrote 2.18. In a run of a million entries 4.67 left the kernel, where 2.38 was recorded before.
A segment's file is 2 MiB long, a part of it holes, and a start takes one more sync. So does a batch of over 512 KiB that is more than twice as long as the one before.

The format's number is the same. A twin's checksums have their own salt, so `01c2cc0` takes it for a torn tail, and a journal without twins opens as before.

## What is left

As with the two copies of the head, the protection ends where both are harmed. That takes rot in the batch and in its twin, and a power cut that has set back the mark.
The node is then like [one with an old disk](bug-s4-old-disk-votes-twice.md). `known_issue_rot_in_both_the_last_batch_and_its_twin_is_seen_after_a_power_cut` shows it.

No design with one sync before a vote can cure this, however many copies it writes. Take two histories. In the first, the sync ends, the vote is sent, the power fails, and all that the sync covered rots.
In the second, the power fails during that sync, and tears the same sectors to the same bytes. The disks are alike. The first node must report a loss. The second must not, or one blackout would lose every journal, and the valley would stand until an operator came.

A second sync does cure it, and is the last row of the table above. It makes readings late in a valley that is within its fault bound, whenever the quorum needs a slow disk. That is worse than the bug, which takes three faults at once, and then makes one node count toward f.

A second reader judged that choice again, since a fix that only costs speed is to be kept. This one breaks a promise that holds without it. In `slow-quorum` with syncs of 0.4 s, four simulated seeds had a p99 of 2.1 to 2.2 s,
and 4.0 to 4.4 s with the second sync, where 3 s is promised. That is a new bug, and no better design can mend it: the two histories above differ only if one sync has ended before another begins, and both before the vote.
Nor can the votes alone be spared, since they are what the sync protects. The old bug by itself breaks none of the four promises, because it takes f further faults to fork the log. So the second sync stays out.
