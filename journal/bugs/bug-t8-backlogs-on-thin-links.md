# T8. On links that the load nearly fills, a backlog outlasts its cause

Status: partly fixed.

## How it showed

A simulated bare quorum of seven nodes on 10 Mbit/s, with 2,000 readings a second and 20% loss, is steady at 1.1 s. At `01c2cc0` it had not recovered 40 s after a cut of 10 s, in three seeds of three, and its p99 was about 20 s.
Real nodes drained within 30 s. That case was not run again. Three smaller ones show the same:

- [`thin-backlog`](../../scenarios/thin-backlog.toml) has a backlog of 15 s on 1 Mbit/s, where 0.9 s is usual. Readings are timed from 15 s after it.
- [`flood-at-once`](../../scenarios/known-issues/flood-at-once.toml) has 4,000 gauges at one instant on 10 Mbit/s, with a node dead.
- [`thin-strikes`](../../scenarios/known-issues/thin-strikes.toml) freezes the authors and a third of the nodes on 10 Mbit/s.

Our own fixes made it worse. Take [`full-false-clock`](../../scenarios/full-false-clock.toml) with no liar and 820 gauges, which is 410 readings a second on 1 Mbit/s.
Of the same 120 seeds, 58 missed at `01c2cc0`, 72 at `65501da`, and 109 at `9e5c2b0`.

## The cause

We counted what the authors wrote. In one seed of `thin-backlog`, the yield that they believed fell from 0.73 to 0.46, though the path lost no more than before. A vertex's shards then took 3.6 times its bytes, where they had taken twice.
Under 3% of the entries had been carried before, up to then. A shard that came two retries after its vertex's first counted as lost, which is meant for lying relays. But on a full link every shard waits that long.
So a queue called for more parity, and the parity for a longer queue. What was left of the link was less than the load, and the state kept itself up.

Two lesser wastes fed it. An author's shards for later rounds left before those that it relayed for the round that the log waited for. And each fresh offer went twice.

The later versions only reach that state at a lower load. At 350 readings a second a node sent 96, 97 and 101 kB/s in the three versions, in three seeds each. `65501da` sends 22 probes a second for 15, and `9e5c2b0` also more repairs.
We did not find out which commit adds how much.

## The fix

A node measures how long its own shards wait for its link, and takes other links to be like it, as it does for the size of a vertex.

- A shard may be later by three such waits, one for each hop, and a round is measured only after that time. With no queue, nothing changes.
- The shards of the oldest round leave first.
- While shards wait over 50 ms, an offer goes once. It is repeated as before if it gets no answer.

A later rule sends no second copies of an author's shards for 4 s after one has waited 100 ms. It has [figures of its own](#the-two-latest-rules-together), and those here predate it.

| Simulated: seeds over 3 s; median p99; worst p99 | `9e5c2b0` | With the fix |
|---|--:|--:|
| `thin-backlog` | 14 of 18; 5.6 s; 12 s | 3 of 18; 1.4 s; 8.8 s |
| 410 readings a second on 1 Mbit/s | 109 of 120; 10 s; 19 s | 23 of 120; 2.1 s; 5.8 s |
| `full-false-clock` | 16 of 18; 7.6 s; 16 s | 9 of 18; 3.0 s; 9.2 s |
| `flood-at-once` | 2 of 18; 2.4 s; 3.8 s | 2 of 18; 2.3 s; 3.9 s |

Three real runs of `thin-backlog`, side by side on a busy machine, had a p99 of 6.1, 2.4 and 1.2 s without the fix, and 1.2, 1.1 and 1.1 s with it.

## What else was tried

- Each part alone, in trial forms and 18 seeds at 410 readings a second, where 17 missed with none: 7 missed with the first, 15 with the second, and 14 with the third.
- Not measuring the yield at all while shards wait left 13 or 14 of those 18.
- A node that is behind the seal asked for twice the shards that it lacked, and not four times. That saved about 7% of the bytes of `thin-strikes`, but all four seeds still missed, so it was not kept.
- Earlier, fresh entries were left to the next review while every lane is crowded. That cured no scenario, and real nodes drained no sooner.

### A set of rules that helped thin links, and harmed far nodes

An author sends each shard twice if that takes under a quarter of a round trip at its rate. A queue lengthens the round trip, so on a full link ever larger vertices go twice. Leaving the copies out while shards wait over 50 ms
took `hamlet`, with 400 gauges and a fifth lost, from 16 misses in 24 seeds to 7. Capping the rate at the link's own left 21, so the runaway rate is not the main cause.

