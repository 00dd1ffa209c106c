# N8. One failed read at the start destroyed a sound journal

Status: fixed.

## How it showed

With `strace` making one `pread` of `journal.mark` or of a segment fail, a node wrote `lost` into both heads and went on to wipe its segments. The next read would have succeeded.
The node then counted toward f, and nobody can give a journal back.

## The cause

`File::read` gave `None` for any error, as it does for a file that is cut short. That suits the log, which peers can mend, and nothing else.

## The fix

For the journal, its head and the checkpoint, only the end of a file or a bad checksum is damage. Any other error fails the start, with advice to delete nothing.

The head and the checkpoint have two copies each, and one bad sector should not stop a node. So a copy that cannot be read at two tries is rewritten from the other, but only if that is intact,
and for the checkpoint only if it is as new as the one that the journal was pruned against.

## The test

In `store/src/tests/bad_days.rs`: `one_failed_read_does_not_destroy_a_sound_journal`, `a_start_at_which_reads_fail_destroys_nothing_and_says_what_to_do` and
`one_unreadable_copy_stops_the_start_only_if_the_other_is_too_old`. All three failed with errors taken for missing bytes again.

## Attempts to break it

The first fix covered only the segments and the mark. A second reader found three ways round it, each of which still wiped the journal: failed reads of both heads, of both checkpoints, and of the newer checkpoint when a power cut
had left the other one behind. Its message also gave no way out of a sector that stays unreadable. The rule for copies and the advice come from that review.

On a real node, `strace` then failed the first read, and all reads, of the mark, a segment, both heads, both checkpoints and one checkpoint. The node either started or refused with the advice, and its journal was sound at the next start in all ten cases.

A second reader (a model) went through the rule for copies by reading alone, and found no way to lose a sound journal.

## What it cost

A node whose journal has a sector that stays unreadable no longer rejoins by itself as lost. It stays down until an operator copies the folder, as [operating.md](../../docs/operating.md#when-a-disk-fails) says.
That copy was not tried on a disk with a real bad sector.
