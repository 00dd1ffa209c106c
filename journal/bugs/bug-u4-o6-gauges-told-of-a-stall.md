# U4, O6. A gauge that was told of a stall asked one node at a time, ever later

Status: fixed by [the door](../decisions/the-door.md), which replaced the panel below. `no_betrayed_sensor_is_late_after_a_stall` now passes, and the panel's own test went with it.

## How it showed

A third of 49 simulated nodes were cut off, and every 6 s it was another third. The log never stopped for a second, but the worst stretch had a p99 of 4.9 s. Under the worst liars, single readings waited 33 s.

| | Before | After |
|---|--:|--:|
| 30 s of those cuts, 7 seeds: p99s over 3 s; the longest wait | 4; 6.1 s | none; 1.9 s |
| 30,000 scripted gauges whose node and a third of the rest lie: waits over 15 s; the longest | 47; 30 s | 4; 18 s |

Neither was run on real nodes.

## The cause

Nodes that are cut off call the log stalled, as liars can. A gauge that trusted its node then asked one more at about 0.5, 1.3, 2.9, 5.3, 8.5 and 12.5 s, and each was as bad one time in three.

## The fix

Nodes are drawn from each third of the roster in turn, the farthest first, so the first draw leaves any stretch of f neighbours. From the sixth hedge on, a gauge asks four nodes at a time.

That left scattered liars: one betrayed gauge in 27 waited over 5 s, and one in 243 about 13 s. More copies would add to a stalled log's work, and three helpers that lie look just like a stall.
But a gauge can ask about the log without giving it work. It asks a panel of eight nodes for their lag, at the new path `/v1/lag` (`policy/survey.rs`): half when a reading is 1.7 s old, half at 2.1 s, and then one each second, eight times.
Each that says that the log is moving becomes a helper, until more than f nodes are in use. In a true stall no correct node says so. A liar that says so draws a copy only to itself, and takes no other's place.

The Python client asked one node at a time, and gave each 4 s, so that one censor made a reading late. It now gives the entry to a second node after 0.9 s, and after 1.5 s to up to seven more if they say that the log is moving (`hedges.py`).

## The test

`a_sensor_soon_finds_its_way_out_of_a_stretch_that_is_cut_off` and `a_sensor_that_is_told_of_a_stall_asks_a_dozen_nodes_within_twenty_seconds`. `mutants/timing.toml` takes out each part.
`a_betrayed_sensor_is_served_in_time_though_liars_are_scattered` was an expected failure. `liars_cannot_hide_the_end_of_a_stall` has a true stall first.
`however_long_a_stall_lasts_the_same_eight_nodes_are_asked_for_their_lag_twice` limits the questions. Python's tests are `test_liars_in_a_row_do_not_hold_an_entry_up` and `test_a_slow_log_gets_one_copy_of_an_entry`.

## Attempts to break it

By reading, liars that fill the farthest third get the first draw for certain, but then never the second. In a true outage the wider hedges add copies. After 30 s without a quorum, 22 nodes with 600 gauges resumed in 2.0 s and drained in 1.0 s, in four seeds, as they did at `01c2cc0`.

`no_mix_of_lies_about_the_lag_makes_a_betrayed_sensor_late` has a third lie, the gauge's own node among them, with 20% loss. None, half or all of them call the log stalled. None of its 1,800 gauges had a late reading.

The first form added helpers though more than f nodes had the reading already. Four nodes on thin links, with 4,000 gauges at once, were then late in 5 seeds of 16, against 2 before. With that limit they are late in 4 of 40, as before.

`stalled-homes` on 13 simulated nodes had a longest wait of 2.1 s in 18 seeds, against 3.1 s before. Ten real nodes were paused for 5 s, and three then censored. The longest wait in three runs was 2.4 s, against 3.0 s.

**A second reader (a model) found that a true stall used the panel up.** All eight were asked at 1.7 s and at 2.1 s, and never again. If the log was stalled then, liars could hide that it had gone on.
After a stall of 2.2 s, 31 betrayed gauges of 900 waited over 3 s more, and one 11 s. The same 16 questions are now spread over 10 s. That leaves 2 of 900, with 3.5 s at worst, and none after seven other stalls of 1.8 to 10 s.

**The panel had also loosened two older tests,** since the scripted world did not count its questions as requests. With them counted, `a_third_lying_stays_within_the_promise` failed, with 2.53 requests a reading against its limit of 2.5.
They are counted again, and that test passes as it was written, with 2.49, since only half the panel is asked at first. No panel fits into the four requests a stall of `stalls_bring_few_copies_and_cost_no_sensor_its_home`.
So that test alone now holds only requests with entries to its old limit, and has a limit of its own for the questions. That is a cost of this fix.

The Python client had the same hole, since it asked each helper for its lag once. It now asks again every 1.5 s, and `test_liars_cannot_hide_the_end_of_a_stall` fails without that.
`test_a_slow_log_gets_one_copy_of_an_entry` sets that pause to a minute, so that it still counts one round. Among seven real nodes, with its own node or the next too paused, a reading took 0.9 to 1.7 s in six tries.
Among nodes of `ad12451`, which have no `/v1/lag`, two paused nodes cost it 10 s.

