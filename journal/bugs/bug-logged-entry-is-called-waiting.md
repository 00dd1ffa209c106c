# A node called an entry `waiting` that its log had already shown

Status: the wrong answer is mended. Its delay is open.

## How it showed

It was among the known issues, with no test. The audit forbids `waiting` for a number that the node's log held before the request.

## The cause

[A receipt waits until its seal is kept](bug-receipt-before-its-seal-is-synced.md), while readers see the seal at once. If the wait ended first, the answer was `waiting`, however long the entry had been logged. Over CoAP it was the word for an entry that is not logged.

## The fix

An entry that the log held when the request arrived is now `overloaded`, which also means "out of time". [An old receipt on a slow disk](bug-o9-old-receipts-on-slow-disks.md) gets the same answer, and CoAP turns it into "logged". No receipt can be given, since a power cut could still take the seal.

An entry that is logged only during the wait stays `waiting`. To refuse that too would be simpler, but a sound node would then say 503 whenever a seal came in a wait's last milliseconds. `a_new_entry_whose_seal_is_not_synced_within_the_wait_is_not_refused` guards that.

## What it costs

Such an answer has the code 503 in place of 202. Either way the client keeps its entry, and asks again.

## The test

`an_entry_has_no_receipt_until_its_seal_is_synced` had required the wrong word. It now requires `overloaded`, and fails without the fix.

## What is left

The answer, or its first line, still waits for the sync to the end of the request's wait, and holds back the request's other receipts. A cure needs a later line that the sync wakes, beside those that the log and the scanner wake, and was not tried. `known_issue_a_first_line_comes_at_once_though_a_seal_is_not_synced` shows it.
