# A second try at a restore, from a longer archive, shuts out the first try's archive

Status: open. **Found by** an independent test of the operator's tools.

## How it shows

A valley is restored from `north`, which goes on copying. The longer `south` turns up, and the valley is restored from that. `north` is then refused with "FORK: the archive and the roster differ on the change that ended epoch 2". Nothing in it is deleted, and the valley runs.

## The cause

`first_lost_change` takes an archive's change for undone only if the later restore ends no later than it.

## What was tried

We let any later restore undo an earlier, dated one, and had the copier move that try's segments aside before its change. The tester's script showed that to be worse, and it was undone: `audit` called `north` sound, with the first try's entries in it, and failed the true `south` as a fork.
`Prefix::verify_seal` passes a lost seal for any tree that is shorter than the restore's, which archives need after an ordinary restore. So the first try's segments verify if they end before the second's closing, and the condition on the sizes is all that keeps them out.

A cure must have every read of a segment compare it with the archive's own lost closing, also while two copiers move and replace segments. We judged that too large to land without a further test, where the bug is a refusal and a new archive gets past it.

## Test

`restores::known_issue_an_archive_of_a_first_try_at_a_restore_goes_on_after_a_second_from_a_longer_one` is an expected failure.
