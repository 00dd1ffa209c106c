# Choosing the design

This is how the design was chosen, before any of it was built. [research.md](research.md) has what others did, and
[docs/protocol.md](../../docs/protocol.md) what Tidewatch does now. Where they differ, the specification is right.

No figure here comes from Tidewatch itself. Each is one of these:

- **Calculated:** exact arithmetic. `cargo run --release -p tidewatch-experiments -- odds` repeats the sampling odds.
- **Measured:** one operation, timed alone on one AMD EPYC core.
- **Modelled:** from a throwaway simulation with no real cryptography, which is not in this repository. One followed the
  packets of a single round. Another followed many rounds with bad authors, using phase times fitted to the first.

## The problem

We set out to build double-echo broadcast over random samples, with no leader, for 1,000 nodes of which a third may lie.
Correct logs were also never to differ. Those pull against each other: samples make the work small by not
hearing from everyone, and "never" needs a quorum of everyone.

## Three options

**1. Let a threshold of a sample decide.** Odds for one draw from 1,000 nodes (calculated):

| Sample | Stalls with 250 gone | Can fork with 100 liars | Can fork with 333 liars |
|--:|--:|--:|--:|
| 6 | 0.47 | 0.0012 | 0.10 |
| 100 | 0.021 | 1.6e-12 | 0.48 |
| 301 | 3.8e-5 | 0 | 0.48 |

A larger sample does not help against a third of the nodes, because it holds more than a third of liars about half the
time. To fork less than once in 1,000 years it needs 998 members. [experiments/](../../experiments/README.md) shows this
design failing.

**2. A DAG with a vertex from every node.** It has exact quorums and no leader. But with certificates, each node checks
1,000 of them a round, which is about a second of CPU; without, it receives over 20 MB of edges a round (calculated).

**3. Samples carry the votes, and an exact quorum decides.** Votes are BLS signatures, which add up. A voter sends to a few
gatherers, they send sums to a few collectors, and 667 distinct signers make a certificate that anyone can check for
0.8 ms (measured). A sample full of liars can lose votes, and cannot invent any. So bad luck costs a retry, and the odds
of a wrong answer are zero. To keep the DAG narrow, only a few authors write in each round, while every node votes.

We chose the third. Its price is the authors. They choose no order and any of them may die, but with only three lanes
they are nearer to leaders than 1,000 equal writers would be, and a bad one can cost a timer.

Two more choices followed from the research. A reading is saved only when a quorum has signed the root of the log that
holds it, which adds a third vote to each round; in return a receipt verifies offline, and a bug in the ordering stops the log
instead of forking it. And every node checks every reading's signature, at 7 to 12 µs each in batches (measured). Checking a
sample was tempting, but then enough correct nodes miss a forgery for the liars to make up the quorum.

## Spreading and gathering (modelled, one round)

Milliseconds from proposal to seal, at p99, with four lanes and correct authors:

| Nodes | Uplink | Vertices | Votes | Clean | 15% loss, 25% gone | 20% loss, a third withhold |
|--:|---|---|---|--:|--:|--:|
| 1,000 | 50 Mbit/s | pulled | two levels | 419 | 962 | over 10,000 |
| 1,000 | 50 Mbit/s | pushed, then repaired | two levels | 329 | 742 | 1,936 |
| 1,000 | 50 Mbit/s | pushed, then repaired | one level | 414 | 569 | 1,481 |
| 1,000 | 10 Mbit/s | pushed, then repaired | two levels | 686 | 1,197 | 3,487 |
| 1,000 | 10 Mbit/s | pushed, then repaired | one level | 1,976 | 2,042 | 4,542 |
| 4,000 | 50 Mbit/s | pushed, then repaired | two levels | 372 | 658 | 2,151 |
| 4,000 | 50 Mbit/s | pushed, then repaired | one level | 969 | 1,314 | 1,948 |

