# Slots or a lottery?

At `21dd1e9` the promise of 3 s was broken within its own terms. On 1,000 real nodes the p99 was 4 to 8 s under lying authors, and
32 s (at `d59622b`) when an attacker froze the authors as they came up. Both attacks use standing authors whom everyone knows. So we asked
whether the ordering itself was wrong, built its strongest rival on the real gossip, and gave the slots their best cures.

**The slots stay.** The lottery has the better worst case, but misses 3 s there too, and it is over twice as slow when a third of the nodes are simply dead.
We took two lessons from it: secrecy defeats an attacker who aims, and whatever a liar is allowed to keep, it will use.

All the trial code is in the history. None of it is in the tree.

| Commit | Holds |
|---|---|
| `4fa9cb1` | The lottery: rules in `machine/round.rs`, switches in `knobs.rs`, its liars in `machine/liar.rs`, and `scenarios/lots/` |
| `87017df` | The same, with standing authors on its fast path |
| `f188228` | The slots, with a trace of where waits go, switches for ablations, and `experiments/anatomy/` to read the trace |
| `aa82ff2` | The same, with cures for spreading and repair |
| `6f723c2` | The same, with cures for lying authors, and secret successors emulated |

Figures are p50 / p99, of one run unless we say otherwise. The runs are short, so their first seconds decide the p99, which is good to about 15% at best.

## The result

At 1,000 nodes, in seconds. A star marks a simulated figure, and the rest are from real nodes on 24 machines of 8 cores.

| | Slots | Slots with secret successors | Lottery |
|---|--:|--:|--:|
| `valley` | 0.40 / 0.65 | | 0.46 / 1.7, and 0.7 once settled |
| `survivors` | **0.52 / 0.85** | | 1.26 / 3.5, and 1.6 once settled |
| `sniper` | 7.6 / 32 | **0.85 / 2.1** | 1.13 / 2.2 |
| Liars that play for time | 1.25 / 4.4 | | 1.5 / 3.4* |
| The worst liars known | 2.9 / 8.8* | | 1.7 / 3.9* |
| Those and the sniper | 3.3 / 10.7* | | 1.3 / 3.1* |

The lottery also costs more. In `survivors` a real node took 99 ms of CPU a second and sent 657 kB/s, against 67 and 525. In `sniper` it was 109 and 783,
against 92 and 671. It was never tuned on real nodes, and never met liars on them.

## Our diagnosis of the slots was wrong

