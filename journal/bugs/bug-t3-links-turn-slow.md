# T3. When every link turned slow, correct authors were dismissed

Status: partly fixed.

## How it showed

On 13 nodes the delay of every link went from about 15 to 200 ms each way, and no node failed. This is also the miss that [`squall`](../decisions/squall.md#the-seeds-that-still-miss) left open.

| p99 | `01c2cc0` | Now |
|---|--:|--:|
| 18 simulated seeds: over 3 s; median; worst | 13; 4.4 s; 8.6 s | none; 2.1 s; 2.3 s |
| Three real runs, side by side on a busy machine | 2.3, 4.5 and 2.3 s | 2.2, 2.1 and 2.1 s |

## The cause

The author timeout of 250 ms ran out before the first slow reply could come. The elections then ran on the old timers, so four candidates wrote in one lane. By then the timers had grown, and that split took 5 s to end.

If nodes died at the same moment, there was a second cause. The slower path looks like a queue, and the rate is cut until a second survey shows that the delay has stayed. That survey waited for most of the panel,
in which the dead still counted. A new author so wrote at a sixth of its rate, and was dismissed.

## The fix

When a vertex is overdue, and no probe sent since its round began has had a quick reply, the node surveys its panel. It holds back its timeout votes until a reply comes as quickly as its timers expect, for 1 s at most.
The second survey now allows for a third of the panel having died.

## The test

`authors_are_not_dismissed_because_every_link_has_turned_slow` and `peers_that_have_just_died_do_not_leave_a_slower_path_taken_for_a_queue`. `mutants/timing.toml` takes out each part.

## Attempts to break it

Any correct peer's quick reply ends the wait, so liars cannot prolong it. A near liar can end it early, which brings back the old behaviour. Both of these are by reading.
`oust`, `false-trip` and `fickle` ran in five valleys, in six seeds each, with and without the first forms of the fixes for T1 to T3 and U1 to U3. The one harm found is [under T2](bug-t2-far-nodes.md).

A surge on foul links that also kills the authors showed the second cause. In 12 seeds, its mend and that of T1 took the median p99 from 4.0 to 3.3 s, and the worst from 6.8 to 3.6 s.
Two other changes gained nothing there: to cap the round trip by the newest replies alone, and to let a candidate whose rate has just been cut stand last.

## What it cost

A timeout vote can come up to 1 s later, if no peer answers quickly. With a dead author the survey usually ends before the timeout.
In `last-quorum`, whose links turn foul as f nodes die, the median p99 of six seeds rose from 0.5 to 0.7 s, probably for that reason.

## The second fix

[`deadly-squall`](../../scenarios/known-issues/deadly-squall.toml) still missed in 16 of 18 seeds, with 3.7 s in its worst window at the median, and 6.7 s at worst. It now misses in 7, with 2.9 s and 3.6 s. It was not run on real nodes.
Traces showed three causes beside [the slow change of author](bug-t5-long-round-trips.md).

- **The first survey waited for the dead too.** It often ended with no answer, so the cut of the rate came with a later one, just as the new authors wrote. While a vertex is overdue, a survey now allows for a third of the panel having died.
- **The new authors' vertices were small.** They were sized for the rate that a quiet valley had proved, and for rounds shorter than the round trip. They are now sized for a round trip at least, and for twice the rate while the link has shown no queue.
- **A candidate that lost one lane stood late for another,** and split its echoes, which took 3 s to end. One that has let its turn pass now stands only if nobody else has.

The tests are `a_squall_that_kills_the_authors_is_usually_weathered_in_time` and `a_node_that_loses_its_lane_shows_no_late_ticket_for_another`.
By reading, liars with false clocks now need fewer places on a panel to feign a queue while a vertex is overdue: 6 of 15, where they needed 8. Three prompt replies still end the survey.
A second reader (a model) found that [a hush lowered that further](bug-t16-seen-late.md#attempts-to-break-it), to fewer than f, and mended it. Four false clocks and a withholder among sixteen nodes cost nothing in 18 seeds. Larger valleys, where liars can be more than a third of a panel, were not tried then.
A third reader put f such liars among 22 and 40 nodes on 10 Mbit/s. In three seeds each the p99 stayed under 1.5 s, a little below that of `65501da`. Those links were far from full.

## The third fix

Traces of `deadly-squall` showed that the new authors' first rounds were still small and slow, and that the worst seeds were split elections.

- **Vertices were sized for a third of the round trip,** since the dead peers' quick samples cap the estimate. The size now follows the median, up to three times the estimate. So do the waits that guard an election. No timeout does, since liars can raise it.
- **The first vertices went through the dead authors,** which counted as relays for eight certificates more. An author that is silent at its dismissal is now passed over at once. A term's first vertices also have more parity, if the link has room.
- **A better ticket came late.** A seal moved the moment from which a candidate counted its turn, and nodes whose timers differ had different turns. That moment now stays, and a candidate answers a worse ticket at once.
  Nodes echo only once such an answer could have come.
- **Only some nodes knew of a split,** and a bare quorum waited 3 s for the rest. A node now sees it from the votes, once those that differ from its own leave the other active nodes no quorum. Liars cannot bring that about while a correct quorum is active.

| `deadly-squall`, simulated | Seeds that miss | Median p99 | Median and worst of the worst window |
|---|--:|--:|--:|
| Before | 12 of 24 | 2.7 s | 3.0 s; 3.6 s |
| Vertices sized by the median | 4 of 16 | 2.5 s | 2.9 s; 3.4 s |
| And no dead relays, and the turn's moment kept | 7 of 24 | 2.3 s | 2.7 s; 6.9 s |
| All, before the code's last form | 2 of 48 | 2.1 s | 2.3 s; 3.3 s |
| As it is now | 1 of 24 | 2.2 s | 2.5 s; 3.0 s |

To cap the round trip by the newest replies failed once more: 12 of 16 seeds missed. The puppet's `elections` and `peers/mod.rs` have the new tests. It was not run on real nodes.

Thirty-seven other scenarios ran in eight seeds beside the node without these fixes and those of [T2](bug-t2-far-nodes.md#the-third-fix), [T5](bug-t5-long-round-trips.md#the-second-fix) and [U3](bug-u3-doubled-waits.md#the-third-fix). They had twelve kinds of liar, cut links, jitter, slow processors and thin links.
Two were plainly worse, and those files tell of them. With `late` liars 25 of 32 seeds missed, against 23, and with `worst` 31, against 32. `flood-at-once` missed in one of eight, against none.
A liar that shows a poor ticket early now learns the winner a little sooner, but not before the term's turns begin.

### Attempts to break it

At `649fc52`, seed 5 of `a_bare_quorum_resumes_after_a_storm_at_the_limit_on_rounds` took 5.1 s to resume, against a limit of 5. A second reader traced it, and also the slowest of 300 seeds at `56bc283`, which took 4.6 s.
In both, a node that had missed a ticket echoed a vertex of its own in the middle of a term, so the bare quorum had to time out. But the first seals after the storm had all waited it out, and **two of them were taken for overwork**,
which made the timeouts about four times as long. The nodes timed out only when those samples expired, 4 s after the last seal. That rule is older than the third fix.

Of the seals that have waited out one outage, only the first now counts that wait. With that change alone, at those commits, the two seeds take 3.4 and 2.7 s, and the slowest of the 300 takes 2.8 s. The test is `seals_that_waited_out_one_outage_do_not_lengthen_the_waits`.
A liar gains nothing, since 4 s without a seal had already cleared the samples. To halve the wait of any lane in which a peer has echoed otherwise took the second seed only to 3.9 s, and was not kept, since a liar could bring it about.

That reader also ran honest valleys with a fifth lost, in which one author paused and two died, beside `ad12451`: six seeds of 100 nodes, two of 300 and one of 1,000, for 6 s each. Neither program dismissed more than those three authors, and the p99 was the same, at 0.45 to 0.63 s.
At `56bc283`, `far-ouster` missed in 5 of 48 seeds and `late` liars in 32 of 48, which is no more often than before the third fix. `flood-at-once` missed in 4 of 16 with the first vertices' extra parity and in 2 without, with worst cases of 4.0 and 3.8 s. That is too few seeds to tell them apart.
With the quick answer to a rival and the sign of a split both switched off, 16 seeds each of `equivocate`, `twin` and `small-sniper` missed 1, 3 and 0 times, against 1, 4 and 0.
`poor-ticket-shown-too-late` and `ticket-shown-early` were planted by hand, and their tests failed.

A third reader ran the change about seals on a large backlog, beside `ad12451`: 64 simulated nodes and 4,000 gauges at 15% loss, with an outage of 30 s that left 60,000 readings waiting. In two seeds every datagram was lost, and in one half the valley was cut off.
Both programs saved every reading, had cleared the backlog 6 s after the outage, and were back under 0.7 s at p99 after 8 s. On the way the new one was up to 4,600 readings behind, which is about a third of a second. Other changes lie between the two programs too.

### Liars against the early answer and the sign of a split

A fourth reader wrote trial liars for those two rules. Each votes to dismiss every correct author, as `oust` does. It also shows its ticket as soon as it learns of a term, however poor, and sends every correct node an echo of a vertex that does not exist, in every round.
An author was paused for 1.5 s every 3 s, six times, to bring elections about, and a fifth was lost. Four valleys ran in 16 seeds each: seven nodes with one liar or two, and 13 with three, on round trips of 60 to 140 ms, and seven with one liar on 200 to 260 ms.

| Liars, in 64 runs | Dismissals; runs that missed, with both rules | The same with neither |
|---|--:|--:|
| `oust` alone | 374; 0 | not run |
| With the ticket for all, and the false echoes | 339; 0 | 337; 0 |
| The same, but voting too, so that slow correct nodes are in few certificates | 338; 0 | 338; 0 |
| With the ticket for one node alone, and the false echoes | 343; 1 | 342; 2 |

So **neither rule let them dismiss a correct author, or stall the valley.** The dismissals are about the six of each run that the pauses explain.
The ticket for one node alone does some harm on the long round trips, with or without the rules. In 96 seeds with no false echoes, 2 missed either way, where none did with `oust` alone. The worst took 3.4 s with the rules and 5.9 s without,
and with the false echoes 5.2 and 7.0 s. Those seeds were not traced, and the trial liars were not kept. It is a rarer form of [the miss with pauses beside a liar](bug-t5-long-round-trips.md#the-second-fix).
The liar `whisper` was written anew for the expected failure `known_issue_a_liar_that_shows_its_ticket_to_one_node_delays_no_reading`, and only that test has it. With 30 gauges, 3 of 255 seeds missed, at 4.3 to 6.8 s, and none with `oust` alone.
No trial liar aimed at the winner that an early ticket draws out. By reading, `is_split` can be brought about by liars only at a node that also takes a correct peer for inactive, and a dismissal needs a quorum's timeout votes, or nearly.

## What is left

`deadly-squall` is still an expected failure. In the seeds that were traced, vertices took several round trips to spread at a fifth lost, from authors whose rates were still those of the dry spell.
`squall` itself was not run again on 100 real nodes, where one seed of three had taken 3.7 s.
