# Nodes behind NATs

This is a design. None of it is built or measured.

## The problem

`Udp` in `crates/node/src/transport.rs` sends to the roster's addresses, and never asks where a datagram came from. Four nodes ran in network namespaces, one of them behind an nftables NAT:

| The NAT | That node |
|---|---|
| Picks its own ports, and forwards none | Hears no peer after 30 s |
| Gets a new public address | Is still stale after 41 s |

The other three went on, with no margin. `known_issue_a_node_is_answered_where_its_datagrams_come_from` shows the first case on loopback.

## Options

| Option | Verdict |
|---|---|
| Answer to the source of the newest datagram with a good tag, as WireGuard does | Unsafe here. WireGuard has counters, and our datagrams can be replayed. Whoever has recorded one could divert a node's traffic |
| Names in the roster, and dynamic DNS | It finds an address but no port, and makes the valley depend on a name server |
| A roster change for each move | It works today, but needs the authority's offline keys |
| Gossip of signed addresses | A node does not know its own outside address, and a NAT may give it another port for each peer |
| Validate the new path, as QUIC does (RFC 9000, section 8.2) | Chosen |

## The design

1. The transport hands over each datagram's source. If the tag is good and the source is not that peer's current address, the node sends a challenge there: 16 random bytes under the link's tag.
   It is sent only in answer to a datagram, and at most once a second for each peer and source, with a few sources remembered. So a replay draws little, and cannot crowd out the true source for long.
2. The peer echoes the bytes under its own tag. If the echo comes from the challenged address, that becomes the peer's current one. A liar can thus name only an address at which it receives.
3. Somebody who can copy live datagrams can pass this test by forwarding them, and then drop the rest. So the old address is challenged too, and is kept if it answers. The roster's address is tried again whenever the current one is silent.
4. A node that hears nobody already sends to its peers, which opens its NAT and starts step 1. Learned addresses are not stored.

The rule belongs in the pure core, with addresses as opaque values, so that the simulator can move nodes and replay datagrams. It adds two messages, and so needs a new version of the link.

## What it would leave

- A NAT may forget a UDP mapping after 30 s. Keeping 999 open every 25 s costs that node 40 datagrams a second, even at rest.
- Two nodes that are both behind carrier NAT cannot reach each other. They need a relay, which a VPN already is.
- Clients cannot connect to such a node, so it could vote but not serve.

The last two are why [the guide](../docs/tls.md#behind-a-nat) asks for a fixed address or a VPN, and would go on doing so for more than a few such nodes.
