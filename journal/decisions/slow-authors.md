# Slow authors, split elections and needless anchors

## The problem

With [elected authors](tickets-and-timeouts.md), 1,000 real nodes still missed `ambush` (7.3 s), `siege` (44 s), `sniper`, `foresight` and `churn`. In the
simulator one `hamlet` seed in ten collapsed, with no liar in it. None of this had been traced.

We traced every round at a sample of nodes: when it was entered, when each vertex came, and each vote and certificate. Most runs below are of 334 real nodes
on 8 machines of 8 cores, which are as full as 1,000 nodes on 24, and cost a third as much. They last 16 to 30 s, so their p99 is mostly the first seconds of
the attack. **One set of machines can be 30% slower than the next,** so only runs from the same set are compared. Times are in seconds.

## The safety argument

No rule here touches what a node may sign. They change when it votes nil, whose vertex it echoes, and where it offers entries, and
[the proof](../../docs/protocol.md#why-the-promises-hold) depends on none of these.

## What the traces showed

| Seen | Cause | Cure |
|---|---|---|
| `hamlet` stood still for 14 to 20 s | A candidate echoed its vertex as it wrote it, and then lost the election. With every node needed, that round had no certificate | The author waits for better tickets like everyone else |
| One node held all three lanes of a radio link | Nothing forbade it | A node that has a lane stands last |
| Under `siege`, good slots were passed, and then their anchors were | A dismissal made orphans of all earlier slots, and nodes readied nil in them just before their certificates came | Only the slots from the failed round on are orphans |
| Under `worst`, the one correct author wrote 156 entries a round, with 4,000 waiting | It could not see the liars' late vertices, so it repeated some of their entries, and throttled itself for that waste | Only entries that are sealed when the vertex arrives are waste |
| Entries waited four rounds in a liar's lane | Any vertex over 15 kB was taken to be full, and in slow rounds all are | A vertex says whether it is full, and new entries avoid a lane that says so |
| A liar's vertex reached its favourites after 0.45 s, and the last node after 1.1 s, in every round | A timeout is sized for one unlucky vertex, and an author could use it all, always | A straggler is dismissed. A relay also pushes its shards of a vertex that bypassed it |
| Certificates took two attempts when liars cast no votes | Aggregators pooled their votes only if few nodes were *alive* | They count the nodes that *vote* |
| After a dismissal, 0.2 s passed in which nothing was needed | The new term's round waited for the pace, and its election for that round | Both start as soon as they can |
| One election in 30 split the echoes, and cost 2 s | The winner had been kept from the processor, and showed its ticket after the runner-up had written | Nodes that saw a ticket come late time out sooner. Late nodes stand last, which did not make it rarer |

| Before and after, p99 | Before | After |
|---|--:|--:|
| `hamlet`, simulated: seeds over 3 s, and the worst | 9 of 32; 21.3 | 8 of 64; 7.4 |
| `churn`, 334 nodes | 1.29 | 1.16 |
| `sniper`, 334 nodes, on quick machines and on slow ones | 2.5; 3.3 | 2.1; 2.9 |
| The earlier `worst` in four lanes of five: with the throttle, and without | 8.8 | 4.1 |
| The earlier `worst` on 61 simulated nodes and full machines: the median over 8 seeds, without and with the straggler rule | 1.28 | 0.61 |

[Performance](../reports/earlier-figures.md#elected-authors) has the whole scenarios at 1,000 nodes, against [a `worst` that was written for these rules](../reports/worst-liars.md).

## Tried, and dropped

| Option | Result |
|---|---|
| Vertices twice as large, to drain a backlog sooner | `ambush` took 15 s where it had taken 13. A round of 5,000 entries keeps full machines busy past the timeouts, and then it is passed |
| A bare majority dismisses an author, so that a liar needs twice as many favourites | Its rounds were quicker, 1.0 s against 1.4. But under load, liars then had the same lane's authors dismissed four times in a row |
| A shorter author timeout, or a shorter wait for offers | `sniper` went from 2.10 to 2.05. `hamlet` missed in 8 and 6 seeds of 40, where it had missed in 3 |
| New entries no longer avoid a lane whose vertex is overdue, so that hedged copies meet in one lane | 9% fewer bytes, but all 8 simulated seeds missed 3 s, where 3 had |
| Half the wait for a certificate in any new term | A later round is usually certified first, and then the term no longer counts as new |

The first two were run together, so their effects are told apart only by the traces.

The push by bypassed relays is the least certain of the cures. In the simulator it cut the median under `worst` from 0.88 to 0.61. Before the straggler rule it made no
clear difference there, and one real run with it was worse (6.9 against 4.1). The early election gains about 0.1 s in `churn`. It costs the median of `sniper` as much, since a
candidate is known for longer. We kept it, because `churn` is the likelier trouble.

## Weighed, and not built

- **A seal that skips a passed slot, with no anchor.** It would save 0.5 to 2 s whenever a liar splits its last vertex. Each signer would promise never to echo a
  vertex that links the slot. A node that has lost its disk forgets that promise, and its fence does not reach far enough to cover it.
- **A certificate that settles each election.** It would move a split from the echoes, which bind, to a vote that does not. It costs every node one more pairing
  for each election, and under the sniper the processors are already the limit. It is the best lead for `churn`.
- **A late candidate stands down once it has seen the holder's vertex.** A liar would then win every election, by writing early.
- **Electing the first authors too.** Liars could then not begin in every lane, which is how `ambush` places them. They would still draw all five lanes in one
  valley of 240, so the defence against that is what needs testing.

## Our mistakes

- **We added the throttle on waste to protect correct authors,** and it was what collapsed them. Then we deleted it, with its test, where only its measure was wrong. Another model
  found the new test weaker than the old. The throttle and the old test are back, and the author now counts what the voters count.
- **We judged an earlier idea by the wrong number.** We had dismissed a rule against stragglers as worth 170 ms a round. That is right for one round, but on full machines a slow round also brings repairs, hedges and repeats.
- **Two of these changes had bugs that another model found by reading.** Nodes could differ for good about a round's orphans, and then withhold an anchor's readies. And once
  repeats were free, liars in every lane could look full for ever, and starve a few gauges without a plea being sent. Both have executions.
- **A third crashed real nodes in a trial,** by a subtraction that assumed the node had entered the sealed round. The tests had been started, and we had not waited for them.

## Still open

- A liar can stay just inside the straggler's limit, and four liars in office are never stragglers, since two lanes must be ahead.
- Under heavy load, two liars that send early can have correct authors dismissed as stragglers.
- Liars can starve a correct author of a vertex, have it repeat those entries after they are sealed, and so cost it its lane. Nobody has run this.
- Where a node holds a lane already, it leaves the election to the others. In a valley of four, a liar therefore wins one election in two.
