# CoAP denied a recent mark after a restart

## Who found it, and how it showed

An independent record of clients' requests found it. After a restart, a node gave 4.04 and "so old a mark" for one that was 550 entries back.

## The cause

All that was not in memory passed for old.

## The fix

A recent mark is read from the disk, in the places that nonces use.

## The test

`a_recent_mark_is_served_after_a_restart` failed before the change.