Pulling alone sends the fewest bytes, and liars who advertise what they will not serve ruin it. One level of gathering
is better under faults on good links, but its collectors drown on thin ones, and at 4,000 nodes. We took push with repair, and
two levels for large valleys. With three lanes, samples of 8 and quicker retries, the second row became 329, 481 and 1,174.

## The first draft was wrong (modelled, many rounds)

It had a single DAG with five lanes and samples of 4. Timers grew whenever a lane failed, and an author was evicted
after its third failure. One round with correct authors looked well inside the promise, and that was all we had modelled.
Then we modelled two minutes of rounds with authors that die or lie. Seconds, at p99:

| Case | First draft | Chosen design |
|---|--:|--:|
| 15% loss, a quarter die at once | 1.55 | 0.83 |
| 20% loss, a third are silent | 6.57 | 1.67 |
| 20% loss, a third act just at the deadlines | 7.39 | 1.82 |
| 20% loss, a third split the votes | 16.17 | 2.11 |
| 213 liars, and the correct authors paused every 4 s | 13.38 | 2.51 |
| the same, and the liars are late and censor | 14.32 | **3.11** |

The draft gave the liars control of the clock: they chose when a lane failed, so they chose how long everyone waited.
We took each fix out again to see whether it mattered alone, and each did:

- **Three DAGs run out of step**, so that a slow slot does not hold up the next round's start. With one, late liars gave 4.4 s.
- **Timers do not grow when a lane fails.** When they did, strikes on the authors gave 6.3 s.
- **An author goes at its first failure, and otherwise stays for about two minutes.** We had thought short terms were
  free. But after a quarter of the valley dies, a quarter of all new authors are dead: 20 s terms gave 1.3 s with no liar at all.

Two ideas that sounded safe lost. Sending each reading to two lanes doubled the bytes and lengthened the tail. Seven
lanes doubled the CPU for votes, and lengthened it too.

The last row misses the promise, and the model is kind: it has no hop from the sensor, no busy CPU, no bursts of loss and
no time for dismissal votes. We went ahead knowing that the margin was thin.

## What the reviews found

The ordering rule was checked by enumeration, over all 903,383 DAGs of 2 lanes by 4 rounds, 3 by 2 and 1 by 6. It never
disagreed with itself, and four tempting simplifications each forked: skipping a slot because it was passed, stepping
over an undecided anchor, edges that reach back one round only, and omitting a slot with no certificate for that.

That check knew nothing of seals, timers or restarts, and there two readings by models found these:

| The design allowed | So now |
|---|---|
| Authors were shunned for past failures, until a correct network had none left and stalled for good | No grudge outlasts a term |
| A node pruned before its seal was on disk, and a crash lost a saved reading | The seal is synced first |
| A blackout lost certificates that every later vertex needed for its edges | A round's certificates are synced before the next is entered |
| A wiped node could vote "if the network stalls", so one liar could stall it and then fork the seals | A wiped node waits for a quorum of sound journals, however long that takes |
| A second crash made a node forget the round below which it must not vote | That fence is synced |
| A node excused a false edge because its own seal covered it | Only a seal inside the signed vertex excuses an edge |
| Nodes that disagreed on a lane's term split their nil votes, and the slot never closed | Nil votes name no term |

The second review found faults that the first had missed, so we assumed there were more, and planned a simulator to hunt them.

## What changed in the building

One signature covers all of a round's lanes when they agree. Timers follow the measured round trip, in place of a setting
for the network. Each shard takes its own route, in place of one tree for a vertex. The other entries in this folder
give the reasons and the measurements.

## Among the published protocols

- **Narwhal and Bullshark** also order a certified DAG through anchors. Here only a few authors write in a round, and only a slot in doubt needs an anchor.
- **Mysticeti** has the same ordering rule. Its votes are edges, which needs a vertex from every node in every round. Here they are signatures that add up.
- **Algorand** also elects by a verifiable random function. Here that elects an author for a term, and never a committee.
- **Simplex** also lets a slot be both certified and given up. Here the timeout vote binds nobody, so one slow node cannot sink a slot.
