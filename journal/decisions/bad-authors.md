# Making a bad author cheap

Unless a table says otherwise, its figures are simulated by `benchmarks/authors.py`: the median p99 over the seeds in seconds, and the worst in brackets.
Rows that begin with `full-` have 130 nodes on ten shared cores, at the pace of 1,000.

## Censors that hold every lane

On 1,000 real nodes `ambush` took 16 s in its first 45 s. Censors that fill their vertices with the same readings look busy, so a node waited 4 s before its first plea, and
pleas had to go on for 5 s before they cost a lane. The liars relented after 2.5 s of them, and began again.

Any rule that wants proof against all five authors can be starved of it. But one correct author is enough for any reading, so the new rule wants no proof: a second plea within 2 s
ends the oldest term. Liars can plead without cause, and each election gives them a chance of one in three. So no plea ends a term in its first 30 s. That needs no budget that
nodes would have to agree on, allows five changes in a row, and over time gives liars one in 6 s, where they had one in 5 s. No plea counts while the log takes over half of what it could.

| `full-ambush`, three seeds | p99 | The tail's largest parts, ms |
|---|--:|---|
| Before | 5.02 (5.4) | offers 1,444; submit 872; spread 832 |
| The oldest term ends | 3.01 (4.8) | submit 1,075; dismissal 797; anchor 451 |
| All terms that are old enough end together | 3.62 (4.8) | submit 1,247; dismissal 671; anchor 479 |

The vote that ends a term for such a reason used to name a new round in every round, so each node signed it five times a second, and the votes had 200 ms to meet. It now stays the same for three rounds.

## Nonces on a dry day

With 100 resting nodes, a view already reaches 4 s when one round misses its nonce. So new authors must be in office about 2 s after the first round that drops nonces.
These are the greatest ages of a view in seconds, over eight seeds at 20% loss, and a node's kB/s in the honest valley.

| Change, each on top of the last | Five droppers, 400 gates | 33 droppers, 100 gates | No liar | kB/s |
|---|--:|--:|--:|--:|
| None | 6.1 to 7.6 | 4.0 to 5.1 | 3.9 to 4.1 | 16.5 |
| At rest one round is enough to vote, and a plea starts a trial round at once | 3.9 to 5.4 | 4.6 to 6.5 | 3.6 to 5.4 | 36.4 |
| Timers run in a trial and a new term; an author follows the other authors into a round; only an offer that had time to arrive counts | 3.9 to 4.5 | 3.8 to 4.8 | 3.7 to 4.2 | 24.8 |
| From the second retry all authors are asked for a path; a second plea takes two misses | 4.1 to 4.3 | 3.7 to 4.5 | 3.9 to 4.4 | 17.9 |

We had guessed that the time went to the two rounds of evidence, and an earlier trial had cut those with little gain. The traces showed more. A resting valley held all timers for 1.5 s,
those of an election too, so a new author came a whole rest late. And a liar that ignored the plea could keep the trial round waiting as long.
Our first version also had honest nodes plead in most rounds: at 20% loss, a few in a hundred miss a path when they ask one author at a time.

## Two waits in place of many

The timers for an author had grown to a silence timeout with hails, a patient minute, a far node's grace, and doublings with three ways to undo them. Hails, second tickets and the count of peers' echoes
were on at 100 nodes and off at 1,000. Slow seals could stretch the wait for a dead author from 0.4 to 1.1 s, which is just what liars and full machines bring about.
An earlier trial replaced the timers by certificates of waiting, and doubled the sniper's p99 on 1,000 nodes. We took its rule of passing a split slot at once, and no new statement.

Now an author with no sign of life gets about two round trips, at any size, and that wait never doubles. A living one gets three retries more and all the strain, and only its failures double the waits.

Each column adds to the one before, on seeds 1 to 6.

| | Before | Two waits | Own pauses add nothing, a far node takes its peers' round trip, 0.3 s at least | A split is passed at once, and after 2 retries |
|---|--:|--:|--:|--:|
| `rip` | 6.33 | 5.26 | 5.18 | 4.12 |
| `in-turn` | 2.73 | 2.27 | 2.30 | 2.37 |
| `pauses-beside-an-ouster` | 3.05 | 3.14 | 2.13 | 1.69 |
| `satellite-one` | 2.18 | 6.66 | 1.96 | 1.98 |
| `satellite-three` | 3.22 | 6.09 | 2.86 | 2.85 |
| `sudden-satellite` | 3.20 | 2.20 | 2.19 | 2.19 |
| `small-sniper` | 2.53 | 4.66 | 2.88 | 2.91 |
| `thaw`, to resume | 2.77 | 2.76 | 2.93 | 1.33 |
| Geometric mean of 15 rows; runs of 90 that miss | 3.08; 41 | | 2.68; 34 | 2.39; 28 |
| A node's kB/s and datagrams/s | 127, 444 | | 135, 463 | 136, 468 |

The finished timers then ran on seeds 101 to 106, which nothing was tuned on. The program had by then changed in its shards, offers and gauges too, so not every difference is theirs.
`rip` took 4.35 s, `in-turn` 2.21, `pauses-then-death` 2.56, `far-ouster` 0.80, `ousted-satellite` 2.00 (from 3.13) and `small-foresight` 4.32.
**Three rows were worse than the old program's on seeds 1 to 6:** `all-far` took 5.29 s against 4.24, `small-siege` 3.58 against 2.85, and `deadly-squall` 2.54 against 2.26. On the same new seeds, after one more fix for far nodes, `small-siege` took 2.94 s against 3.25, and `all-far` still 5.03 against 4.31. We have not traced that.

### Tried by themselves

The commits `3a8d1e51` and `6288485d` have these, and the staggered turns below, behind switches.

