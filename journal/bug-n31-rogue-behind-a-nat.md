# N31. A rogue behind a NAT crowds out its CoAP neighbours

Status: partly fixed.

## How it showed

A device at the same address as some gauges sends over 80 forgeries a second. The node then answers those gauges with 5.03. They move to other nodes, where the rogue can do the same. It needs no key.

## The cause

The allowance for checking signatures belongs to an address, since ports cost nothing. The node must charge it before it knows whether an entry is true.

## The fix

The node notes, for each sensor, the port that was the first to bring its newest true entry. Nobody can forge such an entry. That port earns an allowance for that sensor: eight entries for each new one, and one a second.
It is spent only when the address's is gone, and by that port alone. The port also has places of its own for old receipts.

So a rogue that passes for one sensor takes nothing from the others. What it can make the node do grows only with the new entries that it is the first to bring, and by one a second for each such sensor.

## The test

In `crates/node/tests/api/coap.rs`: `a_rogue_behind_a_nat_leaves_room_for_a_neighbour_that_has_sent_a_new_reading`, and two that were expected failures, whose names end in `a_known_neighbour` and `a_known_neighbours_old_receipt`.
`a_copy_of_a_waiting_entry_neither_takes_a_gauges_earnings_nor_adds_to_them` and `a_gauge_stays_known_though_a_copy_of_its_entry_is_answered_first` try to take the gauge's place.

## Attempts to break it

The test's rogue forges the gauge's own entries and copies its old ones, and passes for it by neither.

The first fix gave all of an address's known gauges one second allowance. A second reader ran four real nodes on one machine, and `gauge.c` with two readings a second and one node in its list. A rogue at the same address sent that node a steady flood of forgeries, for 15 s at a time.

- **The fix held against a stranger.** The gauge had saved 28 readings of 29 when the flood ended.
- **The rogue passed for a known gauge without any key.** It followed another node's log, and handed in each entry at once. The 35th was still new to this node, as 3 of 100 were in an earlier run.
  In the next flood the gauge saved none of 29. One such copy was enough, until that sensor brought this node a newer entry over CoAP.
- **The places for old receipts were still counted by address,** so the rogue could fill them for known gauges too. That was shown without sockets.

The earned allowance mends both. By reading, its first form could be stolen: a gauge's request waits for the seal, so a copy from a quicker node was answered first. The order of arrival now counts. It has not been run against a rogue on real nodes.

A later reader did so, with four real nodes and `gauge.c` at two readings a second on one of them. The rogue sent about 950 forgeries a second of the gauge's next entry for 15 s, and in a second run also copies of its newest true ones.
Nine in ten of the rogue's requests were refused, and the gauge had all 30 readings saved within 0.03 s each time. The two tests that were expected failures are unchanged but for their names.

## What it cost

The node keeps an address and three numbers for each sensor. A rogue that brought every sensor's entries first could cause nine times their work.

## What is left

A gauge that is new to the node, or whose port has changed, still shares the rogue's allowance until one of its new readings gets through. So does one whose entries the rogue overhears and delivers sooner.
Its request differs from a forgery only in whether the signature holds, so a node that checks a bounded number cannot be sure to check that one. It would take a key that the gauge shares with the node, for a tag that is cheap to check.
`known_issue_a_rogue_behind_a_nat_leaves_room_for_its_neighbours` shows it.
