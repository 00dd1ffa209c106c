# A revoked gauge, or one beyond its allowance, filled its fleet's disk

**Found by** a second tester of the changes after 48088cfe, on a disk of 1.5 MB.

## How it showed

The other gauge's flood was not logged in 70 s.

## The cause

Only a mailbox had a budget. A revoked gauge moved its messages into its spool at each restart, and one beyond its allowance set rows back without end.

## The fix

A gauge whose key is revoked does not open its spool. That alone did not pass the tester's run: each restart of the gateway gave the mailbox 20 s of patience again, and a full disk was relieved only once a second. So a revoked gauge is absent at once, and a message that finds no room confines the absent there and then.

As the last resort on a full disk, the spool with the most rows that are set back loses a quarter of them, if they are over 4,096 and would take over an hour. To stop its input instead would have held its live rows behind old ones.

## Tests

`a_gauge_whose_key_is_revoked_takes_no_row`, `a_revoked_gauge_is_absent_from_its_start` and `a_gauge_that_never_catches_up_loses_its_oldest_rows_and_stops_no_other`.

## What it costs, and what is left

Those rows are lost, behind the gap that was signed when they were set back. A gauge that falls behind with no stated allowance sets nothing back, and can still fill the disk.
