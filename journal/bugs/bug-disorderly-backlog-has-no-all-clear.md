# A backlog that is out of order has no all-clears

Status: open, with the safe answer. A review of loosened tests found it. `audit/edges/restarts.py` had demanded over 500 documents of 48 disorderly gauges, and orderly ones were then added to make up the number.

The trial counts them apart again, as an expected failure that must stay above 400. With seed 1 they have 446, and no all-clear.

## The cause

Once dates have gone back, a high reading may have been made as late as it was logged. So only readings that are dated after that can end its alert, and a backlog has none.

## The attempt

We let the dates of such a backlog stand. The story below then had its all-clear at once. But seven other stories failed, most of them about an all-clear or `clear` that comes too soon, and five searches in `tests/disorder` found 64 faults. We took it out.

## The test

`known_issue_a_flood_in_a_backlog_that_is_out_of_order_has_its_all_clear_in_that_backlog`. As its ceiling, it demands the all-clear once current readings have been low for the hold.
