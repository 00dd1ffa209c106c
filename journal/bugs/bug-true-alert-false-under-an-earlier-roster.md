# `verify` called a true alert false under an earlier roster

An independent test of `48088cfe` found it. An inquiry had the roster from before a node was replaced, the night's evidence and its alert. The evidence verified alone, and with the alert the exit code was 1.

## The cause

Each file was judged by the given roster before any evidence's changes were known. And a seal of a later epoch counted as false unless a node had told of that epoch, which offline none can.

## The fix

Evidence is checked first, and the other files are judged by the latest roster that it leads to. A seal of an unknown epoch is false only if a quorum has shown the roster to be current, and is otherwise unverified.
So offline, a forgery that names a later epoch gives 3 and not 1. It cannot be told from a true receipt of that epoch.

## The test

`an_alert_of_a_later_epoch_is_borne_out_by_evidence_and_is_not_called_false_without`.
