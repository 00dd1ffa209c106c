# Lying homes in a slow log, and where a siege's seconds go

## The problem

On 1,000 real nodes with cores to spare, `ambush` had a p99 of 3.7 to 8.9 s, and a median of 0.7 to 1.1 s. The aim was 3 s for it, `siege` and `sniper`. **That is still missed.**

A simulated `ambush` of 34 nodes takes only 2.4 to 3.0 s. With delays of 15 to 50 ms it takes 3.3 to 7.0 s at a median of 1.2 s, much as 1,000 nodes do. Four fifths of that tail pass before any correct node has the reading.
So we guessed that the trouble begins where the log's lag passes 0.9 s, and printed each gauge's judgements. We have not confirmed it on 1,000 nodes.

Unless a line says otherwise, figures are simulated, with `--cpu-factor 2` and a pace of 160 ms. The switches and both traces are in `1082912c` and `d22401bb`.

## Gauges did not leave their lying homes

Some stayed for the whole run, and every reading paid for a hedge. Two rules did that together:

1. A first lag of over 0.9 s was void after half its length, even if that helper had taken the copy. So correct helpers had no vote.
2. A liar's lag of 60 s lasted for 30 s, and counted for the home, however long the wait had been.

Now the lag of a helper that took the copy stands, and at most 1.8 s of any lag count in a home's favour.

The client's own test world has a third of the nodes lying, 20% loss, and seals that take 1.0 to 1.9 s. These are 200 gauges with ten readings each, from the moment that their homes turn.

| | Readings over 3 s | The same after a stall of 3 s | Gauges that left | Requests |
|---|--:|--:|--:|--:|
| Before | 280 | 278 | 166 | 14,014 |
| A taker's lag stands | 101 | 39 | 200 | 11,837 |
| A lag counts up to 1.8 s | 161 | 208 | 193 | 13,043 |
| **Both (kept)** | 93 | 13 | 200 | 11,216 |
| A lag of over twice the wait has no vote | 167 | 183 | 193 | 13,404 |
| A copy's age counts from its sending | 282 | 266 | 167 | 13,961 |
| A home is left at once for a wait of 3 s | 276 | 269 | 167 | 13,871 |

With no liar, the two kept rules changed no count. The fifth row would also fail against a liar that names a likelier lag.

In a whole valley the gain is small, since a gauge's first one or two readings after the betrayal make the p99.

| `ambush`, 34 nodes, delays of 15 to 50 ms; p99 in s by seed | Before | After |
|---|--:|--:|
| 3,000 gauges for 20 s, with liars from 5 s | 7.0, 3.6, 5.5, 3.3 | 6.6, 3.5, 4.5, 3.3 |
| 2,000 gauges for 45 s, with liars from 10 s | 3.4, 3.1, 4.0 | 3.2, 3.2, 3.8 |
| 4,000 gauges for 14 s, on the usual delays | 3.0, 2.5, 2.4 | 3.0, 2.5, 2.4 |
| 31 real nodes, 2,000 gauges for 20 s, in turns | 3.9, 6.8, 7.4 | 6.0, 6.5, 7.3 |

The real nodes shared twelve cores with compilers, and those were 96 to 100% busy. **They show no gain,** and say little about half a core a node.

### What is left

A correct helper holds a copy until its age is 1.5 lags, and the log then takes another. At a lag of 1.2 s that is 3 s, before any lying helper or lost line. So there are two ways on: a shorter hold, or a shorter lag.

| On top of the kept rules | Readings over 3 s in the test world | The run of 45 s | Why it was not kept |
|---|--:|--:|---|
| Nothing | 93 | 3.2, 3.2, 3.8 | |
| A hold of one lag | 54 | 3.1, 3.4, 2.9 | An honest slow log takes a tenth more copies, and no flood was run. **Try this first** |
| A hold of 1.25 lags | 69 | | The same |
| A second hedge after 0.4 s | 29 | | It spends the budget: after a stall, 8 readings took over 5 s, against 2 |
| Two first helpers for a trusted home too | 41 | | Honest gauges send 6% more requests |
| That, a hold of one lag, and a timeout of 1.26 s at most | 12 | 5.1, 4.7, 3.1 | The valley is slower for it, which the test world cannot show |
| A copy has all of up to three waiting readings | 86 | | An honest slow log takes 18% more copies |

