# N31. A rogue behind a NAT crowds out its CoAP neighbours

Status: partly fixed.

## How it showed

A device at the same address as some gauges sends over 80 forgeries a second. The node then answers those gauges with 5.03. They move to other nodes, where the rogue can do the same. It needs no key.

## The cause

The allowance for checking signatures belongs to an address, since ports cost nothing. The node must charge it before it knows whether an entry is true.

## The fix

The node notes, for each sensor, the proved address and port that brought its last entry that was true and not yet in the log. Nobody can forge such an entry, or copy it from that node's log.
That port's requests for that sensor come under a second allowance of the address, which only such known gauges spend.

## The test

`a_rogue_behind_a_nat_leaves_room_for_a_neighbour_that_has_sent_a_new_reading`, in `crates/node/tests/api/coap.rs`, fails without the second allowance.

## Attempts to break it

The test's rogue forges the gauge's own entries and copies its old ones, and passes for it by neither.

A second reader ran four real nodes on one machine, and `gauge.c` with two readings a second and one node in its list. A rogue at the same address sent that node a steady flood of forgeries, for 15 s at a time.

- **The fix held against a stranger.** The gauge had saved 28 readings of 29 when the flood ended.
- **The rogue passed for a known gauge without any key.** It followed another node's log, and handed in each entry at once. The 35th was still new to this node, as 3 of 100 were in an earlier run.
  In the next flood the gauge saved none of 29. One such copy is enough, until that sensor brings this node a newer entry over CoAP.
- **The places for old receipts are still counted by address,** so the rogue can fill them for known gauges too. That was shown without sockets.

Neither was mended. To forget a port after a forgery would leave it the copies, which spend the allowance as well. An allowance for each sensor would let a rogue multiply a node's work by the sensors that it has copied.

## What it cost

The node keeps an address for each sensor. An address that has a sensor's key can cause twice the work.

## What is left

A gauge that is new to the node, or whose port has changed, still shares the rogue's allowance until one of its new readings gets through.
A rogue that has a sensor's key, overhears a reading, or copies one from a node that has sealed it sooner, can spend the second allowance too. So the fix stops a broken or careless neighbour, and not a determined one.
Any rogue can keep its neighbours from receipts that only the disk has.
Three tests in `crates/node/tests/api/coap.rs` whose names start with `known_issue_a_rogue` show these, as expected failures.
