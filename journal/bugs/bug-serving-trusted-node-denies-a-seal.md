# A trusted node denied a true seal once its fence was lifted

**Found by** an independent test of the way out of lost journals, as a lead. We reproduced it with two real machines on the puppet's strings, and not with separate processes.

## How it showed

A trusted node came to serve, and the valley sealed nothing for some seconds. A second trusted node then started, and was shown a true seal that the first had signed before its loss. It took the first one's answer for a denial, and dropped the seal. The valley could so have forked from a saved reading.

## The cause

A trusted node [says that it was lost](bug-lost-seal-stops-a-second-way-out.md#what-the-first-version-got-wrong) until a new seal ends the way out. It went by whether it was still asking its peers, and that also ends when a stall lifts its fence.

## The fix

It now goes by the seal itself, which must be of a round that had not begun when the node asked. No message changes.

## What it costs

It answers greetings twice for a little longer. In that time, a seal that an earlier way out gave up can stop the valley, as it could before the fence was lifted.

## The test

`a_trusted_signer_that_serves_denies_no_seal_until_the_valley_has_a_new_one` failed before the change.