A form of that rule was built together with three others: bytes sent before a cut prove no rate, and the trials of [T1](bug-t1-jitter.md) and [T16](bug-t16-seen-late.md). That `hamlet` then missed in 7 of 18 seeds, and `thin-backlog` in 2 of 18.
Three real runs of a near form of the set on that `hamlet` showed no gain: 2.0, 2.7 and 3.6 s, against 2.4, 2.4 and 2.8. And `satellite-three` missed in 29 of 42 seeds, against 9. So the set was not kept. The rule on bytes before a cut does that harm by itself: with it alone 13 of 18 seeds missed, against 4.

A second reader (a model) then simulated the other three rules, each by itself, beside the node without it.

| Rule | Seeds of that `hamlet` over 3 s | Of `satellite-three` | Other runs |
|---|--:|--:|---|
| No copies of shards for 4 s after one has waited 100 ms | 12 of 48, against 23 | 27 of 72, against 24 | `full-false-clock` missed in 12 of 24, against 16, but its worst p99 was 18 s, against 9 |
| T1's, with the gaps counted for each peer, since a liar could raise their sum | 39 of 72, against 36 | 5 of 24, against 6 | The harsher `first-jitter` missed in none of 64, against 5 of 24 |
| T16's | 11 of 24, as without | 6 of 24, as without | None, so no liar was aimed at it |

T16's rules cure no seed, and were dropped. T1's were kept, and so was the rule on copies, which `no_copies_are_sent_for_some_seconds_after_shards_have_queued` guards.
For 4 s after a queue, a lost first hop now costs everyone the shard.

Six more trials failed. Most ran on near forms of that set.

| Trial | What it gave |
|---|---|
| On a full link, an author offers a second-hand entry to the author that last carried its gauge | Fewer entries went twice in the hamlets, but `thin-backlog` missed in 8 of 8 seeds. Offers wait behind shards, which is the likely cause |
| It only holds such an entry back until it has seen that author's vertex | The worst p99 of the two hamlets fell to 5.2 and 4.5 s, with 9 and 5 of 32 seeds over. `thin-backlog` missed in 6 of 32, against 3 |
| Later probes count toward a survey, and a cut stands if a third of the delay has drained | The worst uplink of `thin-backlog` dropped 2.6 kB/s in the median seed, against 12.6. But 7 of 32 seeds missed, against 3 |
| With three nodes up, an author sends every shard itself | 16 of 24 seeds of the harsher `hamlet` missed, as without |
| Parity for a yield of 0.72 at least, while shards wait | 10 of 24 seeds of that `hamlet` missed, against 16, and 10 of `rising-hamlet`, against 8. |
| Repairs ask for no more than a round trip brings, at first for half as much again as is missing, and a full link gets smaller vertices | `thin-strikes` missed in all 16 seeds, with a median of 6.3 s against 6.8. The flood below missed in 6 of 16, against 2 |

In five traced seeds, 14 to 50% more entries were written than logged. In small valleys most were hedges that a second author wrote before it had seen the first one's vertex.

### The seed of 9.4 s

`flood-at-once` with hops of 60 to 100 ms and evenly spread readings took 9.4 s in seed 4. The trace shows a split election, and no fault of the rates. The dead author needed two timeout certificates in turn, which took 1.9 s.
Then a node that had a lane showed its ticket and echoed its own vertex, and a better ticket came 0.3 s later. All three nodes were needed, but only the loser knew that the slot was contested, and the other two waited 3.1 s longer before they timed out.
That trace is of `ad12451`. We did not find out whether such splits are more frequent there than at `65501da`.

## The test

`a_full_link_does_not_pass_for_a_lossy_one` in the simulator, and `the_shards_of_an_older_round_leave_first_and_their_wait_is_noted` in `peers/outbox.rs`. `an_offer_goes_twice_on_a_lossy_link_but_once_while_shards_wait_for_it` in `mempool/forwarder.rs` fails if the copy always goes, and if it never does.
The three scenarios still miss in some seeds, and stay expected failures.

## Attempts to break it

Lying relays can hold shards back, and a node with a queue now counts more of those as arrived. In six seeds each, without the fix and with it, `small-lurk` missed in four and three, `lean-starve` in one and one, and `lean-padding` in two and two.

In six seeds each, `deadly-squall`, `flapping`, `first-jitter` and `far-regroup` were no worse, and in three each `smoke` and `thin-links` on 13 nodes. Of 18 seeds, `hamlet` missed in one without the fix and none with it, and `rising-hamlet` in none and two.
Both are within chance. The swarm broke no promise in 2,803 plain seeds, 1,399 with `--resting` and 287 with `--lasting`.

A second reader compared one simulator with the three rules switched off and on, and found no harm. The late relays are f liars, made for this trial, that hold every shard of a correct author for 0.4 or 0.9 s, and repair none.
Some also play `lean-starve`, to fill the queues. The large valleys ran for 16 s with 4,000 gauges, and their rows give the worse seed.

