# What a node sends in flood

**The coding of entries has been replaced: see [leaner-wire](leaner-wire.md).**

A node of the full valley sent 490 kB a second, and the target was 400. The readings themselves are about 210 kB a second, of
which 128 are their signatures. The simulator's count by kind of message showed that nearly all the rest is the price of spreading
them: parity, and a signed header and a Merkle path on every shard. Votes and certificates are a small part.

## Options

| Option | Saves, kB/s | Its price | Kept |
|---|--:|---|---|
| Delta coding of the entries in a vertex | 70 to 88 | 60 lines; a new wire and journal format | yes |
| No header on a shard whose receiver should have one already | 28, by reckoning | a shard that comes first must wait unchecked, which liars could use to fill memory | no |
| One certificate a round, in place of two | not counted | 148 ms on every wait, by reckoning | no |

The last two were priced and not built.

## Delta coding

The entries of one vertex were signed within a fraction of a second, by gauges of one make. They are sorted by sensor, so a payload
differs from the one before it in the low bytes of the sensor, the number, the time and the values. We send a bit for each byte,
and the bytes that differ. A general compressor would not do. Every node codes a vertex again to check its shards, so a list of
entries must have exactly one encoding, on every version of every library. Here the reader refuses a set bit whose byte is unchanged.

Simulated, on `valley`:

| | Sent, kB/s | Datagrams a second | Written, kB/s | p99, ms |
|---|--:|--:|--:|--:|
| 200 nodes, before | 496 | 676 | 434 | |
| 200 nodes, after | 408 | 604 | 389 | |
| 1,000 nodes for 10 s, before | 502 | | | 535 |
| 1,000 nodes for 10 s, after | 432 | | | 518 |

On 1,000 real nodes the whole of `valley` then cost 417 kB a second, so the target is missed by 4%. At a pace of 300 ms, which sends fewer and fuller shards, it cost 384.

The bench's gauges are more alike than real ones may be: their numbers run in step, and all send the same kinds of measurement.
Entries with nothing in common grow by an eighth of their payload, which is about 5% of an entry.

**Rules on size go by the entries, not by their coding.** An author is excused for leaving entries out if its vertex is full, and a
liar could have made a vertex look full by choosing entries that code badly. So the header states the size of the entries as the log
would keep them, and a node checks that before it echoes.

One test changed. An execution in `relays.rs` needs a vertex of enough shards, and coded entries make fewer, so it now has 499 entries where
it had 399.
