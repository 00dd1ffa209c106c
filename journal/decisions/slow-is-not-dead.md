# Why did weather get correct authors dismissed?

Among 1,000 real nodes, 300 ms of jitter at four of ten sites had six correct authors dismissed, and a p99 of 3.3 to 4.4 s. We had guessed that the timeout of 300 ms was simply too short.
A trial build had every node print each round that it entered, each vertex, and each timeout vote with its cause. That showed three causes, and the timeout was the least of them.

## The causes

1. **Authors fell out of step.** A node's period follows the seals' time less its own round trip, and a throttled node waits for each seal. Nodes differ on both. The feedback that keeps them in step has a gain of a quarter, and ends once a round takes twice the author timeout.
   Authors drifted 400 to 1,200 ms behind the median node. The worst had taken the jitter for a shared queue, which authors do first, since they survey most. An author did catch up once all other vertices were whole, but two that were late kept each other from that.
2. **Two pleas from anywhere end the older terms.** A node pleaded an entry that three logged rounds had left out. On rough links the log is three or four rounds behind the authors, so that entry was often in a vertex already.
   The wait of six retries, which was meant for far nodes, guarded only one of the two ways to a plea. These dismissals come in pairs, and in the simulator they came with up to four split elections, which stopped the log for 4 s.
3. **In a large valley, silence is no sign of death.** Few nodes hear from an author but through its vertex, so nine timeout votes in ten were for "no sign of life", after 300 ms. The median round trip of a calm site stayed at 70 ms, while every vertex took 400 to 700 ms to reach a quorum.

A wrong dismissal costs seconds because it takes about five certificates in turn, each of which takes 300 to 500 ms in that weather: the timeout's, the readies for nil, the anchor's echoes and readies, and the seal.

## The cures

| Cure | What liars can do with it |
|---|---|
| An author that sees two other lanes begin a round waits only the roster's own period | Two lying authors can have the others write early in a slowed valley, by three rounds at most. Voters do not follow, so rounds come no more often, and no timer starts sooner |
| No plea while a vertex carries what is owed, and none within six retries | A censor can put a plea off only by carrying the entry, or by a vertex that fails and costs it its lane |
| A silent author gets 2.5 times what each round's second vertex has lately taken, but never more than a living one | Nothing for a lying author, since one shard buys that wait already. Late liars in all lanes but one can lengthen the wait for a dead author, though not in a lane that is under fire |

These are simulated, with 50 nodes and four seeds. *Jitter* is that weather. *Far sites* and *far half* give half of the valley hops of 200 ms, with six sites and with none. A cell has the correct authors dismissed in all seeds, the timeout votes of a run, and the worst p99 in seconds.

| Each alone | Jitter | Far sites | Far half |
|---|--:|--:|--:|
| Before | 0; 523; 2.1 | 14; 723; 5.0 | 9; 1,214; 3.8 |
| Authors follow | 3; 464; 2.0 | 15; 677; 5.0 | 1; 1,385; 2.3 |
| No plea for what is carried | 0; 526; 2.1 | 2; 594; 4.5 | 9; 1,186; 3.5 |
| Waits follow the second vertex | 3; 297; 2.3 | 15; 394; 4.9 | 6; 812; 3.9 |
| All three | 0; 73; 2.0 | 0; 106; 3.4 | 0; 552; 2.6 |

In that table and in the next run, the third cure also lengthened the wait for a living author, which we then took back.
On 1,000 real nodes and the same machines, one run each, `rough-sites` went from 3.33 s, a stall of 1.5 s and six dismissals to 2.24 s, 0.5 s and two. Those two came together in the two oldest terms, as pleas bring about, and the six retries were added for them.

The false throttle has since been mended at its source. On top of that, we took each cure as it was kept out by itself, in the six seeds of its test in `sim/tests/patience.rs`:

| | Without it | With it |
|---|--:|--:|
| Authors follow: correct authors dismissed in *far half* | 7 | 3 |
| Fewer pleas: the same in *far sites* | 12 | 0 |
| The wait for a silent author: the bytes of timeout votes in *jitter*, against those of other votes | 2.8% | 0.8% |

## What failed

| Tried | Result |
|---|---|
| [The wait for a living author follows the second vertex too](slow-is-not-dead-living.patch), by up to 1 s | The `worst` liars are late by a share of that wait, and so ratchet it up. Among 130 nodes, three seeds: `large-siege` took 3.0 s against 2.3, `full-ambush` 4.2 against 3.4, and `full-siege` 5.1 against 4.2. A dead author in a flood kept its lane for 1.5 s, against 1.1 |
| That, with three lanes, and by a single slow round | `small-foresight` took 6.9 s against 4.8, and `small-siege` 4.2 against 3.1. Two rounds in a row gave 6.1 and 3.9, and sparing the lanes under fire 4.4 and 3.6. Valleys with three lanes now keep their old waits. They hear their authors all the time anyway |
| A node waits six retries before its own vote against censors too | On a long path censors then got seven rounds, and a test holds them to three. Only the plea waits |
| A silent author gets 1.5 times its own lane's latest delay | As good in weather, with state for each lane, and no help to a new author |
| It gets 1.5 times what the quorum takes to vote | No fewer dismissals on top of that, and liars can slow the votes |
| No cap on the feedback that keeps nodes in step, and one round trip for all periods | 20 dismissals in six runs of 130 nodes, against 18. The throttle was the larger cause |
| Authors follow two others, but not through a throttle | 28 dismissals against 18 |
| An echo waits for better tickets as long as a vote takes | No change in six runs with deaths in that weather |
| Slow seals no longer lengthen the waits, since the second vertex does | 2.39 s against 2.42 over 21 small scenarios. We left that rule alone |

**Our trace misled us for ten minutes.** All real nodes appended to one file, and on full cores they slept on its lock for 300 to 400 ms. A flood on 200 nodes then took 12.6 s, with eight dismissals, and 1.6 s once each node had a file of its own.
Those runs are a fair trial of pauses, though. In them the longer wait for living authors took the p99 from 7.4 to 5.4 s, and the dismissals from six to none. So a valley whose hosts pause for that long still pays for our choice against the liars.

## What is left

**The cures may cost time under attack.** Simulated `large-siege` takes 2.4 to 3.1 s in five seeds, against 2.0 to 2.8 s in six without them. One seed of three of `full-ambush` took 5.6 s, against 3.1 at worst. We suspect that liars stretch the wait for a silent author, and have not isolated it.

With half of the valley 200 ms from the rest, a calm round takes about ten such hops, and the p99 stays at 3.2 to 3.4 s with no dismissal. Authors that pause for half a second are still dismissed. With 40% of 160 simulated nodes pausing so every 1.3 s, that happened 25 times before these cures, at a p99 of 0.84 s.