The lag is long because lying authors keep their lanes. They give each vertex in time to a few favourites, and the other nodes have it by repair about 0.6 s into the round. Those vote against the author for the rest of the run, and are just too few.
A favourite could count a vertex as slow if none of it came by push, but a liar could then push. We found no rule that survives that, and built none.

Letting a second plea end all old terms changed nothing on the three seeds of the third row above.

## The siege

Of a tail of 8.3 s among 130 nodes, 5.9 s were dismissals. We had guessed that liars stretch the timers, or make them double. In the traces the strain was nearly always zero, and no wait doubled. They showed three other things:

- **A passed slot waits for a kept vertex in every third round.** Strikes left the third and the sixth round after one empty, so it held the log up for 2.7 s, though rounds in between were certified.
- **Certificates wait for the last node.** Liars and frozen nodes leave just a quorum, so an echo certificate took up to 0.6 s. The 1,000 nodes of the shipped file have 20 to spare, so small copies of it are harsher.
- **Vertices repeat readings.** In one round of 64 nodes, 175 kB of vertices added 346 readings, which are about 35 kB.

| 64 nodes, 4,000 gauges, 12 s; p99 in s by seed | `siege`, with 11 liars | `sniper` |
|---|--:|--:|
| Unchanged | 5.6, 5.8, 5.2 | 1.9, 2.1, 2.2 |
| No copies to other authors | 4.0, 4.8, 4.7 | 2.3, 2.3, 2.4 |
| Copies only if the peak load of the last seconds was light | 4.0, 5.4, 5.8 | |
| A copy to one other author, not four | 4.4, 5.8, 5.8 | 1.9, 1.9, 2.3 |
| Under fire, a term's first three rounds begin together | 6.8, 5.3, 4.5 | |
| That, with no copies | 3.3, 5.2, 5.2 | 5.0, 3.2, 2.9 |
| A term's first vertices hold 24 kB at most | 7.0, 6.6, 5.3 | |
| They have no extra parity | 5.6, 5.4, 6.5 | |
| A living author gets five retries, not three | 5.0, 7.1, 6.1 | |

**None was kept.** Only the second row gains on every seed, and it costs the sniper 0.3 s. We did not trace why the hurried rounds cost the sniper so much.
On 49 real nodes with full cores, `siege` took 6.1 and 8.8 s, and 6.3 with one copy. `sniper` took 3.6 to 5.0 s, 3.6 with one copy, and 5.3 with none.

The real sniper's trace showed one cause that the simulator's did not. A silent author's timeout grew from 0.3 to 0.67 s with no strain, which leaves the slack that a node allows for when processors are short.
No author puts a round off during an election, so a new author's wait might do without that. We did not try it, since it could dismiss correct authors on full cores.

## A bare quorum after a slow spell

Of 92 seeds of `thaw`, 90 resumed within 2.5 s, and two took 4.1 and 4.4 s. We traced one node in the second. A slot whose election had begun during the spell stayed open, and that node soon voted against its author.
The timeout certificate came 3.3 s later, when the wait for a certificate had run out in all lanes. The spell had left that wait at 1.8 s there, against 0.55 s later. A bare quorum needs every node's timeout vote.
This may be the known miss of 5.1 s, but that seed was not found, and nothing was changed.

## Three misses that no longer show

With the other changes of timing that came at the same time, `small-ambush` missed in none of 31 seeds, `thaw` in none of 511, and a path that turns to 600 ms in none of 254. We did not find out which change did that, and the last two may be chance.
Each keeps its ceiling in a passing test. Longer paths still show the misses, and are the expected failures now:

| Case | Seeds that miss | Their figures, s |
|---|--:|--:|
| `small-ambush`, with delays of 15 to 50 ms | 3 of 3 | 3.3 to 5.1 |
| `thaw`, on round trips of 240 ms | 2 of 15 | 5.4, 5.5 |
| A path that turns to 800 ms | 5 of 31 | 4.0 to 6.1 |

## The constants

Six constants now follow from those that they restated, with no change of value. No rule was removed.
