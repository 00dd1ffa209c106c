# T17. Liars can overload links that are nearly full, and three more attacks on time

Status: partly fixed.

`in-turn`, `far-call` and `false-base` now miss far less often, and by less. The three attacks on thin links are as they were.

## How it showed

In [`thin-starve`](../../scenarios/known-issues/thin-starve.toml), four of 13 nodes starve their peers on 10 Mbit/s, at 2,000 readings a second. Three simulated seeds had a p99 of 7.1 to 9.4 s.
In [`full-false-clock`](../../scenarios/full-false-clock.toml), one of four nodes has a false clock, and the nodes send 100 of their links' 125 kB/s. Then 12 of 18 seeds missed, at up to 13 s, against 4 with no lie. At a ninth less load none of six did.
[An earlier review](../reports/gossip-review.md) saw 78 s nearer to saturation.

Three further attacks had only been described, in [the notes on liars](../reports/worst-liars.md) and [a review](../reports/attack-review.md). Each is now a liar, and each breaks the 3 s. These are 18 simulated seeds each, with round trips of 60 to 140 ms and a fifth lost. None was run on real nodes.

| Scenario | The liars, who all begin as authors | Seeds over 3 s | Median p99 | Worst p99 | Worst with no liar |
|---|---|--:|--:|--:|--:|
| [`in-turn`](../../scenarios/known-issues/in-turn.toml) | Four of 13 fail their slots one after another, and do not vote | 17 | 3.3 s | 4.3 s | 0.8 s |
| [`false-base`](../../scenarios/false-base.toml) | Four of 13 base each vertex on the round before | 1 | 1.0 s | 3.7 s | 0.8 s |
| [`far-call`](../../scenarios/far-call.toml) | Two of seven call three rounds ahead, and hold empty vertices back, at two readings a second | 1 | 1.7 s | 3.6 s | 0.9 s |

`far-call` has only 60 readings, so its p99 is its longest wait. At 50 readings a second none of eight seeds missed, and the worst was 1.9 s.

