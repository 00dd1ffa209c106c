# Nodes behind NATs

## The problem

`Udp` in `crates/node/src/transport.rs` sent to the roster's addresses, and never asked where a datagram came from. Four nodes ran in network namespaces, one of them behind an nftables NAT:

| The NAT | That node |
|---|---|
| Picks its own ports, and forwards none | Hears no peer after 30 s |
| Gets a new public address | Is still stale after 41 s |

The other three went on, with no margin.

## Options

| Option | Verdict |
|---|---|
| Answer to the source of the newest datagram with a good tag, as WireGuard does | Unsafe here. WireGuard has counters, and our datagrams can be replayed. Whoever has recorded one could divert a node's traffic |
| Names in the roster, and dynamic DNS | It finds an address but no port, and makes the valley depend on a name server |
| A roster change for each move | It works today, but needs the authority's offline keys |
| Gossip of signed addresses | A node does not know its own outside address, and a NAT may give it another port for each peer |
| Validate the new path, as QUIC does (RFC 9000, section 8.2) | Chosen |

## The design

It is in `crates/node/src/paths.rs`.

1. If a datagram's tag is good and its source is not that peer's present address, the node sends a challenge there.
2. The peer echoes it under its own tag. A liar can thus name only an address at which it receives.
3. Somebody who can copy live datagrams can pass this test by forwarding them, and then drop the rest. So the present address gets ten challenges in a second, and is kept if one is echoed.

Four things changed between the first sketch and the code:

| The sketch | Why it was wrong | What was built |
|---|---|---|
| Remember a few challenged sources for each peer | Replays from many addresses would push the true one out | The challenge is a keyed hash of the peer, the address and the time, so nothing is remembered |
| An echo counts for the address that it comes from | A host with two addresses receives at one and sends from the other | An echo counts for the address that its challenge went to. Such a source then rests for 0.1 s for each node |
| Put the rule in the pure core, with a new version of the link | The core has no addresses, and needs none | The host deals with both messages, which mean the same in every version |
| Only the peers need to change | A socket that is bound to an address which the machine has lost cannot send at all | After a failure to send, the node checks its address, and listens at all of them if that is gone |

## Results

Four nodes ran in network namespaces, once for each case: an nftables NAT that picks its ports, one that gets a new public address, and a machine whose own address is replaced under default settings.
All three ended with four of four nodes voting and no restart. The time to be found was not measured; the rule takes a second and two round trips.

The audit then found that this breaks a promise of 0.1.0, that a node writes only to the roster's addresses. No design that finds a moved node can keep that.
But a replayed challenge drew both an echo and a new challenge, which doubled its bytes. An unproved address now gets at most one datagram for each, and never a longer one.

## What it leaves

- A NAT may forget a UDP mapping after 30 s. Keeping 999 open every 25 s costs that node 40 datagrams a second, even at rest.
- Two nodes that are both behind carrier NAT cannot reach each other. They need a relay, which a VPN already is.
- Clients cannot connect to such a node, so it could vote but not serve.

The last two are why [the guide](../../docs/tls.md#behind-a-nat) asks for a fixed address or a VPN for all but one such node.
