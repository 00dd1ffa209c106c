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

A gauge that is new to the node shows its key with a [tag](../../docs/coap.md#what-junk-costs). A crowded node offers an X25519 key with its challenge, and the gauge repeats a hash of their shared secret and the Echo value, in place of that value.
The node works out each sensor's secret once, so a false tag costs it two hashes and needs no allowance. A true one brings earnings and places of the sensor's own. They are tried after the known port's, and take nothing from any other sender.
The gauge needs no further round trip, no further byte in a request, and no RAM.

## The test

In `crates/node/tests/api/coap.rs`: `a_rogue_behind_a_nat_leaves_room_for_a_neighbour_that_has_sent_a_new_reading`, and two that were expected failures, whose names end in `a_known_neighbour` and `a_known_neighbours_old_receipt`.
`a_copy_of_a_waiting_entry_neither_takes_a_gauges_earnings_nor_adds_to_them` and `a_gauge_stays_known_though_a_copy_of_its_entry_is_answered_first` try to take the gauge's place.
For tags there are `a_rogue_behind_a_nat_leaves_room_for_a_new_neighbour_with_a_tag`, `a_tag_holds_for_one_sensor_and_one_port`, `a_stolen_key_gains_no_allowance_by_tags_from_ever_new_ports` and `the_firmware_gets_past_a_rogue_behind_its_nat`.

## Attempts to break it

The test's rogue forges the gauge's own entries and copies its old ones, and passes for it by neither.

The first fix gave all of an address's known gauges one second allowance. A second reader (a model) ran four real nodes on one machine, and `gauge.c` with two readings a second and one node in its list. A rogue at the same address sent that node a steady flood of forgeries, for 15 s at a time.

- **The fix held against a stranger.** The gauge had saved 28 readings of 29 when the flood ended.
- **The rogue passed for a known gauge without any key.** It followed another node's log, and handed in each entry at once. The 35th was still new to this node, as 3 of 100 were in an earlier run.
  In the next flood the gauge saved none of 29. One such copy was enough, until that sensor brought this node a newer entry over CoAP.
- **The places for old receipts were still counted by address,** so the rogue could fill them for known gauges too. That was shown without sockets.

The earned allowance mends both. By reading, its first form could be stolen: a gauge's request waits for the seal, so a copy from a quicker node was answered first. The order of arrival now counts. It has not been run against a rogue on real nodes.

A later reader did so, with four real nodes and `gauge.c` at two readings a second on one of them. The rogue sent about 950 forgeries a second of the gauge's next entry for 15 s, and in a second run also copies of its newest true ones.
Nine in ten of the rogue's requests were refused, and the gauge had all 30 readings saved within 0.03 s each time. The two tests that were expected failures are unchanged but for their names.

Two other cures for a new gauge were dropped on paper. A signature of the Echo value costs as much to check as an entry, so a rogue would forge those instead. An allowance for each port fails where a rogue can go through all of a NAT's ports, or has a /64.

Tags were run by their author on four real nodes, with `gauge.c` new to its only node and a rogue that sent thousands of forgeries a second from the same address. Without tags, none of four gauges had its reading saved within 6 s.
With tags, all four had within 0.05 s. One of them had lost its spool, and so also asked for its last entry. No crowd of addresses was run on real nodes.

A second reader went for the signing key. Every point of small order on the curve and its twist, in each encoding, gives the same tag under 32 keys (`a_tag_under_a_point_of_small_order_tells_nothing_of_the_key`).
By reading, the ladder takes constant time and the product is never shown but as 64 bits of a hash, so a liar has no Diffie-Hellman oracle. Neither time nor power was measured, and `SECURITY.md` now names the side channel.
A liar could burn a gauge's time, though: 191 acknowledgements of one request, each with a new key, cost 191 multiplications. They now cost one (`a_flood_of_keys_costs_a_gauge_one_multiplication_for_each_request`).
A request's challenge is still always tagged, since a second one makes the gauge leave. Also by reading, a stranger can make a node multiply only once for each sensor, and an overheard tag holds only from the gauge's own address and port, as an Echo value does.
The existing tests' bench now takes tags, as a real node does. None of their assertions changed.

A later reader sent 9,000 floods of 100 answers, each with a new key: challenges and acknowledgements, with the request's identifier or with those that the gauge would use next. No flood cost more than two multiplications.

## Tags that name their node

A lying node could pass another node's challenge off as its own, and spend the sensor's tagged earnings and places there. The usual cure binds the tag to the node's key, but a gauge knows its nodes only by their places in its list.
That place is enough, though the node cannot check it. The liar gets tags only for its own place, so the node keeps each place's earnings apart. The tag has no further byte, and 56 bits for 64.

Three others were dropped on paper. A tag over the request can still be replayed until the earnings are gone. Earnings for each port give a stolen key no limit. And if the place is mixed into the Echo value by XOR, the liar picks a value that undoes it.

Two expected failures now pass, whose names hold `a_lying_node`. A stolen key can name all 16 places, and so has 336 forgeries checked at once where it had 21. An address has that many in four seconds.

## What it cost

The node keeps an address and three numbers for each sensor. A rogue that brought every sensor's entries first could cause nine times their work.
Tags add as much again for each sensor, and a secret of 32 bytes. A crowded node's challenge is 35 bytes longer, and the gauge answers it with one X25519 multiplication, whose code takes 1.4 kB of flash. That uses the scalar of the signing key, as the nodes' links do. A stolen key gains 1,024 entries once, and then one a second and eight for each new one.

## What is left

A client that sends no tag, as plain CoAP clients and older firmware do, still shares the rogue's allowance until one of its new readings gets through.
Its request differs from a forgery only in whether the signature holds, so a node that checks a bounded number cannot be sure to check that one. `known_issue_a_rogue_behind_a_nat_leaves_room_for_its_neighbours` shows it.

The firmware of 0.1.0 names no node in its tags, so a lying node can spend their earnings. In a list of over 16 nodes, a liar can do so at those that share its place, for 20 minutes after the gauge has relied on it.
The firmware also tags only for its present node, and not for hedges and copies.