[A review of the fix for full links](bug-t8-backlogs-on-thin-links.md#attempts-to-break-it) found a sixth miss. In [`tardy-starve`](../../scenarios/known-issues/tardy-starve.toml), one liar of four plays `lean-starve`, relays the shards
of correct authors 0.9 s late, and repairs none. The links have 1 Mbit/s, and the load is 200 readings a second. The review's trial form of that liar missed in 6 of 48 seeds. The present form passes seed 1, and has a p99 of 16 s in seed 2.
With `lean-starve` alone, none of 16 seeds missed. So the late relays matter here, though we did not trace how. The review's misses on 13 nodes and 10 Mbit/s need none: `lean-starve` alone missed there in three seeds of six,
at up to 3.8 s, which is [C5](bug-c5-starving-liars.md).

## The cause

Repair takes a quarter of each link under `starve`. A false clock counts as one vote in each survey, and in a valley of four that can decide whether a node sees its own queue.

In the traced seed of `tardy-starve`, one correct node got the liar's vertices only by repair, up to 7 s late, and every seal needed that node. Repairs leave a link only after all pushed shards, and the rounds went on filling the links.
A review of that liar found that it does what it says: it holds back the shards of correct authors, repairs none of them, and gives its own vertices to two correct nodes of three.

- **`false-base`.** A node waited for a seal at the base even where the vertex's edges could say nothing of it. Rounds then followed each other one seal at a time, and fell behind until the timers ran out on correct nodes too.
- **`far-call`.** A reading could not call a round that had been called, so the other nodes went on holding their timers. And two late lanes of three covered for each other, since a straggler had to be behind two others.
- **`in-turn`.** Each strike costs a vertex timeout and a dismissal, about 1.3 s. A reading that was offered to each failing lane in turn paid for three.

## The fix

- A base past round r − 3 needs only the seal of r − 3. The ordering rule asks of an anchor's base only whether it reaches a slot three or more rounds before, so nothing that it relies on has changed.
- A node whose timers are held calls even a round that has been called, and a peer that knew of no work passes that on, once.
- A late vertex counts against its author with no lane ahead of it, if nothing excuses it: it is small, the node's link and processor have room, and the quorum votes promptly.
- A reading that is in no vertex at a dismissal, or after a vertex timeout, is offered to every author, if no lane is full and its node's link shows no queue.

Each has a test: `a_base_in_the_two_rounds_before_…`, `a_reading_starts_the_timers_everywhere_…`, `slow_authors_in_most_lanes_straggle_…` and `a_reading_that_has_outwaited_a_timeout_…`.
These are simulated, with the seeds that missed, the median p99 and the worst.

| Scenario | Round trips | Before | Now |
|---|--:|--:|--:|
| `in-turn` | 60 to 140 ms | 17 of 18; 3.4 s; 4.3 s | 3 of 18; 2.8 s; 3.2 s |
| `far-call` | 200 to 280 ms | 9 of 18; 3.0 s; 3.3 s | 3 of 18; 2.4 s; 3.7 s |
| `false-base` | 200 to 280 ms | 3 of 18; 1.8 s; 7.1 s | 1 of 127; 1.8 s; 3.1 s |

On 13 real nodes, side by side on a busy machine, three runs of `in-turn` had a p99 of 3.5, 3.8 and 3.8 s before, and 2.9, 3.0 and 2.9 s now. The other two were not run on real nodes.
With the later changes to elections too, `in-turn` missed in 3 seeds of 18 at up to 3.3 s, and `far-call` in 2 at up to 4.2 s.

## Attempts to break it

These ran 12 seeds each before and after, together with the fixes of [C5](bug-c5-starving-liars.md) and [T9](bug-t9-liars-oust-authors.md), and with the earlier repairs that were dropped below.
Seven nodes with a fifth lost missed in no seed either way: with no liar, with two dead, with two that oust, or with one that ousts and one that censors, busy or quiet. With one that ousts and one that is late, 4 seeds missed before and 3 now.
Of ten valleys with far nodes, thin links or storms and no liar, 28 of 120 runs missed before and 24 now. `deadly-squall` went from 8 misses to 3, but its worst from 3.4 to 5.8 s, which was not traced.

A second reader (a model) checked the rule on bases for safety. A base past r − 3 is justified just when the base r − 3 is, and the ordering rule compares it only with rounds up to r − 3. So each DAG is ordered as one that the old rule allowed,
by old and new programs alike, whatever seals they know. The model check had never drawn such a base. With them it found no fork in its three shapes, 11.9 million DAGs, and two smaller shapes now run with the tests.
But one more place took a certified vertex's base for proof of a seal. One liar could so stop a node under `trust_lost_journal` that lacked only votes, with the word that entries were gone.
`a_false_base_stops_no_node_that_trusts_its_journal` showed that, and it is mended.
A third reader put the bug back by hand and saw that test fail, and by reading found no other place that takes a base for proof of a seal.

That reader also looked for correct authors that the new rules would dismiss in larger valleys, with one simulated seed each beside `ad12451`. On 100 nodes with cellular links and a fifth lost, with a third dead as well, with 30% far away, or with a backlog,
on 300 with cellular links, and on 200 with `late-authors`, there were no more dismissals than before, and the p99 was at most 2% higher. `survivors`, cut to 16 s on 1,000 nodes, had none and a p99 of 0.8 s.
The scenarios whose worst seeds had grown were run again, with all the later changes. Each misses less often, so the rules are kept, but the worst seed of three is still higher.

| Scenario | Seeds | With `ad12451`: over 3 s, median, worst | Now |
|---|--:|--:|--:|
| `small-lurk` | 36 | 18; 3.0 s; 4.6 s | 10; 2.7 s; 4.8 s |
| `lean-padding` | 36 | 17; 2.6 s; 4.0 s | 0; 2.2 s; 2.9 s |
| `deadly-squall` | 36 | 9; 2.7 s; 3.4 s | 2; 2.2 s; 4.7 s |
| `far-call` | 100 | 4; 1.6 s; 4.2 s | 2; 1.5 s; 4.4 s |

In the worst seed of `deadly-squall`, one lane lost its new author too, while the round trip was still growing, and the log then waited for an anchor. Which rule ended that term was not traced. Under `small-lurk` a node now sends 205 kB/s, where it sent 140.
The expected failures of `in-turn` and `false-base` may try more seeds than before. They keep their limits and their first seeds, and stop at the first miss, which is seed 5 and seed 30. That of `lean-padding` is seed 41.

A later reader tried each base for a certified vertex one to six rounds past a round that lacked only votes, on a node under `trust_lost_journal`. It stopped only for a vertex three or more rounds on whose base was at or past that round, and no correct node echoes that without the seal.
That reader also sent a resting node 300 floods of 100 calls, for old, present and far rounds. With entries that were logged or out of turn it passed on none, and with two new ones it sent at most 16 datagrams of calls. A reading of its own then brought a timeout vote within 0.6 s each time.

## What it cost

After a dismissal, a waiting reading may be carried by every lane. Where the quorum needs far nodes, a node sent a fifth more, as authors changed more often. A liar that fills its vertices with new readings keeps its excuse for being late.

## What was tried

[The earlier attempts](../reports/gossip-review.md) stand. [The fix for full links](bug-t8-backlogs-on-thin-links.md) took `full-false-clock` from 16 misses in 18 seeds to 9. With a trial form of it, `thin-starve` still missed in all six seeds.
These three were built, and dropped:

- **The repair of a certified vertex shared the third of a link that history may take.** `tardy-starve` then missed in 5 of 64 seeds at up to 5.6 s, against 3 of 32 at up to 16 s. But the median of four seeds of `thin-starve` rose from 6.9 to 8.3 s.
- **A clear probe raised the rate only once more than f peers in a row had shown no wait.** `full-false-clock` missed in 12 of 18 seeds, against 9.
- **A living author got 5/4 of the author timeout, and not 5/3, where the node's link had room.** `in-turn` missed in 1 of 18 seeds, or in 8 with new terms left out. But `far-call` then split its slots at the deadline, and reached 8.7 s.

## The test

All six scenarios are expected failures. `false-base` and `far-call` seldom miss, so their tests make each hop take 100 to 140 ms. Then one and four seeds of seven missed, the first at 6.9 s, and none of four with no liar.

## What is left

All six still miss. A liar that shows a header gets seven and a half round trips, as a correct author with a large vertex must, and two such strikes in a row take nearly 3 s on cellular links.
The one miss of `false-base` waited 2.3 s for a dismissal. The four new liars are the plain forms of their attacks, and cleverer timing may do more harm.
