# C3. Strangers with thousands of addresses can have a new connection closed

Status: open.

## How it showed

[SECURITY.md](../SECURITY.md) admitted it, and no test showed it. An attacker with about as many addresses as the node takes connections, 2,048 by default, keeps opening new ones.
A gauge whose first reading takes longer to arrive than they take to come round is closed before it. As many stolen sensor keys do the same. Gauges that a reading has vouched for are closed last, and no reading is lost.

## The cause

At the limit the node closes the oldest connection of the address that holds most. Until its first reading arrives, a gauge is one stranger among others with one connection each.

## What was tried

Nothing yet. A node could prefer the addresses from which a sensor's newest reading came, which it already records. That would cover a gauge that reconnects, and not one that has just moved from another node.

## The test

`known_issue_a_gauge_on_a_slow_link_gets_past_strangers_with_as_many_addresses_as_connections`, in `crates/node/tests/api/limits.rs`, is expected to fail.
