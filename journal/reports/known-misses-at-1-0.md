# The known misses at 1.0

We wanted every file of `scenarios/known-issues` that has no liar to keep its limit on 18 new seeds, and the protocol to have at most 150 constants. **Both aims are missed.**

Each file ran in the simulator on seeds 5001 to 5018, with gauges that do not pack, and with the processors that its first line names. A figure is the p99 of the wait to be saved, against 3 s, unless its row says otherwise.
No run broke any promise but one of time. The program also had a shorter wait for far nodes, which was not kept, so the three files with satellites ran again without it.

| With no liar | Seeds that miss | Median, s | Worst, s |
|---|--:|--:|--:|
| `large-and-thin`, to be seen | 0 of 8 | 2.5 | 2.9 |
| `pauses-then-death` | 0 | 2.4 | 2.6 |
| `rising-hamlet` | 0 | 2.1 | 2.4 |
| `satellite-one` | 0 | 2.5 | 2.7 |
| `thin-backlog` | 0 | 1.1 | 1.4 |
| `far-regroup`, to resume, of 5 s | 1 | 4.0 | 5.3 |
| `flapping`, to be seen | 1 | 2.3 | 3.1 |
| `flood-at-once` | 1 | 1.7 | 3.2 |
| `small-sniper` | 2 | 2.8 | 3.1 |
| `thaw`, to resume, of 5 s | 2 | 3.0 | 5.7 |
| `deadly-squall`, worst second | 4 | 2.6 | 4.4 |
| `sudden-satellite` | 5 | 2.2 | 4.9 |
| `satellite-three` | 7 | 3.0 | 6.3 |
| `thin-strikes` | 9 | 2.9 | 5.2 |
| `slow-recovery` | 14 | 4.8 | 11.4 |
| `all-far` | 18 | 5.2 | 5.7 |
| `burst` | 18 | 6.2 | 8.6 |
| `needed-laggard` | 18 | 5.1 | 5.2 |
| `slow-regroup`, to drain, of 15 s | 18 | 19.8 | 25.0 |
| `small-foresight` | 18 | 4.4 | 6.5 |
| `surge` | 18 | 5.2 | 6.1 |

| With liars | Seeds that miss | Median, s | Worst, s |
|---|--:|--:|--:|
| `in-turn` | 1 | 2.2 | 3.7 |
| `small-ambush` | 1 | 2.4 | 3.0 |
| `tardy-starve` | 1 | 2.1 | 5.3 |
| `lean-starve` | 3 | 2.6 | 3.8 |
| `pauses-beside-an-ouster` | 3 | 1.8 | 3.7 |
| `small-lurk` | 3 | 2.2 | 4.4 |
| `small-siege` | 7 | 3.0 | 4.4 |
| `lean-padding` | 10 | 3.3 | 5.1 |
| `rip` | 18 | 4.1 | 6.6 |
| `thin-starve` | 18 | 4.0 | 6.6 |

Only `thin-backlog` [is cured](../decisions/bare-quorum-at-full-size.md#thin-backlog), and has left the folder. The others with no miss here keep their expected failures.
`pauses-then-death` still misses among its test's 127 seeds. The tests of the other three make them harsher, within the promise's terms, and then they miss.

## `all-far` against 0.1.0

On seeds 1 to 18, with packs, the median p99 is 4.94 s where 0.1.0 has 4.47. The tail spends 0.57 s before a node has the reading, so **we guessed at the gauges' budget of copies. That is only a small part.** Commit `232c4e2c` has these behind switches.

| Seeds 1 to 8, each change by itself | Median p99, s |
|---|--:|
| 0.1.0 | 4.32 |
| Now | 4.88 |
| Helpers hold no copy | 4.84 |
| A gauge leaves a silent node without paying for it | 4.74 |
| An author with no sign of life gets 1.5 round trips, not two | 4.54 |

0.1.0 probed such an author, and so could give it up after 1.6 round trips. We kept the longer wait: the shorter one is still far from 3 s, and would take slack from every large valley, whose shards make three hops.

The trace also showed correct nodes that voted against all authors with nobody dead. A reading counts as censored after at most 2 s, which is about three round trips there. Those votes found no quorum in that seed, and the rule is unchanged.

## What the table caught

One trial took no proof of a link's rate from before its last queue. With it, `satellite-three` missed in 17 of 18 seeds. We first blamed the far node's wait, and then the same trial's floor under a proof's span. Switches (`e8af70f5`) cleared both.
Believing the older proofs up to 125 kB/s (`da2e49a9`) brought it back to 4 of 12. That was not needed, since the floor alone gave the trial's whole gain on full links.

## Constants

These count each named `const` in `crates/protocol/src`, those of its unit tests included.

| | In all | In `tuning` |
|---|--:|--:|
| 0.1.0 | 239 | 213 |
| `197bc41e` | 286 | 236 |
| `70490058` | 285 | 234 |

Epochs, freshness and the clock have 34 of the 234. The rules for a bare quorum added three.