The panel's connections were measured on 22 real nodes, with 800 gauges that each had their own, and no quorum for 20 s. A node then had 612 connections with the panel, and 509 without.
The largest took 44 and 45 MB, and the readings drained in 4.5 and 4.6 s. With `limits.connections` at 400, the nodes closed 6,741 connections against 2,821, and the readings drained in 2.8 s against 5.4 s. Each is one run, and all readings were saved.
With 4,000 such gauges a node reached its `limits.memory_mb` at about 1,900 connections, with the panel or without, and took at most 86 MB. Those runs had not drained 24 s after the stall, nor had one of ten nodes at `ad12451`.
All shared three cores of a busy machine with their gauges, so they do not show how such a valley recovers on machines of its own.

A third reader looked for a livelock there, and found none while the processor had room. Four real nodes had no quorum for 20 s, and each gauge had its own connections and reported every 8 s. Each row is one run, but for the third, which is two.

| Gauges | `limits.memory_mb`, `limits.connections` | The backlog drained in |
|--:|---|---|
| 400 | 80, 205 | 3.0 s |
| 400 | 11, 205 | 7.1 s |
| 1,600 | 24, 2,048 | 12 and 26 s |
| 1,600 | 80, 2,048 | 3.6 s |
| 4,000 | 80, 2,048 | Not within 68 s |
| 4,000 | 400, 8,192 | Not within 32 s, though no connection was closed |

In the first four rows the nodes reached a limit and closed hundreds or thousands of honest connections. All readings were saved, and the p99 then fell to under 0.2 s. A node keeps the entries of a connection that it closes.
The last two shared three full cores with their gauges and with other work, and failed with or without the limits, which points to a lack of processor, as in [T12](bug-t12-too-few-cores.md).
With a reading every 20 s, the rate of the 1,600, they had not drained within 48 s either, and each node still closed about 450 connections a second. So the load that lasts is the gauges' retries. All gauges ran on one thread, which may itself have been the limit.
Closing also slows the recovery, since gauges connect again at once. [T18](bug-t18-retries-after-a-stall.md) has later runs on idle cores, and the test.

**A third reader tried stalls that outlast the panel's 10 s,** with 300 betrayed gauges for each of 13 lengths from 1.8 to 60 s. After stalls of 11 s and more none was late, since by then the wider hedges have given a correct node the reading.
After 2.2, 2.5 and 3.2 s one gauge was late each time, and after 10.2 s three were, with 3.6 s at worst.

**That reader found that the Python client never asked a helper again whose request had ended,** as each does after 4 s of a stall. Among four nodes a liar could then hold the receipt back for the client's whole patience, once its turn came.
The helpers and the first node are now asked for their lag again 1.5 s after any failure. `test_a_node_whose_request_ended_in_a_stall_is_asked_again` fails without that.

The third reader's verdicts on the tests that were changed since `ad12451`:

- `a_third_lying_stays_within_the_promise` has its old text, and the questions count toward its limit. It is as strict.
- `a_betrayed_sensor_is_served_in_time_though_liars_are_scattered` has its old assertion, workload and seeds. That assertion allows 3 late gauges of 300, so it does not show that none is late.
- `stalls_bring_few_copies_and_cost_no_sensor_its_home` has its old workload and seeds, and is as strict on requests with entries, which were the only kind. It is looser on all requests together: a stall may have 11 to 15, where it had 4.
  That is accepted as the cost of this fix, since a question gives the log no work, and the questions have a limit of their own.
- `test_a_slow_log_gets_one_copy_of_an_entry` is newer than `ad12451`. Its assertion is unchanged, but with the pause at a minute it sees only the first round of questions. It is as strict on that round, and sets no limit on later ones.

A further reader counted the Python client's requests for 4 to 5 s, among 4 and 25 nodes that answered at once with no receipt, with nonsense or with a high lag, while its own node did so too or held the request.
There was no tight loop. The most was 72 requests in 4 s in all and 14 to one node, and none came after the call had ended.

## What it cost

In a stall of more than 10 s, a gauge asks up to four times as many nodes. In one of over 1.7 s it makes up to 16 small requests, and keeps connections to up to eight more nodes, always the same.
A node that is not upgraded answers those with 404, and is passed over.
The Python client asks each of up to nine nodes every 1.5 s, for as long as a stall lasts.

## What is left

After its first two rounds the panel is asked one node a second, so a few liars in a row in it can hide the end of a stall. Up to one betrayed gauge in 100 then waits 3.2 to 3.6 s more.
`known_issue_no_betrayed_sensor_is_late_after_a_stall` shows that. More questions would shorten it, but the tests' limits on requests leave no room for them, and no such mend was tried.

The panel is a sample once f is over 7. If a third of a large valley lie, it has only liars for one gauge in 6,561. That gauge is then served as before, so that a reading is late for fewer than one betrayed gauge in 50,000.
`known_issue_no_betrayed_sensor_is_late_if_its_whole_panel_lies` shows such gauges.
