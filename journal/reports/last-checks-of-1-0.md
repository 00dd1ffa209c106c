# The last two independent checks of 1.0

## The problem

[The first check](first-check-of-1-0.md) had met no dropped history, no wrong clock and no restore that loses entries. Its host was too full to judge time, and it had loosened three checks after they failed.
Those were made strict again. A search for faults followed while they could still be mended, and then one whole run on the final program. The checker was a model that wrote none of the product's code.

The 30 required promises stand word for word as they were first listed. P112 to P122 were added from the manual. P62 is looser: firmware now signs a gap after a restore, so it speaks of two *readings* for a number, and not of two entries.

## The search

Every plan and trial ran at least once, mostly on 4 or 7 nodes, on builds from `197bc41e` to `bc6f872f`. Up to four valleys shared four cores, of which the host at times took a third.
Where time was missed, the run was made again with fewer beside it, and on slow links also with 0.1.0.

**No run within the bound forked the log, lost a saved reading or logged a forgery. One trial opened a gate in a flood.**

| | Finding | Promise | What came of it |
|--:|---|---|---|
| 1 | After a restore that lost entries, followers said `fresh`, and **their gates said `clear` in a flood,** in 4 runs of 4 | P71, P73, P115 | [Mended](../decisions/fresh-on-a-lost-log.md). No gate was wrong in four later runs, with 576 answers |
| 2 | A full follower that crashed early wrote documents without `from`, and once skipped 19 | P77 | [Mended](../decisions/light-followers.md), and not seen again |
| 3 | A sum's documents ran 20 to 56 behind | P104 | Mended in the main. One follower's were then up to 2 s behind another's on full cores, which broke `alerts-soon`. It held throughout the last check |
| 4 | Dropped entries that were handed in again got a false `not_ready`. Half had no receipt after 20 s | P20, P42, P107 | Mended in `ecabdc7d`. Then 4,032 receipts took 0.2 s at p99 |
| 5 | A busy archive refused the nodes' samples, so 2 of 33 nodes dropped nothing for 120 s | P107 | Mended with it |
| 6 | A node that was 300 ms away and fell behind never caught up. 0.1.0 did not fall behind | P5, P23 | Mended in `a7348159`. `far` then passed, with a worst p99 of 2.85 s |
| 7 | Jitter and loss gave a p99 of 2 to 18 s, and links of 300 ms gave 14 s. 0.1.0 had 0.5 to 1 s, and 2.3 s | P14 | Mended with it. Side by side they gave 0.46 to 0.53 s and 2.8 s, and 0.1.0 gave 0.47 to 0.75 s and 3.0 s. One stage of another run took 2.4 s |
| 8 | After the nodes' clocks were set back, two followers gave one document expiries 30 years apart | P77, P104 | Mended in `8186da1b`. `clocks` then passed |
| 9 | In a valley's first seconds, `history` once failed with a 404 from every node | P69 | Mended in `a1318b90`. The check could not make it happen again, before or after |
| 10 | After a restore, an archive called its own last segment forged, in one run of three. A trial of the manual met it first | P105, P106 | Mended in `c46abceb`. `restores.py` now looks for it |
| 11 | At its very first start, a serving copier once said that its archive was damaged, and then worked | None | Open, and not traced |
| 12 | A follower left 65 drafts in its folder of alerts, in about 70 power cuts | P78 | Mended in `dddf52bb`. `restarts.py` now looks for it |
| 13 | A node that had been deaf said `not_ready` for a few milliseconds after it had nearly caught up, in one handover of 16 | P42 | Open, and not traced |
| 14 | Each restart of a node gives a thief another day's allowance. With 20 an hour, he logged 2,405 readings in 40 s | P120 | [Open](../bugs/bug-h7-stolen-keys-fill-disks.md#what-is-left). `allowances.py` fails on it |

With three valleys on those cores, `retention` had a p99 of 17.6 s, and in `years` two nodes dropped nothing for 90 s while one archive was killed every few seconds.
Alone, and on a later build, `retention` kept under 0.6 s, and `years` dropped in time beside one other valley. So full cores are the likely cause, but neither was traced.

## The last check

`EARLIER=… audit/all` ran once, with seed 1, on a release build of `4c22696a` and with 0.1.0 as the earlier program. Its 58 runs took 21 minutes on 32 cores, beside one build at the lowest priority for four of those minutes. Nothing was run again, and no check was changed afterwards.