[We had written](congestion-control.md#how-slow-may-rounds-get) that `starve` and `lurking-authors` work because a round waits for its authors. We had not measured it.
So we cut each simulated reading's wait along the critical path of its round. That instrument is now [part of the simulator's report](../../docs/testing.md#the-simulator).
Times are in ms at 1,000 nodes. *Shared* is 24 machines of 8 cores, on which the simulator gives about the real medians.

| Case | | Wait | Own node lies | Offers | Pace | Author | Spread | Echo | Repair | Dismissal | Anchor | Seal |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `starve`, shared | p50 | 2,410 | 7 | 229 | 347 | 106 | 526 | 100 | 641 | 146 | 34 | 273 |
| | p99 | 5,102 | 38 | 1,969 | 375 | 119 | 866 | 80 | 564 | 21 | 40 | 1,030 |
| `starve`, a core each | p50 | 1,141 | 11 | 33 | 273 | 141 | 300 | 49 | 196 | 50 | 2 | 83 |
| | p99 | 2,298 | 49 | 881 | 185 | 297 | 250 | 57 | 201 | 3 | 262 | 114 |
| `lurk`, shared | p50 | 1,289 | 17 | 18 | 221 | 51 | 665 | 154 | 0 | 0 | 0 | 187 |
| | p99 | 4,335 | 220 | 260 | 130 | 0 | 115 | 28 | 0 | 2,036 | 1,508 | 49 |
| `lurk`, a core each | p50 | 907 | 17 | 50 | 191 | 336 | 82 | 123 | 0 | 24 | 0 | 101 |
| | p99 | 2,169 | 28 | 83 | 124 | 3 | 6 | 8 | 127 | 1,040 | 722 | 30 |
| `lurk`, a core each, no lying author | p50 | 645 | 1 | 0 | 161 | 8 | 295 | 99 | 0 | 0 | 0 | 76 |
| | p99 | 1,582 | 754 | 250 | 126 | 9 | 294 | 102 | 0 | 0 | 0 | 79 |

1. **Waiting for the author is 0.1 s of `starve`'s 2.4 s.** Spreading and repair are half of it. A starved node needs four or five requests, of which the first
   brings only the header, and slow seals stretch the time between them from 45 to 240 ms.
2. **Full machines are about half of the miss.** On twice the cores the unchanged real node took 3.6 s under `starve`, not 4.5, and 3.4 s under
   `lurking-authors`, not 4.4. Simulated, `starve` fell from 2,410 / 5,062 to 1,046 / 2,069, and to 1,604 / 3,739 when only the liars had cores of their own.
3. **Evicting a lying author is the tail.** Under `lurk`, the dismissal and the wait for an anchor are 3.5 s of 4.3. The last lying author is gone after 2.4 s.
4. **Spreading a correct vertex is the median.** Nodes counted shards that liars relayed at the last moment, so authors assumed a yield of 0.70 where
   0.38 came in time. Then 79 to 96% of nodes had to repair each vertex. Counting only timely shards made that 1 to 5%, for 13% more bytes under those liars.
5. **Any ordering inherits a p99 of 1.5 s,** of which half is a gauge that waits on its own lying node.

The trace also suggested a new attack, which is now the scenario `padding`. An author pads its vertex with old entries and carries nothing new. Its vertex looks crowded,
which excuses it, and the p99 was 15 s.

## The best case for slots

We tried three sets of cures. Each cure is a switch in the environment of `6f723c2`.

| Set | Switches | What they do |
|---|---|---|
| Timers | `TW_TIMELY=1 TW_HASTE=1 TW_LATE=1.1 TW_GRACE=1 TW_NO_STRAIN=1 TW_PROMPT_NIL=1` | Count only timely shards, shorten the timers, and vote nil at once in a dismissed author's slots |
| Repair | `TW_REFUSE_SIGNERS=1 TW_QUICK_REPAIR=1 TW_EAGER_REPAIR=1 TW_PACK_WANTS=1 TW_COMMON_PACE=1 TW_PACE_MAX_MS=400 TW_NO_EXCUSE=1` | Ask sooner and in fewer datagrams, keep one pace, and excuse no crowded vertex while another lane has room |
| Successors | `TW_UNDERSTUDIES=1` | Successors are unknown to the attacker, and hold the waiting readings before they take over |

| At 1,000 nodes, in seconds | Cures | Simulated on shared cores | Real | Real, after the first 20 s | Datagrams/s |
|---|---|--:|--:|--:|--:|
| `lurking-authors` | none | 1.3 / 4.3 | 1.25 / 4.4 | 1.2 / 2.3 | 1,281 |
| | timely shards and prompt nil | | 1.04 / 4.3 | 0.9 / 2.0 | 1,370 |
| | timers | 0.8 / 1.8 | | | |
| | timers and repair | 1.3 / 3.0, against liars that adapt | 1.09 / **8.6** | 0.9 / 2.0 | 1,555 |
| `starve` | none | 2.4 / 5.1 | 2.10 / 4.5 | 2.2 / 4.3 | 1,538 |
| | timers and repair | 0.5 / 2.6 | 0.54 / 4.1 | 0.5 / 0.8 | 898 |
| `padding` | none | 1.3 / 14.9 | | | |
| | timers and repair | 0.9 / 2.2 | | | |
| `sniper` | none | 3.9 / 9.4 | | | |
| | successors | 0.9 / 2.2 and 2.8 | 0.85 / 2.1 | the same | 1,552 |
| | all three | 2.7 / **8.4** | | | |

**The simulator promised 1.8 to 3.0 s, and real nodes gave 8.6.** The cures help the steady state. They do not help the first seconds, in which the lying authors go.
We did not find out why the cures for liars and for the sniper fail together on shared cores.

What else failed:

- **Sending more.** On full machines every such cure lost. With `lurk` at 200 nodes, timely shards gave a p99 of 4.8 s. Holding the low yield for longer made it 6.0,
  more first relays 7.4, and pushing rebuilt shards 10.6. Asking for three times the missing shards gave 6.8 s, against 5.1 with no cure.
- **Sending less, by rule.** A bound on padding gave `starve` 2.4 / 7.7, and a ration on repair 4.7 / 8.1.
- **Not letting slow seals stretch the timers.** `starve` took 3.8 / 8.0, with 13 dismissals in place of 3. The stretch protects a full machine.
- **Judging lanes against each other.** Over nine seeds of `lurk` at 136 nodes the median p99 was 2.6 s, as with no cure. A liar chooses when to be dismissed, so
  only the price of a dismissal matters. Two lanes in place of five gave 2.6 s too, prompt nil 1.8, and all the timers 1.6.
- **Any cure, when liars sit along the public rota.** The p99 was 6.9 s without the timers and 5.3 with them.

## The lottery

It follows Internet Computer Consensus, with Algorand's secret draw. In each round about 12 nodes find that they have won. Each floods an *anchor* that names its parent
and the certified vertices which the chain lacks, and writes one vertex. Nodes echo the best anchor that they can justify, and later any better one. A node that echoed only
the certified anchor signs the head. A fast path skips the anchors while the last round's four best winners all deliver. Nobody holds an office, so there is nothing to dismiss,
and a winner is exposed for about 100 ms.

Simulated, with a core for each node: waits in seconds, then kB/s and CPU ms/s. The two designs face different liars, each written against its own rules.

| Case | Nodes | Slots | Lottery |
|---|--:|---|---|
| `valley` | 1,000 | 0.35 / 0.54, 504, 45 | 0.38 / 0.62, 619, 62 |
| f silent | 1,000 | 0.52 / 1.4, 550, 43 | 0.90 / 2.0, 752, 93 |
| `sniper` | 1,000 | 3.3 / 13.1, 432, 52 | 0.70 / 1.35, 1,004, 118 |
| Playing for time | 1,000 | 0.86 / 2.0, 1,087, 57 | 1.47 / **3.4**, 1,317, 92 |
| `starve` | 1,000 | 1.19 / 2.7, 1,836, 51 | 1.28 / 2.5, 3,098, 135 |
| `worst` | 1,000 | 2.9 / 8.8, 2,090, 95 | 1.71 / **3.9**, 2,839, 142 |
| `siege` | 1,000 | 3.3 / 10.7, 1,911, 90 | 1.30 / **3.1**, 2,858, 153 |
| Twelve nodes frozen every 50 ms | 200 | 4.1 / 9.4, 753, 50 | 3.2 / **7.2**, 1,035, 59 |
| `valley`, on 30 shared cores | 200 | 0.34 / 0.57, 490, 42 | 1.67 / **4.6**, 831, 70 |
| Playing for time, on 48 shared cores | 200 | 1.01 / 3.5, 959, 52 | 1.41 / **3.3**, 1,222, 82 |

With `4fa9cb1`, a row is `SHORTCUT=16 TACTIC=vanish,tease,skew tidewatch sim scenarios/lots/late-1000.toml`. The real runs had six winners and three lanes
(`WINNERS=6 LANES=3 FAST_LANES=3 FORWARD=4 ROOM=51200 UNIT_MS=0`), which is a quarter to a third cheaper under attack, and worse only in a siege.

**Its tail is not a matter of tuning.** At a bare quorum the pipeline alone takes about 1 s. A liar has the best ticket one time in three, each such round costs
350 to 400 ms, and one run of them in a hundred is over four long. One slow node spoils 15 to 25% of the correct winners' rounds.

Our wrong guesses on the way:

- **That an anchor could name whatever its winner held.** Liars showed vertices to 30% of the nodes just before a round. The best correct anchor then named one that some
  node could not complete, and only 29 to 31% of such rounds were sealed, at a p99 of 7 s. Waiting for the bodies gave 76%. Certifying vertices first gave 97%, and a longer pipeline.
- **That each node could time its own window.** The shortest window spoils a round and the longest sets the pace: 3.4 s, against 2.6 with the winners' median and 2.4 with a constant.
- **That standing authors on the fast path would evict liars once, and then stay fast.** That is `87017df`. A lying winner takes a seat one time in three, so they are never gone.

| p99 in seconds, 200 nodes, two or three seeds | Lottery | With standing authors |
|---|--:|--:|
| `valley` | 0.72 to 0.83 | 0.57 |
| f silent | 1.8 | 1.6 to 2.6; 7.8 at 1,000 nodes |
| `sniper` | 1.3 to 1.4 | 2.2 to 2.3 |
| Playing for time | 2.8 to 2.9 | 3.4 to 4.9 |
| Liars that take seats, write late and carry nothing | no seats to take | **20 to 47** |
| `worst` | 3.1 to 3.3 | 3.8 to 4.3 |
| `siege` | 4.0 to 4.8 | 4.4 to 6.0 |

The lottery was not tested with a real VRF, restarts, wipes, thin links, small valleys or backlogs.

## What the slots need

Trouble must not make work, since a cure that sends more loses on full machines. A lying author must cost little, and once. And nobody may know a successor until it speaks.