| Change | Result | Kept |
|---|---|---|
| No early answer to a worse ticket | `rip` 3.70 from 4.09, `small-foresight` 4.00 from 4.75, `pauses-beside-an-ouster` 2.55 from 2.01 | yes |
| Readings do not avoid a new term on long paths | `all-far` 5.15 from 4.37 | no |
| A timeout vote names the oldest open round | 2.65 from 2.68 over 15 rows | no |
| The next term starts four rounds on | `small-sniper` 3.19 from 2.92, `thaw` 2.72 from 1.27 | no |
| 1.5 round trips and two retries | `small-lurk` 1.65 from 1.88, `thaw` 1.99 from 1.27 | no |
| No probing of the panel before a timeout vote | little change in five rows, but it was not run on a slow spell | no |

### The sniper

Shorter waits alone did little: `full-sniper` took 4.27 s against 4.56. The trace showed why. Tickets were shown with the nil echo, and on full machines its certificate took 130 to 200 ms more.
A sniper who looks every 250 ms then struck all five winners before any could write. That may also be what sank the waiting certificates, whose elections began earlier still, and not their signatures.

| `full-sniper`, two to four seeds | p99 |
|---|--:|
| Under fire, the turns begin only when the author could write | 3.96 |
| And it waits one retry for offers, not one and a half (kept) | 3.32 |
| Two thirds of a retry | 3.33 |
| One retry, and the lanes' turns 0.4 retries apart | 4.08 |

### On real nodes

| p99, s | Before | After |
|---|--:|--:|
| `foresight`, 1,000 nodes, one run | 4.8, at an earlier release | 3.0 |
| `sniper` | 2.35 | 2.28, on 12% more bytes |
| `ambush` | 16, at 0.1.0 | 7.4 |
| `siege` | 60, at an earlier release | 11.4 |
| `sniper`, 220 nodes on 32 full cores, three runs in turn | 6.8, 5.3, 3.1 | 5.7, 5.6, 7.6 |
| `siege`, the same | 10.4, 11.2, 16.2 | 15.6, and two cut off at 70 s |

The runs of 220 nodes compare the timers alone, at about 510 kB/s, 970 datagrams/s and 120 ms/s under the sniper for both. **They show no gain on full cores, and `siege` may be worse.**
In those two runs, and in all six of `ambush` under either program, a few dozen readings still waited after 60 s. We suspect the gauges' hedging behind lying nodes, and have not traced it.

### A pause, and then two deaths

With the two waits, `pause-then-death` began to miss, where the old timers had missed in none of 100 seeds. We printed every ticket, echo and timeout vote in nine bad seeds, and found three causes.

1. **The paused author stood late.** It had echoed its own vertex, so its turns began with the round's certificate, some 300 ms after its peers' began with their nil. Its better ticket split the echoes four to three, and only the three gave up early.
   A node that has run late by a retry lets its turn pass, but lateness is remembered only up to 500 ms and fades, so at a retry of 408 ms the rule hardly ever held. Now 250 ms is always enough. The count of peers' echoes, which we deleted, had covered such splits.
2. **One node named a later round.** It had begun the failed round early and heard the authors' last words in it, so it gave them the long wait there, and the short one in the next round. The five survivors needed its vote, which came 0.85 s late.
   In commit `95a429e6`, a vote over a missing vertex names the term's oldest open slot of which nothing has come. We had tried much the same above, and dropped it because the mean hardly moved.
3. **The winner's ticket is lost on its way to one node of a bare quorum,** which echoes the runner-up. The others see no contest, and wait 2.7 s for the certificate.

| Seeds 1 to 200 | Misses | Worst p99, s |
|---|--:|--:|
| Before | 11 | 8.1 |
| The first rule alone (kept) | 8 | 7.5 |
| The second alone | 4 | 8.1 |
| Both | 1 | 4.0 |
| Both, and lateness at any time before its turn bars a node | 1 | 4.0 |

With both, misses on seeds 201 to 500 fell from 20 to 10. Eight of those are under 3.5 s and untraced. The others took 6.8 s, from the third cause, and 10.9 s, in which two elections in a row failed.
`pauses-then-death` fell from 10 misses in 100 to 6.

The second rule is now kept too, and in a small valley with loss a ticket goes twice, which mends the third cause. Misses on seeds 1 to 200 fell from 8 to none, though the worst is still at the limit of 3.0 s.
`all-far` is no quicker for it, at 4.7 s. The second rule had once dealt seed 1 of `deep-queue` a stall in fetching, which we never traced, and which that seed no longer shows.

One more election split just after a slow spell, and waited 2.5 s longer because one vote had spanned the spell. Such votes now count only from its end.
Over 40 seeds of ten nodes, the longest time to resume fell from 3.6 to 2.1 s, with the rules above and two that were not kept.

### Wrong guesses

- **That 1 s and four rounds make any reading late.** A far node's offers can take longer at 20% loss, and its pleas cost correct authors their lanes in four seeds of twelve. A plea now also waits six retries.
- **That a node which has just run late should be more patient.** It is often one that was frozen, and the timeout certificate needs its vote.
- **That a signature in a certificate shows an author to be alive.** The last seal brings it long after the author's death.
- **That the turns of an election could double with the other waits.** A node that had missed the storm then stood far sooner than its peers, and a pile took 7.8 s to resume.

## Not built

Heats in place of anchors were not begun, so appeals and [the pile of rounds](../bugs/bug-r2-dismissals-pile-up.md) remain. Under `rip` a reading waits for two strikes, because the anchor of one passed slot is itself passed.
Terms of one round for lanes under fire were only reckoned: about three times a calm valley's pairings, which full cores do not have. One timeout certificate for several lanes would save about a fifth of the sniper's pairings.
No test counts the correct authors that an overload dismisses.