**50 runs passed. None within the bound forked the log, lost a saved reading, logged a forgery or opened a gate in a flood.** The plans recorded 14 million events, over 2.6 million entries.

- `known` passed on 49 nodes with 16 twins. `years` took as many through an upgrade, a flood, three changes of roster and dropped history, and broke only the check below.
- The controls with f + 1 twins forked the log on 49 nodes and on 13, and were caught. So were all 155 planted lies.
- All 391 stages that promise 3 s kept it. The worst p99 was 2.96 s, in `far`. No node held over 91 MB.

| Run | It broke | What is known |
|---|---|---|
| `years`, 49 nodes | `old-receipts` (P20) | 5,184 old receipts took 7.8 s at p99, asked 11 s after a blackout, with most of the log dropped and the cores 31% idle. New readings took 0.17 s meanwhile. The search had seen 7.7 s there, and put it down to full cores. It is not traced |
| `rest` | `coap-in-time`, `in-time` (P55, P38) | In bursts of 4,000 gauges, 86 of 29,393 CoAP cases were late, or had no answer when the audit gave up after 3.5 s. One HTTP answer of 33,562 was 0.55 s late. It is not traced. One run of 0.1.0 afterwards had 16 such CoAP cases of 30,842 |
| `quiet` | `coap-in-time` (P55) | In such a burst, 15 of 12,080 were late. Those shown took up to 0.9 s |
| `known`, 7 nodes | `true-excuses` (P42) | 128,476 cases of `overloaded`. In a sample, most fell in a 30 s outage and named a share of 9 or 10. The manual allows shares when room is short, but the judge believes one only while the log is busy. So the judge may be at fault. The backlog was saved in time |
| `power` | `true-excuses` (P42) | Three forgeries were called `overloaded` while disks hung, each three numbers ahead |
| `restarts.py`, across the upgrade | `same-alerts` | All followers agreed, but there were 388 alerts in disorder where it wants over 400, and had 413 with no upgrade. Half of that log has no log time, which may be why. It is not traced. The count also varies under one seed, as from 424 to 438 with no upgrade, since the rows and the power cuts draw on the same dice, and a cut's draws depend on what had been written |
| `allowances.py` | `allowed` (P120) | Finding 14, as expected |
| `beyond` | Five checks of progress | As expected: the valley stopped, and every check of the log's contents held |

[The promises](../../audit/promises.md#verdicts) have each verdict. 21 of 122 are broken, counting those that this run kept and a known issue breaks:

| Promises | Known issue or limit |
|---|---|
| P14 to P17, P19 | Aimed attacks, full processors, thin or long links, and large valleys after a blackout |
| P21, P51, P61, P67 | Liars or crowds of strangers can delay a gauge |
| P28 | An old disk is not always seen |
| P71, P73, P115 | After some restores, a liar can keep a follower on the lost log |
| P84, P101, P117 | Very large allowances, a change of protocol, and an outage of ten minutes |

The audit's only liars among nodes are twins, and it has never met over 49 nodes. The planted bugs, the fuzzers and the swarm were no part of this check.

## Faults of the audit itself

- **Three trials had not tested the upgrade that they claimed.** 0.1.0 refuses a roster with an authority, so two could not start, and `restarts.py` passed with an old follower that had ended at once. They now begin on a whole valley of that release.
- `true-excuses` knew only the bounds of 0.1.0, and called 1,106 refusals beyond a documented share false. It now knows shares, and is looser by that much.
- When two followers were both late, the first to be ended seemed to have lost 23 documents. The audit now waits until both are still. Their lateness is judged as before.
- `operators.py` gave 1.5 s to a follower that had since become light by default. A whole follower now has that limit, and the light one has 2.5 s.
- A command may now fail while a quorum is being killed, and an unsaved alert is held against the last view before its outage.
- `restarts.py` wants over 400 alerts, but its power cuts and its readings share their dice, so its count varies. It gave 415, and 389 and 380 across an upgrade. With readings of their own, it gave 445, and 432 across an upgrade. The trial was left as it is.

## Wrong guesses

- Findings 6 and 7 were put down to congestion control that takes delay for a queue. In truth the node sent runs of shards as one large segment, which a filter or the audit's wire lost whole. Parity cannot make up for that, so the node now sends each datagram alone.
- The cure that was proposed for finding 1 was one rule on a nonce's index. A liar that feeds a follower the rest of the lost log gets past it, so it took three.
- The first run of `edits.py` found that a sum raised no alert. The trial had sent its rain as a flow.
