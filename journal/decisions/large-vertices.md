# Large vertices, and first rosters that differ

## The problem

Vertices [grow with the gauges' allowances](throughput.md), and the network's id does not cover those of the first roster. A node whose file stated less took a large vertex for malformed, even with a quorum's certificate, and said nothing.
A search for other such keys found two. A gauge's `status` decides whether its entries are forgeries, and the authority whether an order is.

## The options

| Option | Why not |
|---|---|
| The id covers the allowances | It changes the ids of valleys that run |
| The link keys cover them | One edited line cuts a node off, and files that are edited in turn split the valley |
| Only signed changes enlarge vertices | A new valley of 4,000 quick gauges is back at 3,100 readings a round |
| Every valley takes 240 KiB | Liars gain 2.4 to 4 times the room in all valleys, and the memory below |
| **Validity has a fixed limit, and the file says only what a node writes and echoes** | Chosen |

These were weighed on paper. A node now takes a certified vertex of up to 240 KiB, and from then on echoes as much. Liars cannot raise that, since correct nodes must have echoed it first.
A node that sees a signed vertex beyond its own limit names the author in its status and its log, and `roster check` prints the sum to compare. An author whose file states more than a quorum's is dismissed when it writes that much.

A node refuses to start on a first roster with a revoked gauge, which no command writes. To take any certified vertex unchecked would have been simpler, but then more than f liars could have a forgery logged.
The authority stays as it is. It is a root of trust like the keys, and a node must not echo an order that it cannot verify. `roster check` prints its digest.

## Liars in office

| Attack | Usual vertices | The largest |
|---|--:|--:|
| Two of seven hold all three lanes in an outage, and show one node a full decoy beside each full vertex: the protocol's heap | 59 MB | 118 MB |
| The same with five lanes | not run | 147 MB |
| `starve` on seven simulated nodes at 2,600 readings a second: the worst p99 on 50, 20 and 10 Mbit/s, one seed each | not run | 0.9 to 1.7 s |

So a valley of over 5,100 gauges can need more than 128 MB under attack. Fewer full rounds past the seal would bound that, but a busy valley on long links needs them.

The first runs proved nothing. `starve` pads with what it has carried before, and was dismissed before any vertex was a third full. It now writes honestly until it can fill one.
The scripted liars sent a quarter of their shards, which is too few once the cap of 1,024 shards cuts the parity.
