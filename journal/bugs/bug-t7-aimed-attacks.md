# T7. An attacker who strikes each new author delays every reading

Status: open.

## How it showed

On 1,000 real nodes, `sniper` took 3.1 s at p99, `foresight` 4.8 s and `siege` 55 s. On 13 simulated nodes, in six seeds each, the medians are now 3.3, 5.6 and 3.4 s, and the worst 4.1, 6.6 and 4.0 s.
A quorum of correct nodes is connected at every instant.

## The cause

The log waits for every lane in every round, and an author must show itself before it writes. An attacker who strikes within that time makes every term cost a timeout and two or three certificates. A liar that wins is never struck.

## What was tried

No bounded change was found. Only authors that speak once, with a fresh lottery in each round, escape such an attacker, and that is [another protocol](../decisions/slots-or-lottery.md).

The reason is that each remedy within this protocol leaves the attacker the same opening:

- **A ticket that is shown later.** Nodes must know the author before they offer it readings and before they echo, or rival candidates split the slot. So it is known for at least a round trip before its first vertex is certified, and it must go on writing after that.
- **Shorter timeouts.** A struck author looks like a slow one for at least a round trip or two, and the dismissal, the nil and the election take a hop or more each. That shortens each term, but no term brings a vertex, so the wait has no bound while the attack lasts.
- **More lanes, or readings offered to all of them.** The attacker strikes as many nodes as there are lanes, which is far fewer than the f that a quorum can spare.

The lottery was built and measured once. It took 2.2 s under the sniper, and 3.5 s with a third of the nodes merely dead. This is an argument about this design, and no proof that every protocol must miss.

## The test

[`small-sniper`](../../scenarios/known-issues/small-sniper.toml), [`small-foresight`](../../scenarios/known-issues/small-foresight.toml) and [`small-siege`](../../scenarios/known-issues/small-siege.toml) are expected failures.
