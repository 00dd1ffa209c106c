# G35. Radio gauges' retries keep a busy valley slow

Status: partly fixed.

## How it showed

A second reader of [G32's hedges](bug-g32-slow-radio-links.md) overloaded simulated valleys. Four nodes at 46 times a server's processor time serve 1,000 radio gauges with a p99 of 1.5 s.
After a pause of 3 s, the p50 stayed near 9 s for as long as the run lasted. At 44 times that was two minutes, and `65501da` did the same. Wired gauges were timely again within 50 s. Nothing was lost.

Hedges made it easier to get there. At 60 times, on links of 300 ms, the p50 was 1.8 s without them and 8.4 s with them, with no pause at all.

## The cause

A gauge leaves a node that has no receipt after 0.6 s, and sends a copy of each further request to one more node. Once seals take longer than that, all gauges do so, and every node has to take every reading from its gauge.
That work keeps the seals slow. With the copies taken out, the same valley recovered, with hedges or without.

Each settled reading paid for a round of hedges, however late it was. And hedges did not end after 6 s, as the guide said: a reading of any age had one round when it became the oldest.

## The fix

- A gauge sends no such copies while its last three readings have each taken over 1.5 s. It still goes from node to node, so one quick reading from a correct node brings them back.
- A late reading pays for only a quarter of a round.
- A reading that is 6 s old when it becomes the oldest is not hedged.

Those three left the valley where the copies come and go, with a p99 of 3 to 10 s. And they caused a new bug: just after a slow spell, five censors in a row delayed a reading by 9 s.
A gauge cannot tell a slow valley from liars, but a correct node knows which it is. So the choice has moved to the nodes:

- Copies and hedges are marked as spare. A node refuses those unchecked while its lag is over 0.9 s and other requests wait.
- So a gauge can afford to ask enough nodes about every late reading. Hedges need not be paid for until those that have answered outnumber a third of the list.
  On a thin link, which may have no hedges, the copies go on until a third of the list has been left.
- If its readings are slow and all that answered have refused, the gauge stays with its node and asks that again, so that one node works on each reading. One node that takes the hedge ends that, and so does a reading that is late for it.

## The test

In `crates/firmware/tests/firmware/link.rs`, these fail without the fix: `in_a_slow_valley_a_gauge_that_looks_for_a_node_soon_sends_no_more_copies`,
`where_hedges_save_no_reading_in_time_few_are_made` and `a_reading_that_is_twice_too_late_when_its_turn_comes_is_not_hedged`.

`after_a_slow_spell_five_liars_in_a_row_delay_no_receipt_by_over_3_s` was an expected failure, and so was the simulator's `radio_gauges_let_slow_processors_recover_from_a_pause`, with its 31 seeds.
New are `in_a_valley_that_says_that_it_is_slow_one_node_works_on_each_reading`, `liars_cannot_make_a_gauge_wait_for_a_valley_that_is_slow_no_longer`, `a_valley_that_stays_slow_does_not_excuse_a_liar_for_long`,
and the node's `a_spare_copy_of_a_new_entry_is_refused_only_while_requests_wait_for_a_slow_log`.

## Attempts to break it

### The first three mends

These are p50s of the last 12 s of simulated runs with 1,000 gauges and 20% loss on their links, after a pause of 3 s. The middle column has the last two mends and not the first.

| Valley | `65501da` | Hedges and copies | All three |
|---|--:|--:|--:|
| 4 nodes, 42 times as slow | 0.6 s | 5.8 s | 0.6 s |
| 44 times, in three seeds | 4.7 to 7.5 s | 8.2 to 9.7 s | 0.8 to 1.6 s |
| 46 times | 9.9 s | 11.6 s | 1.1 s |
| 50 times | 13.0 s | 17.5 s | 9.1 s |
| 60 times, on links of 300 ms | 1.7 s | 8.7 s | 3.1 s |
| 7 nodes on 2 Mbit/s, in five seeds | 0.4 to 8.3 s | 1.8 to 10.2 s | 0.5 to 13.6 s |

Liars gain little from the missing copies. With 5 of 16 nodes censoring, the p99 after an outage was 1.6 to 2.0 s in twelve seeds, where it was 1.5 to 2.4 s. At five readings a second it stayed at 1.8 to 2.1 s.
The two mends to hedges left G32's slow links as they were in 18 seeds. With all three, twelve seeds of a slow link among censors had a p99 of 2.6 to 2.7 s, as before. None of this was run on real nodes.

[K4's and G17's searches](bug-g17-lost-spool.md#attempts-to-break-it) were run again. In 480 runs no reading was falsely called saved or dropped, and no gauge was stuck. Five runs doubled readings, each after the spool was set back at least twice.

A further reader put five scripted liars in a row among 16 nodes, of seven kinds, with 20% loss. By themselves they gained next to nothing from the fix. But after a spell of seals that took 1.5 s, the hedges are used up and the copies are off.
Censors then made 12 readings of 100 late, the worst taking 9 s, and 96 at five readings a second. Without the fix none was late. To go on with the copies for the first f nodes ended that, but brought this bug back:
16 simulated nodes at 58 times had a p50 of 5.5 s after the pause, against 1.6 s with the fix and 6.3 s without. So that was dropped, and the fix is kept, since that lateness lasts and this one passes.

The fix had also raised the limit of `an_outage_brings_no_storm_and_the_backlog_follows` from 60 requests to 480, for no reason that was given. It is 60 again, and the test passes.

### Spare requests

These are the ranges of three or four simulated seeds, with 20% loss on the gauges' links. The first four are p99s from 30 s after a pause of 3 s, with 1,000 gauges. The last two have 200 gauges and no pause.

| Valley | `ad12451` | Now |
|---|--:|--:|
| 4 nodes, 46 times as slow | 10.2 to 11.6 s | 1.4 to 1.5 s |
| The same, on links of 300 ms | 2.0 to 2.2 s | 2.0 to 2.1 s |
| 16 nodes, 58 times | 1.8 to 6.5 s | 1.9 to 2.1 s |
| 7 nodes on 2 Mbit/s | 1.4 s | 1.4 s |
| 16 nodes that are 220 ms apart | 2.9 to 3.2 s | 2.5 to 2.6 s |
| The same, and five begin to censor | 5.2 to 7.0 s | 2.9 to 4.8 s |

The first four were run before the limit on a node's time below. In the last two the gauges' `answer_wait` is too short for any node but the nearest.
In 18 seeds each, slow links, censors on quick and on slow links, and `radio-outage` had the p99 and the bytes that they had before.
Ten real nodes were paused for 5 s under 150 radio gauges, and three then censored. In three runs the p99 was 1.6 to 1.7 s, against 1.5 to 1.9 s before, and the longest wait 2.2 s, against 3.7 s. Real nodes were not overloaded.

- **An idle node's lag is that of its last round,** however long ago. Such nodes would have refused hedges in a valley that was quick again. So a node refuses only while other requests wait.
- **A censor was excused for 7.5 s** in the first form, in a valley that stayed slow, and three readings were late by it. A node now has half as long again as readings have lately taken.
- Four nodes at 50 times were still draining 35 s after the pause in most seeds, with a p50 of 0.8 to 6.6 s. Wired gauges had 7.2 to 8.4 s then, so that is not the radio gauges' doing.

### A liar that makes long waits usual

**A second reader of the spare requests found that one liar among four could hold a gauge for good.** Seals took 1 s, so correct nodes refused hedges, though they would have been in time. The liar gave each receipt a little later than the last.
Its own waits were what the gauge took for usual, so it was always excused. Then 48 readings of 60 were late, and the worst case had waits of 6.8 s. At `ad12451` none was late.

A node is now no longer excused once a reading has been late that was taken after it began to serve the gauge. So the liar makes one reading late, by up to 0.7 s in those cases, and is left.
At first that was forgotten when another node had served, and the liar made a reading late each time that the gauge came back to it. Now it is forgotten only when more nodes have been late than may lie, or at a restart.
`a_liar_cannot_hold_a_gauge_by_making_long_waits_usual` fails without either part. Four simulated nodes at 46 times still recover from the pause, with a p99 of 1.4 to 1.6 s in four seeds.
At 48 times, two seeds of four were still late 30 s after it, with up to 4.1 s. Without this mend one was, with 4.2 s.

That reader ran [K4's and G17's searches](bug-g17-lost-spool.md#attempts-to-break-it) again, with nodes that refuse spare copies, thin links, seven nodes and backlogs added. In 1,400 runs no reading was falsely called saved or dropped, and no gauge was stuck.
Of the 600 that set the spool back, 17 doubled readings, against 13 at `ad12451`. Each had set it back at least twice. The tests that were expected failures have their old assertions, and the scripted world is as before at its defaults.

### Liars that leave the late receipt to another

**A third reader found that liars could still hold a gauge for good,** since only the node that served a late reading was blamed, and not for its first.
Five liars among 16 gave the receipts by turns, through the hedges. With seals of 1 s, 66 readings of 98 waited 3 to 5 s. One liar among four could also make long waits usual, and then leave the receipt to a correct node, at each visit.

The blame now falls on the first node that was excused for the reading, whoever serves it, and on no new node if a suspect had it first. Only the readings that waited at the last blame are passed over.
Of 60 readings, the five liars now make 7 late where they made 26, and the one liar 2 where it made 6. The tests are `liars_cannot_hold_a_gauge_by_turns` and `a_liar_that_leaves_its_late_readings_to_others_is_not_excused_again`.
To blame every node that was excused, or the first to acknowledge, was no better on the whole.

Four simulated nodes at 46 times recover from the pause in all of six seeds, with a p99 of 1.4 to 1.7 s. At 48 times 12 seeds of 18 were still late 30 s after it, against 10 before this mend.
Correct scripted nodes that take 2.5 to 5 s are given as many entries as before, and the gauge is timely from its first reading after they are quick again.

That reader also checked the firmware's tests against `ad12451`. The five that were expected failures have their old assertions, workloads and seeds, and no other test's limit has changed. The scripted world's new parts are off by default.

A further reader put the liars at other places in the list, in a row and scattered, among 4, 7 and 16 nodes. Each of 96 runs had 200 readings with seals of 1 s, and half began with a slow spell. Every reading was saved.
Liars that creep, leave the receipt to a correct node or only make excuses made at most 5 late. Five that take turns among 16 made 18 late in their worst run, 16 of them in its second half, and a reading waited 8.8 s at worst.
That is more than the two for each liar that the test allows at the head of the list.

**They can keep it up.** Over 600 readings of that run they made 33 late. The gauge forgot no suspect, but it took 575 s to suspect all five, since a liar is not blamed for a reading that a suspect had first. The waits of over 4 s all came by then.
After that no liar was excused, and 14 of the last 360 readings were still late, with up to 3.9 s. By reading, seals take longer than the 0.6 s that a node is given, so the gauge goes round its list and comes to the five in a row. Correct nodes refuse the hedges that would pass them.

Two mends were tried on that run. With no excuses at all, 6 readings were late, with 3.6 s at worst. With hedges that are not marked as spare, none was. But each takes out a part of this fix, and gives a slow valley more work.

## What it cost

The gauge takes 4,904 bytes, where it took 4,504, so C code must be built again with the new header. There is one more elective option, which nodes that are not upgraded ignore.
Where seals take over 1.5 s, a reading takes a third to a half more bytes on its link, for the hedges that are refused. If a gauge's node begins to censor in such a valley, one reading waits about two and a half times as long as the others.

## What is left

**What follows came with this fix, which is kept because the old bug was worse.** That needed no liar: a pause of 3 s left all 1,000 radio gauges of a busy valley with a p99 of 10 s or more, for as long as the run lasted.
This needs both liars and a log that lags by over 0.9 s. It makes some of a gauge's readings late, and ends when the log is quick again. Neither loses a reading.

Where correct nodes take 1.4 to 1.7 s for a seal, they make readings late now and then too. The gauge then forgets its suspects, and liars are excused again.
One liar among four made 11 readings of 60 late there, with 7.7 s at worst, and five among 16 made 31. With no excuses at all that was none and 12, but then every node works on each reading of a slow valley.
Each liar can also make a reading or two late once where seals take 1 s, with up to 6.6 s. By reading, six liars in a list of over 18 can make the gauge forget by themselves, since it has 16 bits for its suspects.
`known_issue_where_seals_take_half_the_promised_time_a_liar_makes_no_reading_late` shows the first case, and `known_issue_five_liars_that_take_turns_make_no_reading_late` the run with a wait of 8.8 s.

With no liar, nodes that are 48 times as slow as a server can still be late 30 s after a pause, as `known_issue_radio_gauges_let_still_slower_processors_recover_within_30_s_of_a_pause` shows.
In two seeds the p99 from then on was 5.0 and 8.2 s, and both passed with no pause. From 50 s after it, all of 31 seeds were timely.
