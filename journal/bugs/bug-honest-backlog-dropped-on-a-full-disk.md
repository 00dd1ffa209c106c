# An honest backlog was dropped on a full disk

**Found by** a tester of the gauge's last fixes, on real processes beside 48088cfe.

## How it showed

A logger at 15 minutes uploaded 20,000 rows to a fleet, and 11,361 waited for its allowance. Another program then filled the disk for 25 s, and 7,766 of them were deleted. An outage of the valley did the same. The program from before [that last resort](bug-one-gauge-fills-a-fleets-disk.md) kept them all.

## The cause

Any backlog of over an hour counted as a gauge that can never catch up. A first download of a year is such a backlog. Any writer could claim the room too, also another laggard, and also in an outage, when room saves no flood.

## The fix

Rows are dropped only if their dates are closer together than the allowance carries, receipts keep coming, and the spool that asks has no such backlog itself.

To undo the last resort would let one misconfigured gauge stop a fleet's floods for good, which is worse than its own loss.

## Tests

`no_row_is_lost_that_the_allowance_will_carry_or_in_an_outage_or_for_another_laggard`.

## What it costs, and what is left

An honest backlog that fills the disk holds up the others' messages, which stay with the broker. A burst beyond the allowance can be dropped though it is over.
