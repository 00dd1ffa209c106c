# What the swarm found

A seed replays exactly only on the commit that it failed on, which is the one before its fix. So each bug has a test
that is written for it, and fails without the fix. No seed has shown a wrong answer or a lost reading: all of these
are stalls.

## In the protocol

| Seeds | What was seen | Cause | Fix, and its test |
|---|---|---|---|
| 635, 1390, 2615 and others | No seal for 30 s beside a flooding liar | Its requests for history and repair filled correct nodes' uplinks and budgets | See [liars.md](../decisions/liars.md) |
| 2633, 3742 | Readings waited 17 s while the log went on | Authors left out what a decoy vertex seemed to carry | See [liars.md](../decisions/liars.md) |
| 6903 | 8 nodes on 10 Mbit/s saved nothing for 75 s | An author put a backlog in one vertex, choked its own link and was dismissed. Each successor began afresh and did the same. | Every node halves its largest vertex after a round in which none was certified. `a_backlog_on_thin_links_does_not_choke_one_author_after_another`: stalls of 7 to 12 s fell to 2 s. |
| 8555 | A bare quorum stalled for 32 s, with no liar | Seals had come to stand in for readies. A node too slow to log the rounds so saw no commit, and doubled its timers while all was well. Later the rest needed its nil votes. | A seal over a certified slot counts as a commit. `a_node_on_a_bad_link_does_not_double_its_timers_while_the_valley_seals`; the seed stalls for 2.5 s. |
| 15404, 5624 | Two near nodes and a far one stalled for 33 s | The far node held its echoes in the good lanes until it gave up on a dead one. By then the near nodes had readied nil, so nothing committed. Doubling could not help, as both waits doubled. | While its timers are doubled, a node does not hold them. Doubling the hold half as often cured 15404 only; doubling the timers after 4 barren rounds, not 7, did not help. `a_far_node_signs_its_good_lanes_before_the_near_ones_give_up` |

## In the client

Seed 634 has a sensor with a backlog, whose own node takes readings and gets none logged. Its worst wait was 114 s.

| Cause | Fix, and its test | Worst wait |
|---|---|---|
| One late reading raised the suspicion of that node, and the 63 that came with it cleared it again | They count as one. `a_censor_is_found_out_by_a_sensor_that_has_many_readings_in_flight` | 60 s |
| Only 64 readings were in flight (seed 2361 too) | Four runs, each sent once the last is taken. No test of its own. | 42 s |
| The mean wait learned the censor's lateness, and a cure in under half of the mean was taken for chance | That bound no longer grows. `a_censor_is_found_out_after_a_slow_spell_too` | 9 s |

We guessed the third cause first, fixed it, saw the same 113,606 ms, and took the guess for wrong. The first had hidden it.

That fix was not enough. The bound stayed at half of the first guess, 143 ms in seed 6926, whose valley saves a reading
in 80. By then a doubtful node got only 10 readings at a time, so the backlog drained at 5 a second. The bound is now the
valley's pace: `a_censor_is_found_out_in_a_quick_valley_too`.

## In the swarm itself

| Seeds | What was wrong | What changed |
|---|---|---|
| 36 of the first 200 | An event drew its nodes when all were absent, never fired, and so failed the run | Amid other absences, such an event gets a fixed node |
| 1156 | A node seemed to answer from an old log after a restart. The answer was from a step that the kill had cut short, dated at the step's would-be end. | A seal is shown only once its step has ended |
| 2105 | A step of many syncs stayed slow for 30 s after the slow disk was mended | A sync is slow only if it begins under the fault |

For a few minutes the freeze allowed any time in all, as long as something was saved every 30 s: we took slow backlogs for
an unfair demand. That would have passed seed 634 and its three real bugs. The freeze now has both limits.

## Still slow

About one seed in a hundred used to stall for 9 s or more after its storm. [stalls.md](../decisions/stalls.md) tells why, and what cured it.

**One more.** At `0ec771a`, seed 2361 fails: a sensor with a backlog of some 5,000 readings has 168 left after the freeze's 60 s.
It keeps 256 in flight at a correct node, which holds them, yet the log takes only about 130 a second, or one vertex's 64 in every
three rounds. The author took offers only 64 past the last number that it had checked, and acknowledged the rest without keeping
them. Offers may now run a whole backlog ahead. With only that change on `0ec771a`, the same run passes, with a longest wait of 30 s.
`an_offer_may_run_a_whole_backlog_ahead_but_no_further` holds it.

## Runs

