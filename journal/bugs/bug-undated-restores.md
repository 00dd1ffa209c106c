# After a restore by an earlier release, lost receipts still verified

**Found by** us, as what [dating restores](bug-lost-receipts-verify-after-a-restore.md) could not reach.

## How it showed, and the cause

A log had a change of the roster after its archive's end, and was then restored with no date. Both logs have an epoch 2, with the same keys and rounds, so `verify` passed two readings for one number.

## Options

| Option | Verdict |
|---|---|
| Call every later receipt of such a valley `UNVERIFIED` offline | It would hit all true receipts for ever, also where nothing was lost, and those are promised to verify offline |
| Have the authority date the restore afterwards | That moves later epochs' rounds, and not those of the epochs in between, which are the ones in doubt |
| **Compare such seals with the present log** | Chosen |

## The fix

We had thought that nothing marks such a restore. But its closing mark names no authors, and every other does. `verify` asks the nodes about any seal from a later epoch, and refuses it if the log does not begin with its head.

## What it costs, and what is left

In such a valley `verify` takes a round for each file, or waits up to 20 s for nodes that are out of reach, unless it is given `--offline`.
At first it gave up without a quorum, which an independent test showed. One node that has as many entries is now enough.
With no node it passes the receipt and says what it could not check. Given only the roster, the lost log might as well have been the one that went on. Python's `Receipt.verify` is offline too.
It gets only the receipt and the roster, which are the same bytes whichever log went on, so no check in it can refuse one and pass the other. A Python program can compare the entry with that of `Client.prove_time(index)`.

## Test

`restore_dates::a_receipt_that_a_restore_with_no_date_has_lost_is_refused_where_nodes_answer` failed on the old program.
