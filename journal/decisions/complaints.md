# Timers that only complain

## The problem

On 1,000 real nodes with a third lying, one bad author could set off [a cascade](splits.md) that dismissed correct authors for half a
minute. Three runs had a p99 of 2.4, 4.7 and 22 s, against a promise of 3. Two cures had failed, each judged on one costly run, because
the simulator showed no cascade.

## First, an instrument

Simulated nodes each had a core of their own, so work done in vain slowed nobody else. `sim --machines` now makes them share cores of
uneven speed, and charges each datagram what a tunnel costs. That took 60 lines. With 168 nodes on twelve machines of two cores, and shifts cut to 15 s
so that liars take lanes often, all 20 seeds missed, with a median p99 of 31 s. Now we could trace every vote:

| Seen in the traces | Why |
|---|---|
| A vertex came just as the timer ran out. Half echoed it, half nil, and the slot waited for the longest timer in the valley. | A timer cast a vote that cannot be taken back. |
| One group saw an author's two headers. The rest had echoed, and noticed nothing until the slot lapsed. | Only an undecided node blamed a liar, and none told another. |
| A correct author skipped its next slot, and was dismissed for it. | It had blamed *itself* for a slot that lapsed, and an author that is being dismissed holds back. |
| A slow round was signed again lane by lane: six certificates for one. | Slowness was taken for disagreement. |
| Round trips read 60 ms while certificates took 600. Votes and sums were half of all datagrams. | A median does not see the slowest third, and the quorum needs it. |

## The design

A timer now only **complains**: it votes to dismiss the author, and the node still echoes the vertex if that comes. Nodes vote nil when
the dismissal's certificate arrives, which is at about one moment for all. One slow node can then delay a slot, but not sink it. The other four rows have a
small cure each; [the specification](../../docs/protocol.md#who-writes-and-when-to-give-up) has them all. The price is one more certificate
before a dead author's slot is skipped.

## What we tried

The same overloaded valley for 30 s, with five to ten seeds a row. Rows of one block ran on the same seeds. The variants are in commit `695a52a`.

| Variant | Median p99 | Worst | Correct authors dismissed, a run |
|---|--:|--:|--:|
| As it was (20 seeds) | 31 s | 46 s | 22 |
| Timers only complain; doubtful lanes apart; no self-blame | 12.9 s | never drained | 5.5 |
| *With proofs of two headers, and dismissal by a majority:* | | | |
| Fixed timers, twice as long | 7.0 s | never drained | 5.0 |
| Timers that follow a quarter of a seal's time | 2.9 s | 7.3 s | 2.0 |
| ... a third of it, with longer last timers | 3.6 s | 5.8 s | 1.8 |
| *With 15% more cores, and a grace for a vertex on its way:* | | | |
| Dismissal by a majority | 2.8 s | 29 s | 3.4 |
| Dismissal by a quorum | 1.9 s | 2.9 s | 1.4 |
| ... and complaints at two thirds of the time | 1.9 s | 5.2 s | 2.2 |
| *With 5% fewer cores, and [floods](floods.md) tamed:* | | | |
| Only votes and slots follow the seals | 4.1 s | 9.1 s | 1.6 |
| Every retry does (better in seven seeds of eight) | 2.8 s | never drained | 2.2 |
| *For 24 s, with bystanders spared, which the eighth seed had called for:* | | | |
| Dismissal by a quorum | 2.6 s | 4.3 s | 1.3 |
| By a quorum less f/4 | 3.1 s | 6.7 s | 1.7 |

**We kept the last row, though it measures a little worse.** If a dismissal takes every correct node, an author can stay in office by serving just one on
time. The drill's liars did not do that yet; a real one would.

**Longer timers were wrong before and are right now.** [They had failed](collapse-on-full-machines.md) because nodes' timers differed, and every split cost the
longest. Timers no longer make splits, and a seal's time is a measure that all nodes share.

Small valleys keep their polls and their haste. Of 2,500 seeds of the swarm, 17 stalled for over 5 s with both, 66 without haste, and 178 with neither. The old
code had 11, so there the new rules cost a little in the far tail, and gain a little before it: 255 seeds over 3 s, against 307.

## Our mistakes

- **A storm of our own.** A slot remembered one term with two headers. When two liars in a row wrote it, nodes told each other of each in turn, 30,000 times a
  second. One seed of eight showed it, and we nearly blamed the majority rule for it. That rule's 29 s above is that seed, so its row is unfair to it.
- **A timer again.** An orphan was passed three retries after it had been signed apart. On real machines its certificate took longer, and a correct
  successor lost its slot and its lane. Now a node waits until another lane of the round is certified, and needs no guess at how long that takes.
- **An anchor held back its readies** for a seal that could not come without them: 1.5 s, in the first real run. It did so whenever a slot was certified
  but its readies were mixed.
- **A successor's vertex met the old timer.** It came just as nodes gave up on the predecessor. With a grace for it, the mean of the longest stalls under
  strikes on the authors fell from 900 ms to 580. The old code's was 3.9 s, on the same crowded machines.

- **Slow seals were remembered for ever,** since a stall brings no quick one to undo them. Most nodes went on repeating their votes nine times too slowly,
  while some that had restarted gave up on every slot. One large seed of 885 stalled for 29 s. They are now forgotten after 4 s: that seed takes 5.5 s, and the worst of 3,525 new ones 15 s.

The second and third took a trace of 1,000 real nodes. The simulator found the rest.

## What real machines said

On 24 machines, as before, the three seeds of `bare-quorum.toml` went from 2.4, 4.7 and 22 s to 1.3, 1.4 and 1.7 s. Three new seeds gave 1.5 to 1.9 s. Part of that is due to
[tamer floods](floods.md) and [a shrewder client](slow-log-or-bad-node.md), which came at the same time. Without liars, 100 nodes lost 5% at p99.

## What is left

When all the liars play for time, 1,000 real nodes [miss the promise](../reports/earlier-figures.md#1000-real-nodes), at 5.7 and 7.9 s. At 168 simulated nodes the same liars had
reached only 2.8 s. Their late replies and the slow seals stretch every wait, and their authors then deliver just inside it. Commit `958ff0f` has two trials, one run of 30 s each:

| Variant | Mean retry | p50 | p99 | Authors dismissed |
|---|--:|--:|--:|--:|
| As it is | 154 ms | 2.8 s | 5.2 s | 8 |
| Waits ignore the seals, and the round trip is capped at 1.5 times the quickest | 62 ms | 1.6 s | 3.7 s | 10 |
| That cap, and a complaint at *silent* whatever has arrived | 125 ms | 12 s | 38 s | 119 |

Neither is enough, and the second brings the cascade back. The first gives up what full machines need. So our belief that liars can hardly move the waits was wrong: a wait should follow the
quickest correct nodes' view, and an author should answer for being last round after round, not only for missing a deadline. We have built neither.

This diagnosis was itself [mostly wrong](playing-for-time.md).