| Commit | Seeds | Failed | Longest stall | Processor time a seed |
|---|---|---|---|---|
| `988498e` | 0 to 12,630 | 1, seed 6926 | 28 s | 0.28 s |
| `9ac2228` | 20,000 to 27,850 | none | 16 s | 0.31 s |
| `21ff08e` | 280,276, from ranges between 400,000 and 1,179,999 | **19**, all stalls | over 30 s | 0.16 s |
| `7f4bc1b` | 179,967, from ranges below 300,000 | 1, a backlog behind a censor | 19 s | 0.19 s |
| `f744100` | 230,815, from ranges below 480,000 | none | 11 s | 0.17 s |
| `f744100`, `--large` | 1,537 | none | 17 s | 14 s |
| `468adc9` | **1,043,261**: 870,000 to 999,999, and ranges from 10,000,000 on | **6** | over 30 s | 0.17 s |
| `0ae84cf` | 307,478, from 20,000,000 on | 1: seed 33310737 took 77 s to drain | 16 s | |
| `0ae84cf`, `--large` | 885 | none | 29 s, [since mended](../decisions/complaints.md#our-mistakes) | |
| `6584b86` | [124,369](../../benchmarks/reports/swarm-2.json), from 40,000,000 on | none | 10 s | |
| `6584b86`, `--large` | [3,525](../../benchmarks/reports/swarm-large-2.json) | none | 15 s | |
| `b0fa72f` | 18,280, from 44,000,000 on | none | 15 s | |
| `b0fa72f`, `--large` | 361, from 45,000,000 on | none | 13 s | |

**Those 19 were not mended then;** [backlogs.md](../decisions/backlogs.md) has what became of 16. None gave a wrong answer or lost a reading. In 16, a bare
quorum had not drained its backlog after 60 s: 462218, 512880, 660543, 660877, 700776, 721322, 721586, 763760, 861212, 1011841,
1052623, 1102898, 1123132, 1132157, 1133660 and 1173268. In three it saved nothing for 30 s: 960373, 1022502 and 1112583.

[stalls.md](../decisions/stalls.md) has the stalls, and seed 8202, which stalled for 33 s under a flood on thin links.

## The million

[The tally](../../benchmarks/reports/swarm.json). 5,229 of the seeds had real signatures. None gave a wrong answer or lost a saved reading.
From the freeze on, 99% stalled for under 5 s and 99.9% for under 7 s. Most seeds were new: the ranges that we had been mending
against were clean by then, and would have flattered us. Of the seeds below a million, 90,000 ran on `6845ec2`, which differs only above 128 nodes.

**One was a bug, and our own fix had made it.** In seed 10327653, a node spent 10 s behind a link with 90% loss, and used up its
quota of history on fragments that never came. Then the quorum needed it. The quota's trickle went to whichever whole piece asked
first, each piece lost a fragment, and the request for that fragment was refused. It fetched 50 entries a second, and nothing was
sealed for 32 s. A piece that was begun may now be finished on credit: `a_peer_that_has_used_up_its_share_may_still_finish_a_piece`.
The seed passes, with a stall of 18 s, which is still the trickle's pace. The million was not run again after that fix; seeds 0 to
1,499 give the same tally with it as without.

**Five still fail, so the swarm is not clean.** In each, three or more surges overlap and multiply, and a dozen sensors at most sign in a
few seconds what they would in hours. The log goes on, but too slowly for the freeze's 60 s.

| Seed | Readings | Links | Drained after |
|---|--:|---|--:|
| 11053509 | 39,906 | 10 Mbit/s, 20% loss | 65 s |
| 11242232 | 137,282 | 10 Mbit/s, 15% loss | 66 s |
| 10337718 | 56,259 | 10 Mbit/s, 10% loss | 71 s |
| 10723311 | 210,372 | 10 Mbit/s, 20% loss | not when the run ended |
| 11029221 | 354,960 | 50 Mbit/s, 15% loss | not when the run ended |

They drain at 400 to 2,600 readings a second. [backlogs.md](../decisions/backlogs.md) tells how that rate was raised to where it is. We left the draw and the
limit as they are. At `0ae84cf`, 10337718 and 11242232 passed, and the other three still failed.
[A second look](../decisions/backlogs.md#a-second-look) mended 11053509 and 33310737. **10723311 and 11029221 still fail.**

## A million seeds, with elected authors

At `bb44f27` the swarm ran 911,277 seeds. None lost a reading, forked the log or logged a forgery, and 20 missed the limit on time. The 17,000 seeds that we had run
while changing [the rules for authors](../decisions/slow-authors.md) had shown none of these.

| Seeds | What happened | Mend |
|--:|---|---|
| 17 | A censor that held every lane was never dismissed. The vote against it names the first round that nobody can have entered. Between two rounds that is just past the rounds that aggregators accept, and on quick links a round is open for only a few milliseconds | Aggregators accept timeout votes one round further |
| 1 | Seed 1202336 stood still for 39 s. One node's nearest peer was 2 ms away, so it echoed its own losing vertex in every election before the far nodes' tickets came | A candidate waits as long as a quorum takes to vote. The stall is now 6.7 s |
| 2 | Seeds 167477 and 800727 kept sealing, and took over 60 s to drain a backlog | None. The first [asks more than one lane can carry](../decisions/backlogs.md), and the second has since passed |

The first bug was new that day, and it may also have slowed other dismissals in the runs on real nodes, which came before the mend.

## Troubles that last

The swarm missed four stalls, since its storms are over in seconds and its freeze allows 30 s between readings: [S1](../bugs/bug-s1-recovered-node-lost-again.md), [S2](../bugs/bug-s2-stale-measure-of-voting.md),
[H1](../bugs/bug-h1-paused-node-will-not-catch-up.md) and [K5](../bugs/bug-k5-h6-r1-rounds-pile-up.md). `--lasting` draws their kinds of trouble, and leaves the other draws as they were. At `01c2cc0` it finds the first three.
Of six piles, four did not finish in 40 s there. A seed costs about two seconds of a core.
