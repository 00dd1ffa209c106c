# Freshness through the log

[The manual](../../docs/freshness.md) says what is built, and has the present figures.

## The problem

A seal does not show that it is the newest. Release 0.1.0 answered that three times over: followers challenged a quorum of [witnesses](witnesses.md) every second,
commands had a quorum sign a last number, and a node polled its peers before it told where its log ends. Each needed the nodes' unsealed votes as well as their seals
([A1](../bugs/bug-a1-late-seals.md)), and a thin link needed a congestion window for the answers. By arithmetic, a follower of 1,000 nodes took 6 Mbit/s and 834 connections.
The polls had a pace, which let a paused node call itself ready ([O15](../bugs/bug-o15-paused-with-its-clocks.md)).

A nonce that the log itself seals replaces all three. Its proof needs no count of anybody.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| A quorum of witnesses | Real nodes at rest: a follower takes 18 kbit/s among 4 nodes and 62 among 16 | It grows with the valley |
| A sample of witnesses | [Earlier work](witnesses.md) | Correct nodes that get seals late count with the liars |
| Each gate signs an entry | An earlier trial in the simulator: ten a second raised a dry valley of 100 to 147 kB/s a node | Too dear, and every gate needs a key |
| Every node's root in the vertex, with no paths | That trial: 78 kB/s a node among 1,000, and 90 ms on the median wait | Readings would pay for gates |
| **One root in the vertex, and paths on request** | Real nodes: 14 and 13 kbit/s. Simulated: 17 kB/s a node among 1,000 with 4,000 gates | Built |

That trial chained the nonces' roots through the heads. Marks make the chain needless, since any seal that covers a mark is newer than its nonces.

## A resting valley answers slowly

A round with no entry begins 1.5 s after the last. With that alone, each `submit` in a loop would wait 1.5 s for its last number, where a poll took 40 ms. That was reasoned, and not run.
So nonces may cut a rest short, from a ration that shrinks as the valley grows. These are means on real nodes, from `benchmarks/questions`, with the two programs run in turn three times.
The new one was a development build, on cores that other work shared.

| | 4 nodes, polls | 4 nodes, nonces | 16 nodes, polls | 16 nodes, nonces |
|---|--:|--:|--:|--:|
| A `submit` | 36 to 44 ms | 60 to 68 ms | 82 to 121 ms | 82 to 222 ms |
| The first 20 last numbers | 43 ms | 54 ms | 613 ms | 50 to 71 ms |
| A last number, for a client that keeps asking | 149 ms | **499 ms** | 750 ms | 825 ms |
| A `submit` beside a stranger with 300 open requests | 25 to 61 ms | 94 to 141 ms | 74 to 135 ms | **608 to 704 ms** |

So a stranger can use up the ration, and others then wait for the next round, as they would in a large valley. The ration has a floor of 0.5 s because each such round adds a mark to every disk for good.

## Whom a follower asks

Liars can only withhold, so the danger is a home node that serves well and then falls silent. At rest there are only two rounds in a view's last 3 s.
A unit test plays that against a third of 1,000 nodes, with rounds 2 s apart.

- **Drawing at most 2 s after the last draw was a wrong guess.** The follower locked on to a bad phase, and its view passed 3 s in a sound valley. It now draws 1.125 s after each proof, which is just before the next round.
- **Asking eight more nodes at an age of 3 s was too late.** A liar that first delayed its proofs shifted the phase, and the view reached 5.4 s. They are now asked from 2.125 s on, and 100 seeds stay under 5 s.
- The next home is the first in the follower's own random order of those that answered, since to go by speed would favour liars.

## Paths

At first a path was charged to its node's share of repairs. By reading, that share follows the log's size, so in a resting valley paths would have used it up and starved true repairs.
Paths now have an allowance of their own, and wait behind all other traffic.

## When every author drops nonces

In a flood they lose their lanes in time: on 16 real nodes at 20% loss (`scenarios/gates.toml`), no view passed 2.6 s. At rest, two rounds and an election take longer than a view lasts.
The commit "Vote out authors after one resting round without a proof" tried to shorten that. These are simulations at 20% loss, in which the liars also give gates old answers.

| The greatest age of a view | Vote after two rounds | After one |
|---|--:|--:|
| 100 nodes, 400 gates, two seeds | 7.6; 7.6 s | 7.0; 6.2 s |
| 100 nodes, 10 gates | 5.5; 5.5 s | 6.3; 5.2 s |
| 16 nodes: seeds of 12 that pass 5 s | 1 | 2 |
| A node's kB/s in the first row | 18 | 27 |

It gained little and cost half as many bytes again, so it was undone. The gate says `unknown` meanwhile, which is safe.
To hurry the valley at the first suspicion was only reasoned about: at 20% loss some node of 1,000 loses all its offers in a third of the rounds, and liars could use up any ration for that beforehand.
It was [mended later](bad-authors.md#nonces-on-a-dry-day).

A third of 100 nodes that make up nonces and pleas without end raised a resting node from 15 to 36 kB/s, and made no view stale.

## What still counts nodes

Two questions take true answers that may be old, and must work with no new round: a restarting gauge's quick look at its last number, and which entry first covered a number inside a gap.
They take f + 1 answers, or those of the home node and 21 others drawn at random.
