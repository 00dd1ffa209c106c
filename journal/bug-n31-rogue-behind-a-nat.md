# N31. A rogue behind a NAT crowds out its CoAP neighbours

Status: partly fixed.

## How it showed

A device at the same address as some gauges sends over 80 forgeries a second. The node then answers those gauges with 5.03. They move to other nodes, where the rogue can do the same. It needs no key.

## The cause

The allowance for checking signatures belongs to an address, since ports cost nothing. The node must charge it before it knows whether an entry is true.

## The fix

The node notes, for each sensor, the proved address and port that brought its last entry that was true and not yet in the log. Nobody can forge such an entry, or copy it from the log.
That port's requests for that sensor come under a second allowance of the address, which only such known gauges spend.

## The test

`a_rogue_behind_a_nat_leaves_room_for_a_neighbour_that_has_sent_a_new_reading`, in `crates/node/tests/api/coap.rs`, fails without the second allowance.

## Attempts to break it

The test's rogue forges the gauge's own entries and copies its old ones, and passes for it by neither. Nobody else has tried yet, and it has not been run with real nodes.

## What it cost

The node keeps an address for each sensor. An address that has a sensor's key can cause twice the work.

## What is left

A gauge that is new to the node, or whose port has changed, still shares the rogue's allowance until one of its new readings gets through.
A rogue that has a sensor's key, or overhears a reading before it is logged, can spend the second allowance too.
`known_issue_a_rogue_behind_a_nat_leaves_room_for_its_neighbours` shows the first, as an expected failure.
