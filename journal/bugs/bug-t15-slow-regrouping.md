# T15. After a blackout, a bare quorum with laggards takes more than 5 s to resume

Status: open.

## How it showed

On 1,000 real nodes, `regroup` saved its first reading after 5.2 s, against a promised 5, and the backlog in 25 s more, against 15. On seven simulated nodes with a round trip of 400 to 500 ms and 20% loss,
the first reading takes 7.0 s at the median of six seeds, and 9.3 s at worst. With half that round trip it took 4.0 s.

## The cause

The nodes must ask a quorum, [fetch what they lack](bug-t4-needed-laggard.md), wait out their fences and replace the dead authors, one after the other. The large valley's drain is [bound by its processors](bug-t12-too-few-cores.md).

## What was tried

[The earlier attempts](../decisions/regrouping.md) stand. A trace of the slowest seed showed one plain fault. A laggard asks for its first pieces before it has measured a round trip, and guesses 60 ms. So every peer timed out before it could answer,
and was then left alone for eight of the true retries, or 4.5 s. Until a round trip is known, a peer now gets 2 s. `a_node_on_a_long_link_waits_for_its_first_piece_until_it_knows_the_round_trip` tests that.

These are the seconds to the first reading, in 18 seeds of `far-regroup`.

| Each on top of the last | Least | Median | Most | Seeds over 9 s | |
|---|--:|--:|--:|--:|---|
| Before | 5.1 | 7.4 | 11.4 | 6 | |
| A peer gets 2 s until a round trip is known | 5.1 | 6.5 | 11.4 | 1 | Kept |
| The first window grows with the round trip | 4.9 | 6.6 | 13.3 | 1 | No gain |
| First requests go twice, and so do those for a piece's last 12 fragments | 4.7 | 5.9 | 11.1 | 1 | Not kept: it still misses in 15 seeds, and sends more on the thin links that are often the long ones |

What is left is a chain of round trips, each of which a lost datagram can double: the hello, three or four for a piece, the echo, the seal, and the gauge's own. That is over 3 s before any dead author is replaced, and [a change of author](bug-t5-long-round-trips.md) takes several more.

Two later traces, with [the quicker change of author](bug-t5-long-round-trips.md#the-second-fix), put the laggards' fetch of six pieces at 4.4 to 5.4 s, since a fifth of each answer is lost and must be asked for again. Only then do they sign the timeout votes for the dead authors.
To sign those sooner would save one hop, and a node must catch up before it votes, so that was not built. 38 of 40 seeds still miss. Parity in the pieces would shorten the fetch, and was not tried.

A second reader (a model) found that [a change of target](bug-o10-far-node-stuck-behind.md#the-second-fix) could cut those 2 s short, and mended that. By reading, a liar can hold a piece for them only until the first reply to a probe, which it cannot delay.

## The test

[`far-regroup`](../../scenarios/known-issues/far-regroup.toml) is an expected failure. It shows the late resumption.
[`slow-regroup`](../../scenarios/known-issues/slow-regroup.toml) is another, for the slow drain. Its seven nodes have processors 32 times as slow as usual, and took 21 to 26 s over the backlog in three seeds of three. With processors twice as fast, none missed.
