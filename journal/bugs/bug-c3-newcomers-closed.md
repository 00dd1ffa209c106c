# C3. Strangers with thousands of addresses can have a new connection closed

Status: partly fixed.

## How it showed

[SECURITY.md](../../SECURITY.md) admitted it, and no test showed it. An attacker with about as many addresses as the node takes connections, 2,048 by default, keeps opening new ones.
A gauge whose first reading takes longer to arrive than they take to come round is closed before it. As many stolen sensor keys do the same. Gauges that a reading has vouched for are closed last, and no reading is lost.

## The cause

At the limit the node closes the oldest connection of the address that holds most. Until its first reading arrives, a gauge is one stranger among others with one connection each.

## The fix

For each sensor whose newest entry came from an address, one of the newest connections from that address is *expected*, as long as it holds no more than a sensor covers. Those are closed after all strangers, and before any
that a reading has vouched for. So a gauge that connects again is safe from strangers with any number of addresses, and a stolen key gains nothing against gauges that are connected.

## The test

`a_gauge_that_connects_again_gets_past_strangers_with_any_number_of_addresses`, in `crates/node/tests/api/limits.rs`, fails without it.

## Attempts to break it

Its author tried by reading. A stranger at the gauge's own address can take the expected place. A stolen key now holds one vouched and one expected connection, so half as many keys as connections can have a gauge closed that connects again.

A second reader (a model) found that the fix had opened a worse way in. One stranger at the address of 2,048 gauges, as behind a carrier's NAT, could fill every place with expected connections, and have all followers and new gauges closed first.
The expected may now hold only half of all, and those of the addresses that hold least are spared first. `a_hoarder_at_the_address_of_many_gauges_keeps_no_newcomer_out` fails without that.

A third reader drew 20,000 random sets of connections. No vouched one was closed first, nor an expected one that was alone at its address. But once connected gauges held half the places, that one stranger could hold all the rest,
and newcomers were closed first again. The expected may now hold only half of what no sensor covers. `a_hoarder_that_is_expected_loses_before_a_newcomer_however_many_gauges_are_connected` fails without that.

A fourth reader drew 200,000 sets, with up to 59 gauges and 39 expected connections at one address, up to 19 strangers, and a newcomer. No vouched connection was closed first.
The newcomer, or an expected one that was alone at its address, went first only if there was no stranger and the hoarder held one connection at most, which looks just like a gauge that connects again.

## What it cost

Strangers who also hold the expected half need only half as many addresses to have a newcomer closed. Of gauges that connect again all at once, only as many are spared as fill half the places that vouched connections leave.

## What is left

A gauge that is new to the node since its start, or has a new address, is still one stranger among others. `known_issue_a_gauge_on_a_slow_link_gets_past_strangers_with_as_many_addresses_as_connections` shows it.

No order of closing can help it. Let more addresses than there are places each open a connection and send the same first bytes. The node must close one. In one history that one was the gauge, and in another a stranger, and its input is the same.
It errs on the safe side: nothing is confirmed, and the gauge keeps its reading and asks another node. To have the kernel hold connections until their first byte would pass the test, and was not built, since an attacker need only send one.

[The tags of CoAP](bug-n31-rogue-behind-a-nat.md#the-fix) were weighed for this too. In a request they would come too late, since the connection is closed before its first bytes arrive.
A gauge would have to send one by UDP before it connects, so that its address is expected. That needs a CoAP port on the node and a second transport in each HTTP client, and was not built.
