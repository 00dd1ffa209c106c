# Witnesses that liars cannot stand in for

**Replaced by [freshness](freshness.md).**

This design was in release 0.1.0. [Nonces in the log](freshness.md) have replaced it.

## The problem

A follower took any 16 signed answers as enough, and kept the nodes that gave them. We had reasoned that 16 random nodes are all
liars once in 43 million draws. But a node that failed was replaced, so the sample was random only while everyone answered.
An outside test had the correct nodes of 100 answer 503 for 1.5 s. From then on all 16 witnesses were liars, and the follower said *fresh*
while 20 s behind.

Looking for siblings, we found four more. Each is now a test in `crates/node/tests/blinding.rs` or `python/tests/test_liars.py`.

- Correct nodes that are only slow were replaced in the same way.
- A correct node that is cut off from the valley counted as a witness, while the liars supplied the sign of movement.
- The log's end and a sensor's last number came from the same kind of sample, in Rust and in Python.
- Python's `follow` never left a node that replayed old seals.

## Options

Only the last was built. The others were weighed by calculation, for 1,000 nodes and 4,000 followers.

| Option | Why not |
|---|---|
| Ask f + 1, or a quorum | Certain, but 1,336 or 2,668 signed answers a second from each node, and as many connections. The quorum stays as `--witnesses` |
| Draw 16 anew each time, and need them all | With a quarter dead, one draw in a hundred succeeds. Each draw is also a new chance for the liars: 86,400 a day |
| One fixed sample, and need over half | To bear a third absent it must hold about 200 nodes, even when all is well |
| Have seals carry a time | It changes the protocol, and trusts clocks |
| **One random order, and a threshold for each start of it** | 21 answers when all is well, and more only when nodes are absent |

For the first m nodes, the threshold is the count that liars reach with a chance of 10⁻¹⁰ at most. Whether they reach any threshold is settled when
the order is drawn. A test adds the chances up exactly: 2.1 × 10⁻⁹ for 1,000 nodes. The chance that two thirds are *not* enough
within the 256 that may be asked is 2 × 10⁻¹¹ there. We had guessed under 10⁻⁷ for every size, and it is 2.2 × 10⁻⁷ at 4,096.

Two rules for the node that is read had to go as well. Its time to deliver doubled with every failed connection, so a liar met after an outage
had up to 16 s. And a node that sent one whole page between challenges was never left, though that is about the valley's own rate.

## Measured

100 scripted nodes, 33 of them liars, with the default `--stale-after`. The time is from the correct nodes' return, after about 14 s away, to *fresh*.
Ten runs each, six or more at a time on two cores:

| The correct nodes | Least | Median | Most |
|---|--:|--:|--:|
| answered 503 | 1.6 s | 2.9 s | 6.8 s |
| never answered | 1.6 s | 3.2 s | 5.1 s |
| were cut off from the valley | 1.1 s | 2.5 s | 4.3 s |

The outside test now ends 200 ms behind, reading a correct node. The cost at 1,000 nodes is calculated, and was not measured on real ones.

## What is not achieved

- The spread above comes from liars that are next in turn to be read, at a second each. Seven in a row, about once in 2,000 outages, could take it past 10 s.
  The view is stale meanwhile.
- A correct node that gets seals, but late, counts as a witness. Only a quorum of witnesses rules that out.
