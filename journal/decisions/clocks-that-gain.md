# Clocks that gain, old invalid values, and liars near a gauge

Three wrong answers of the gates each came from a bound that was chosen for cost. So did a fourth, of histories.

## A clock that gains

A window runs on the gauge's dates. With a millimetre a minute and a clock 5% fast, ten minutes of dates hold 9.5 mm, so a rule of 9.9 mm said `clear` in a flood. Only a gain does harm: a clock that loses makes the window too long, which errs toward `alert`.

The options, of which the last was built first:

- **A second window by log time.** A backlog lands in one log time, so each outage in rain would cost a window of `unknown`. It would also double a gauge's memory.
- **Always widening by the lag of log time.** A right clock would then never be `clear` at its threshold, and a window of 20 s would double.
- **Widening by the gain that the readings show.** A gain shows as delays that shrink. The rule keeps the greatest delay since each log time, in at most 16 steps, and lengthens window and hold by the fall and 10 s more. A fall of up to 10 s is the lag of log time, and counts for nothing.

A link that recovers shrinks delays too. So a delay counts only if two uploads running have it, and they keep pace with log time. That leaves out a lone late upload and a backlog that drains. The gain bears only on being low. Alerts still go by the dates, so such a flood is `unknown`.

| The `disorder` search, seeds 0 to 399, 26,400 worlds | Before | After |
|---|--:|--:|
| `clear` in a flood | 0 | 0 |
| Floods missed | 57 | 57 |
| Calm answers that are `clear` | 57.135% | 57.118% |
| False alerts | 9,724 | 9,738 |

The aim was no loss in any of these, and the last two miss it. All 14 false alerts and 92% of the lost answers are under the clock that gives only every fifth minute, which truly leaps forward. Why that adds false alerts is not traced. The other answers are lost after outages. With a right clock and no outage, every count is the same.

That search has no drift, so `cases/drifts.rs` has one of its own: 1,000 worlds with rates from 5% slow to 10% fast, and a step of up to a minute. Without the widening 152 of them are `clear` in a flood, and with it none is. The flood there was at first that of a window 20 s shorter. Its first form passed for the wrong reason, since its rule was over eight gauges of which one reported. Its demand for some `clear` answers showed that.

The gauges of a large rule kept only 63 buckets, which a widened window can outreach. They now keep two minutes more, which is 2 buckets for a window of an hour, and 12 for ten minutes. A window that outreaches those too is in doubt.

### The gain that does not show

A clock that gains 20 s while the lag of log time falls by 10 s leaves the same log as a right clock while that lag grows by 10 s. A second reader could not refute that. But we had then taken the dates at their word, which is the unsafe side, and had rejected the other side without measuring it. The search in `drifts.rs` now counts every flood of the full window.

| The same `disorder` search | Calm answers that are `clear` | False alerts | Floods missed | Worlds of `drifts.rs` that are `clear` in a flood |
|---|--:|--:|--:|--:|
| Only a gain that shows | 57.118% | 9,738 | 57 | not counted |
| Window and hold always 10 s longer | 56.836% | 9,777 | 57 | 5 |
| Only the figure always so, and delays kept 10 s longer (taken) | 57.095% | 9,735 | 57 | 0 |

To wait 10 s more costs a slow gauge a whole period after each hole. So the waits grow only by a gain that shows, and a figure whose readings cover just the window is stretched in proportion. A hold can thus still be 20 s short, but only with the figure down.
The 5 worlds went when delays were kept 10 s longer, since log time blurs the window's start too. The two changes of the last row were not measured apart.
The price is that a figure within about 10 s' worth of its threshold is `unknown`, which is 1.7% for a window of ten minutes.

A gain on a link that slows by as much has no bound. It is the manual's limit of a clock that is ahead, with readings held back.

## An invalid value from long ago

An edited rule read at least 50,000 entries again, and a gauge that went high before those stayed high. Reading the whole log at each edit had been rejected for its cost. But a figure cites its readings, among them the greatest of each bucket. So the rule fetches the cited entries that are old, and only if one is now invalid does it read again from its reach before that figure. The log then says whether the other readings still make a flood. If the nodes cannot give that part in time, the gauge stays high.

## Liars near a gauge

A gauge and its follower went round 32 nodes at most, one every 4 s, since a node forgets a follower's wish after two minutes. A round now has at most 28 steps, each of as many nodes as that takes: 12 among 1,000 nodes. A follower of several gauges goes round all nodes, which is 36 in a step. A gauge sends nothing unless readings wait. A follower keeps to the nearest 32 unless it is stale or a rule is `unknown`.

The nearest correct node in reach of both has only liars and unreachable nodes before it, so it is on both rounds. A node that had failed once used to leave the round for good, and now stays. This is tested on the schedule alone, and not on 1,000 real nodes.

## A reading that is dated days ahead

A history could miss one. No proof can leave out the earlier log unless something sealed bounds its dates, and a sensor's state holds only numbers and hash chains. Searching all by default would read 16 million entries for a year of 2 s readings.
We tried the search of the whole log, which is one constant. It finds the reading. But a day of 4,000 gauges takes 2 to 4 s to search, so a year would take 12 to 24 minutes by arithmetic, where a day's history is promised in 5 s. Every history would need the archives, and evidence would pass its million entries after 23 days. So we took it back.
The latest date so far in `SensorState` would prove it. But that changes the state tree for every verifier, and covers no log that exists already, so it was not built.

We had dismissed a node's own index because it proves nothing. That was the wrong test: it need only say where to look, and what is read there is proved as before. So each node now keeps one, and no sealed format has changed.

- **By gauge, in at most 16 patches.** A patch is a range of indices and a range of dates. A seventeenth joins the two neighbours whose union has the least area. The least *added* area, as in an R-tree, failed the test below, since adding one reading to a large patch always looks cheap. One latest date for each stretch of the log would let a single wrong clock lengthen every other gauge's search. In the unit test, a clock that is years ahead for a million readings costs a present span nothing, and a span of its false dates under 150,000 readings. Before, every history of that gauge read the whole million.
- **Beside the log, and not in the store's writer.** A chore reads the sealed log every 2 s, so appending has no new step, the folder's format stays, and an old folder needs no migration. The file names the leaf that it ends with, so one from another log is thrown away.
- **f + 1 whole answers, and 2f + 1 if any names a place.** The plain union lets one liar name the whole log, which is the search that was too slow, and would push evidence past its size. Among k whole answers, k - f name each true place, so the client drops what fewer name. If only f + 1 answer, a liar can still cost that search.
- **The old guess stays as the fallback.** Without f + 1 whole answers, the search goes back while the gauge's last earlier reading is dated in the span, and the answer says what it may lack.
- **Archives keep no index.** They are not among the f + 1. A node that has skipped or dropped history before it indexed that reads it from them, verified, but only for a minute after each question that needs it. Otherwise every new node would download terabytes unasked. Until f + 1 nodes have done so, histories carry the warning. Copying peers' indexes would be cheaper, but one liar's patches would stay for ever unless they were outvoted too. That is not built.

An evidence file holds the readings, but cannot prove offline that they are all, so `verify` still says what it may lack. The page's chart chooses its readings by log time, and is unchanged.

The source gained about 120 lines for the gates and about 600 for the index, apart from tests.
