# N31. A rogue behind a NAT crowds out its CoAP neighbours

Status: open.

## How it showed

A device at the same address as some gauges sends over 80 forgeries a second. The node then answers those gauges with 5.03. They move to other nodes, where the rogue can do the same. It needs no key.

## The cause

The allowance for checking signatures belongs to an address, since ports cost nothing. The node must charge it before it knows whether an entry is true.

## What was tried

Nothing. A reserve for ports that have lately sent a new and truly signed entry should protect gauges that are running, though not those that have just started. It would be the first state that the node keeps for a CoAP sender.

## The test

`known_issue_a_rogue_behind_a_nat_leaves_room_for_its_neighbours`, in `crates/node/tests/api/coap.rs`, is an expected failure.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing was changed.
