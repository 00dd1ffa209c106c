# A model checker for the real node

## The problem

The safety argument has three parts: one vote in a slot across crashes, the ordering rule with its foreseen heads, and the fence
after a lost disk. Only the ordering rule had an exhaustive check. The rest had scripts, which try the orders of events that their
author thought of, and the swarm, whose nodes follow their timers and so seldom split a vote. The timers and the election of authors
were about to change. We wanted evidence that no choice of timers can matter.

## What to run

| Option | Verdict |
|---|---|
| A specification in TLA+ | Not tried. It checks a copy of the rules, and replay, pruning and the choice of heads are where a copy would differ. |
| `Safety`, `Wal`, `Dag` and `Ledger`, put together by the checker | Not built. The replay, the choice of heads and the fence would each have to move out of the machine, and the checker would still copy the order in which they are called. |
| The whole `Machine` through its public interface | That is the simulator. Its timers choose the votes, so most orders never occur. |
| **The real `Machine`, from a test module inside it** | Chosen. The checker calls the machine's own steps in any order, and casts any vote that `Safety` permits. |

The node changed in two ways. Five of its steps became visible to that module. And the assertions of `Safety::cast` became one question,
`Safety::permits`. The checker therefore has no rules of voting of its own, and shows that `Safety` is enough whatever a ballot chooses.

## How to search

We read [Stateright](https://www.stateright.rs) 0.31, and did not use it. Its states must be `Clone` and `Hash`, and a machine that owns
a disk is neither. That could be worked around with an index into a table of states, but the table is half of our search. What decided
it is that Stateright has symmetry and no partial-order reduction, so it visits each combination of the three nodes' states. One set of
certificates in our smallest bound allows 206 million of them, out of only 3,332 states of one node.

Nodes affect each other only through certificates and answers to hellos. So [the search](../../crates/protocol/src/machine/model/search.rs)
keeps, for each set of certificates, the set of states that each node can be in, and branches only on which certificate forms next and who
signs it. The real code runs once for each step of one node, and not once for each combination. An answer to a hello is handled by
assuming and checking: the asker always hears the lowest height that a peer may give, and every state is checked never to give a lower one.

Crashes need no budget, because a node has finitely many states. What limits the search is the number of those states, at about
0.1 ms a step, since each step replays a machine from its start.

| Bound, in one lane | States of one node | Time on one core |
|---|--:|--:|
| Rounds 1 and 4, nil echoes, crashes and lost disks | 3,332 | 1 s |
| One slot, two vertices, crashes | 13,564 | 5 s |
| Two foreseen rounds | 42,597 | 9 s |
| A slot and its anchor | 49,780 | 16 s |
| One slot, two vertices, crashes and lost disks | 34,804 | 14 s, so ignored by default |
| Rounds 1 and 4, nil votes of both stages, crashes and lost disks | 196,653 | 87 s, so ignored by default |
| A slot and its anchor, with crashes | over 316,000, with two of five certificates | given up |

The last row, and everything with several lanes, is left to seeded random executions.

## What it found

No bug in the node, in those bounds or in 20,000 random executions.

It found three faults in itself. Of the 23 bugs in [`mutants/model.toml`](../../mutants/model.toml), the first version missed four.

- **It missed a fence that was one round short,** and two other bugs of the fence. It looked only at signatures that were new, and a node that
  voted nil, lost its disk and voted nil again makes none. It now counts any signature in a forgotten round, the same or not.
- **It missed a ready without a certificate,** when the bug let a node ready whatever it had echoed. It checked only that a committed vertex
  is certified. With this bug that still holds, since a quorum that readies has also echoed. It now checks each signed ready.
- **The first 500 random executions never signed a wrongly foreseen head.** We had guessed that even odds of nil at every node would
  get there. It takes one node that readies a vertex while the others give it up, and an anchor that omits all that it may. Each node now
  draws its own odds, news of a passed slot can be withheld, and authors can omit. 25 of 500 executions then get there. The test counts
  seven such goals, and fails if one is never reached.

All 23 are now caught: `mutants/run model-`.