| Simulated: seeds over the limit; median p99 | Without the rules | With them |
|---|--:|--:|
| Late relays on 1 Mbit/s, four and seven nodes | 2 of 32 | 1 of 32 |
| Relays 0.4 s late that starve too, four nodes on 1 Mbit/s | 3 of 48; 2.1 s | 1 of 48; 2.1 s |
| The same, 0.9 s late | 8 of 48; 2.4 s | 6 of 48; 2.3 s |
| The same two in eight other seeds each | 1 of 16 | 1 of 16 |
| Relays 0.4 s late that starve too, 13 nodes on 10 Mbit/s | 3 of 6; 3.4 s | 3 of 6; 3.3 s |
| `rising-hamlet` | 7 of 100; 2.2 s | 5 of 100; 2.2 s |
| Like `valley`, on 100 nodes | 0 of 2; 390 ms | 0 of 2; 388 ms |
| Like `survivors`, on 100 nodes | 0 of 2; 533 ms | 0 of 2; 526 ms |
| Like `survivors`, on 300 nodes | 0 of 1; 659 ms | 0 of 1; 664 ms |
| 100 nodes on 10 Mbit/s with 20% loss, all gauges at one instant, and a quarter killed | 0 of 2; 2.1 s | 0 of 2; 1.9 s |

So the two misses of `rising-hamlet` were chance. Liars that starve and relay late do break the 3 s promise on such links, with the rules and without, and [T17](bug-t17-liars-on-thin-links.md) has the test. No valley of 1,000 nodes was compared.

### The two latest rules together

A third reader compared `2fdc791`, which has the rule on copies of shards and [T1's rules for a start](bug-t1-jitter.md), with `9ed982c`, which has neither. The seeds begin at 101, and a p99 is the worse of saved and seen.

| Simulated: seeds over 3 s; median p99; worst p99 | With neither | With both |
|---|--:|--:|
| `hamlet` with 400 gauges and a fifth lost | 46 of 96; 2.9 s; 16 s | 29 of 96; 2.6 s; 10 s |
| `hamlet` | 0 of 35; 1.9 s; 2.7 s | 0 of 35; 1.8 s; 2.7 s |
| `rising-hamlet` with 280 gauges | 6 of 18; 2.8 s; 6.3 s | 3 of 18; 2.5 s; 7.3 s |
| `thin-backlog` | 7 of 48; 1.2 s; 14 s | 10 of 48; 1.2 s; 13 s |
| `full-false-clock` | 27 of 48; 3.4 s; 14 s | 23 of 48; 2.8 s; 15 s |
| Four nodes at 250 readings a second on the same links, with a `starve` liar | 31 of 48; 3.9 s; 9.8 s | 27 of 48; 3.4 s; 12 s |
| `thin-starve` | 6 of 6; 9.3 s; 12 s | 6 of 6; 8.6 s; 12 s |
| A start of 16 nodes at 550 readings a second on 2 Mbit/s, with 100 ms of jitter | 10 of 18; 3.2 s; 15 s | 4 of 18; 2.0 s; 6.1 s |

No run broke a promise other than one of time, and a node sent 3 to 9% less. Only the first row and the last differ by more than chance easily gives. `thin-backlog` is no better.
The worst seed of `full-false-clock` is now alike on both sides, so the 18 s against 9 above was probably chance. Both rules were kept.

Three real runs of `hamlet`, side by side on a busy machine, saved at a p99 of 1.6 to 1.9 s with both rules. Three with neither, run afterwards, took 1.5 to 1.7 s. All six passed, so they show neither a gain nor a clear harm.

## What it cost

No format changed. A node with a queue sees new loss up to three rounds later, and a lost offer costs it a retry. For 4 s after a queue, a shard that is lost on its first hop is lost to everyone.

## What is left

- **A rate can run away on a link that overflows.** In traces of `thin-backlog`, one node believed 330 to 470 kB/s of a link of 125 for several seconds. Its surveys got too few replies, while each reply to a probe proved bytes that the link had dropped.
  Once, the second survey found 100 ms still left, took that for the path's, and undid the cut. The trials above did not cure this.
- **The yield still sinks under a gross overload,** to about 0.55 in three seeds of four at 1,000 readings a second on 1 Mbit/s. We did not trace that.
- **Entries are carried twice** late in a long drain, up to half of them in the worst seeds. Gauges have by then handed them to several authors, and a vertex of an author that is dismissed is carried again.
- **`thin-strikes` is no better:** all six seeds missed with a trial form of the fix and without, at about 6.5 s. In one seed a node sent 160 kB/s of offers and 140 kB/s of
  [repairs](../decisions/late-tickets.md#what-the-first-search-found-and-is-not-mended), beside 270 kB/s of pushed shards. So this is still waste, and no limit of the link.
