# N1. A node that was paused or cut off said `healthy`, and answered from its old log, all through its catch-up

Status: fixed.

## How it showed

After a pause, a node on a link of 10 Mbit/s said `healthy` for the 115 s that it took to fetch 400,000 readings. `/readyz` was 200, it gave a last number of 3 for a sensor that was at 402, and 404 for saved readings.
A node that was still cut off gave such answers for as long as the cut lasted, even while it said `stale`.

## The cause

A node that had once reached `Serving` never left it, and the first new seal that it heard of ended its stall, however far behind its log was. And no answer depended on how old the log was.

## The fix

A node is `catching_up`, and answers clients with 503, once its log is 5 s behind a seal that it knows. That is judged by the clock, and also by the missing rounds at the valley's pace, so that a long gap shows at once.
The time of a pause counts too, and that of a stall which the valley turns out not to have shared.
Missing rounds with no entries do not count. It serves again when it is within 1 s, or has kept within 5 s for 10 s. Voting is not touched.

After a pause, no seal counts as progress until a peer has answered a new probe, since old seals wait at the socket. And the status is taken after the node's step, not between its input and its step.
Each seal that the log lacks has its own clock. With one clock for the oldest alone, a node that fetched slowly served until it was nearly 10 s behind.

**An answer that tells where the log ends needs a log that holds all that the valley had sealed when the request came.** Those are last numbers, over CoAP too, lists of newest readings, empty pages and 404s. All else is proven, or promises nothing, and is served as before.

- Only a *poll* dates the log. After a request has come, the node sends its peers a new nonce, and each names the newest round whose seal it has voted for or seen. Once the log has reached the rounds of a quorum, it is as new as the nonce.
  A seal that existed by then was signed by a quorum, which shares a correct node with the one that answered, and that node named the seal's round or a later one. Neither liars nor delays enter into that.
  Peers that have lost their journals, or have yet to rejoin, do not count. Nor does a liar that names too high a round, so the 2f+1 correct nodes are enough.
- The poll is the hello of a starting node, with marks that no such node sends, so no message is new. By reading, an older program answers it with the highest round that it has entered, which is safe and a little slower.
- A poll serves only the requests that came before it began, so no limit of age is left. All that wait share the next. Polls are 50 ms apart for each peer, and 2 s at most, so strangers cause 20 hellos a second, or one poll in 2 s among more than 41 nodes.
- A client waits for 3 s, or 5 s if the log moves, and besides for that pause and four round trips. All share the wait while there is no news, so a node that is cut off soon refuses at once. A poll that is overdue has the node call a round.
- CoAP's `/l` waits as long. The node acknowledges its copies meanwhile, by which the firmware already tells a node that is at work from a dead one, and gives the next more time.
- A page with entries waits for nothing, and so always says `Tidewatch-May-Be-Old`.
- In an outage of the whole valley the old log is right, and all that readers have. They get it with `Cache-Control: max-stale`. The page sends that, since its banner tells of the outage.
  So do the Rust reader and Python, which never go by one node's word on the end, and `tidewatch audit`.

## The test

`a_node_that_has_just_been_cut_off_gives_no_old_last_number` was the last expected failure. It demanded a log that counts as 5 s old after a cut of 3 s, and no age is good enough any more. It now demands, after cuts of 1 ms and 3 s, that the log
not count as current for a request until peers have answered a later poll. In the node's tests the helper `cut_off` leaves the log current until the very moment of the cut, where it used to age it by 5 s.
`a_poll_that_is_under_way_…` and `clients_cause_20_hellos_…` test the sharing and the pace, and `a_gauge_is_told_…` and `requests_for_a_last_entry_…` test `/l`. The tests of the earlier forms follow.

In the node's tests, `a_node_whose_log_may_be_old_…` asks every path over HTTP and CoAP, and `a_node_answers_from_what_it_has_logged_while_the_client_waited` is the honest case.
In `fetches.rs`, `a_node_that_hears_no_seal_gives_no_old_last_number` was the expected failure. It demanded that the node leave `Serving` within 10 s, which would refuse proven entries and new readings too.
It now demands that the log count as old within 5 s, of a cut or of a pause. `a_seal_that_comes_while_an_earlier_one_is_owed_counts_from_then` tests the clocks.

`a_peer_that_is_cut_off_too_cannot_make_an_old_log_current` was the second expected failure, and keeps its history and assertion. `polls.rs` has old seals that come one by one, held and replayed answers, liars that name a round to come,
15 lost tries, a log that stays 2 s behind, and the traffic. `a_bare_quorum_of_a_thousand_nodes_…` runs the poll alone, with 333 nodes dead, 20% loss each way and a round trip of 100 ms: 20 polls took 1.0 to 1.7 s.
Four tests had asserted that seals alone make a log current, which was the bug, and now poll as well: the helper `current`, `seals_after_a_cut_…` (which was `one_seal_after_a_cut_…`), `seals_whose_entries_the_log_lacks_…` and `a_poll_and_the_seal_of_the_round_…` in `rests.rs`.

In `fetches.rs`: `a_node_that_has_fallen_far_behind_…`, `…_is_a_moment_behind_…`, `…_cannot_get_the_entries_of_a_few_rounds_…`, `…_hovers_behind_the_valley_does_not_flap` `…_comes_back_from_a_pause_or_a_cut_…` and `seals_that_waited_out_a_pause_…`.
In the node's tests, `the_status_is_never_of_an_engine_that_has_yet_to_act_on_its_input`. Each failed with its part of the fix taken out. The first case was run again, on loopback: the node answered 503 until it was level.

## Attempts to break it

The first form of the fix counted only rounds, 16 to 64 of them. A second reader (a model) and the black-box check found these, which are all mended.

- That is 1.3 s in a small valley, so a node that had only hiccuped refused readings. The check saw such refusals last 0.03 to 0.8 s.
- In a quiet valley it is minutes, and a node that could not get a few rounds' entries stayed `healthy`.
- A node that hovered at the limit would flap.
- A node that woke took the seals at its socket for new ones, and was `healthy` on a log 10 to 18 s old: for 5 s, if it then heard nothing more.
- In the first case, one status still said `healthy` beside a log of 2,407 entries out of 102,000. It was taken before the step.
- With all that mended, the check still saw one 200 on a log 18 s old. By reading, a step that reached an old seal did not look at the gap to the newest. And rounds that are slower than the pace made a long absence look short.

The check's plan of pauses, cuts and thin links then passed, once on four nodes and once on seven.

A second reader then paused a simulated node whose round trips took 1.1 to 1.6 s. It had served before the pause, and never did again, since it could not get within 1 s. Keeping within 5 s for 10 s is now enough, and in five such
runs of six it served again 11 to 15 s after its first new seal. `a_node_on_a_long_link_serves_again_…` fails without that. With more loss, or a downlink that the load nearly fills, such a node can go on refusing.
A trace of two showed that they were rightly refusing: their fetches took up to 11 s each. `01c2cc0` served readings as late in some seeds, which is [T16](bug-t16-seen-late.md).

No node wrongly stopped serving in `hamlet`, `rising-hamlet`, `stale-quorum`, `satellite-one`, `small-lurk` or `small-siege`. The whole of `catch-up` passed before that last change, with a catch-up of 25.3 s and a worst p99 of 330 ms,
against 25.2 s and 331 ms at `01c2cc0`.

A third reader stepped the rule alone through 5,000 random histories of two minutes. No node came back over 1 s behind without 10 s away, nor over 5 s behind. But one that was serving could fall 9.8 s behind, which led to a clock for each seal.

The rule for old logs was run on four real nodes, beside `65501da`. A node was cut off by a packet filter, and a reading was saved. The old program gave the old last number and a 404 throughout. The new one gave the old number for 5 s, then 503,
and still served its receipt. It gave the new number within 2 s of the cut's end. A request that had waited at a paused node got the old number from the old program, and the new one from the new. After a rest of 7 s an answer took 27 ms.
The outside check's plan `behind` then passed once on four nodes, with 66 such refusals.
`without_a_quorum_nothing_is_saved_and_the_node_says_so` had asked a stale node for a last number. It now demands a 503 for that, and the same number with `max-stale`.

At that time a seal dated the log, to the arrival of the seal before or to when the node entered its round. A fourth reader tried that rule with real nodes, and found these.

- **One honest peer could make an old log pass for current,** which led to the poll. Three of ten nodes were cut off a second apart. The first then heard the second again, and for 1.5 s gave a last number of 2, where 6 had been saved over 10 s before.
- The demo's page got 503 for its levels once the valley was cut, since the demo passed on no header. `test_the_controls_harm_the_valley_…` now asks for them in the cut.
- A reader that waited at the end of an old log got 503, though its entry had come meanwhile. It now gets the entry at once: `a_reader_that_waits_at_the_end_of_an_old_log_…`.
- A request's wait began anew whenever the log's date moved on, so a scripted node that stayed just 5 s behind never answered. Each request now has one deadline: `a_node_that_stays_behind_refuses_…`.

These held. On four resting nodes at 20% loss, readers without `max-stale` polled the log's end for 18 readings from the `submit` of `01c2cc0`. None was refused, and each saw each reading within 0.1 s of a reader with that header.
After three outages and four cuts of one node, in which a request had been refused, the next was answered within 50 ms. A stranger that asked all of 13 resting nodes for last numbers caused 6 rounds in 20 s, and one that asked for the status 13.
By reading, the Rust reader and Python send what they sent before but for the header, and so get the answers that they got before. Firmware and crowds of waiting requests were not tried.
With the mends, the outside check's plans `behind` and `lull` passed once each on four nodes with slow disks, the first with 58 such refusals.

That reader also checked the tests that were changed with the fix.

- `a_node_that_hears_no_seal_…` was wrong: it took leaving `Serving` for giving no last number, and a node that did so in an outage would refuse proven entries and new readings, which are promised.
  Its replacement was laxer in two ways, both mended. It had dropped the old history, which it has again. And the node's tests aged the log by 10 s, so any limit below that would have passed them. They now age it by 5.001 s.
- `without_a_quorum_nothing_is_saved_…` demanded an answer that a node cannot know to be right, since its own cut looks the same. The new one is as strict: it demands the same 0 of the same log, and the refusal too.
- The quiet audit and the drills' readers are as strict. With the header a node treats their requests just as it did before the fix, so workload, limits and checks are the same, and without it the valley would not rest.
  No scenario was changed. But they say nothing of readers without the header at rest, for which the outside check's plan `rest` now has two stages.

A fifth reader went through the mends for the waiting reader and for the one deadline, by reading and with their tests, and found no fault. The wait ends early only if the seal that is returned covers what was asked for.
Under the poll, though, their shared wait would have refused the first client after an outage at once, since seals no longer end the doubt. A new seal now begins a new wait: `a_refusal_in_an_outage_…`.

That reader built the poll, and set aside two cheaper kinds of evidence.

- *The node's own vote in a seal* shows when that copy of the seal was made, and not that the valley had no later one. Whoever holds the other votes can add it at any time.
- *A sample of peers* cannot tell the cases apart. Up to 2f nodes can be liars or behind while the valley goes on, and only 2f+1 need answer when all is well.

The poll was run on real nodes, on loopback with no added delay.

- In the case of the ten nodes, the first answered 503 while it heard only the second, and never gave an old number. It gave the true 6 for a while, after a moment in which the filter was being changed.
- On four resting nodes at 20% loss, none of 8,277 requests was refused, and the slowest took 0.1 s.
- Under load at 20% loss, readers asked so seldom that each needed a new poll. On 13 nodes none of 107 was refused, and the slowest waited 0.21 s. On ten nodes with three dead none of 55 was, and the slowest waited 0.6 s.
  On 40 nodes with 13 dead none of 217 was, and the slowest waited 1.0 s.
- After each outage of four nodes, and each cut of one, in which a request had been refused, the next was answered.
- The outside check's plan `behind` passed three times on four nodes. The last run, with the minute of polls for a gauge, had 61 such refusals.

A second reader of the poll checked its argument and tried the following, and found no old answer and no lasting refusal.

- **Liars.** Two of seven that name the last round of all, in every poll, are left out each time: `liars_that_name_the_last_round_…`. By reading, liars that name a round which the node has entered make it wait for that round's seal, which it calls for.
  The argument counts a node that has rejoined from an old disk as remembering its votes up to the height that it was told. That case was only read.
- **A log 4.5 s behind** is current for a moment in every 2 s, which is within a reader's wait: `a_log_that_stays_nearly_5_s_behind_…`.
- **A stranger that asks every node.** In a scratch build of the simulator every node polled all the time, in 21 scenarios of up to 100 nodes. The only refusals were two in the stall of `needed-laggard`.
  Four known issues failed as they do without polls, and `idle` sent 8 kB/s a node, over its limit of 3. Among 400 idle nodes it was 23 kB/s. The other 16 passed.
  With `bare-quorum` cut down to 100 nodes and 30 s, only liars refused, but that run was stopped before its verdict. Runs of `survivors` with 300 and 1,000 nodes were stopped too, and show nothing.
  By arithmetic, the answers to such polls can take about half of what a peer may have in short replies, among 1,000 nodes on 10 Mbit/s.
- **`/l` on long links.** A script asked four real nodes in turn, as a gauge does, with all links between the nodes delayed, in seven runs. With a round trip of 0.6 s and 20% loss the first node always answered.
  With 1.2 to 2.2 s and 5 to 20% loss, at rest or busy, and with one node dead or none, a whole lap was refused in five runs of six, but never two laps in a row. The firmware itself was not run.
- **Clients.** None of Tidewatch's own reads `Tidewatch-May-Be-Old`. `submit` and `tail --once`, of this program and of `65501da`, worked on resting nodes whose pages had it.
- **The outside check** passed `lull`, and `upgrade` from `65501da`. It broke only limits of time in `rest` and `far`, on full cores, and `far` did so without the poll too: see [runs 129 to 135](../reports/outside-check.md#at-65501da-with-wider-plans).

That reader also checked the changed tests. Each old one demanded that seals alone make a log current, which is the bug, so they were wrong.

- The helper `current` keeps its limit, and `seals_after_a_cut_…` is stricter: the second seal must not do either, and a poll must.
- `seals_whose_entries_the_log_lacks_…` would pass for any program without its new polls. With them it fails if missing entries are ignored, which was tried.
- `a_poll_and_the_seal_of_the_round_…` would have passed had the poll alone been enough. It now demands that the log be old between the two.
- The mutant that was replaced edited code that is gone. Its two successors were planted by hand, and the tests that they name failed.

Real valleys of 1,000 nodes were not tried.

### A poll for each request

Until then a poll was good for 5 s, so for the first 5 s of a cut a node still gave old answers. A cut and a rest look the same to it, so nothing but a later poll can end that.
Readers asked every real node for a last number without a pause of over 0.1 s, and compared it with what had been saved before they asked. The machine was overloaded by other work.

| Valley | `ad12451`: old answers | Now: old answers | Refused | Median and longest wait |
|---|--:|--:|--:|--:|
| 4 nodes, one cut off at a time for 0.5 to 6 s | 317 of 2,732 | 0 of 1,077 | 131 | 0.09 s, 3.0 s |
| 4, one dead, 20% loss, round trips of 40 ms | 20 of 1,608 | 0 of 446 | 0 | 0.14 s, 0.7 s |
| 13, four dead, the same links | 115 of 4,720 | 0 of 482 | 0 | 0.5 s, 1.1 s |
| 4, one dead, 20% loss, round trips of 0.6 s | not run | 0 of 189 | 0 | 0.9 s, 2.1 s |
| The same at 1.2 s, at rest | not run | 0 of 94 | 0 | 1.8 s, 4.2 s |
| The same at 2.2 s, busy | not run | 0 of 74 | 0 | 3.3 s, 7.7 s |

So the old program gave old numbers with no cut at all, from a node that was a moment behind. The firmware's C example, unchanged, lost its spool twice on such links.
At 1.2 s it had its reading saved under a new number after 2.5 to 11.5 s with both programs, and at 2.2 s after 11 and 15 s with the new one.

Its author found two faults before it landed. A request for `/l` now stays open, so copies of one entry could have filled the places that new readings need. And the node stopped asking silent peers once a quorum had named
a round that it had entered, so liars could name the one that it was about to call. Only rounds that had begun before the poll count now. Liars can thus hold an answer up only until such a round is sealed.

A second reader of the poll for each request found no old answer, and no refusal while a correct quorum was connected. Real nodes ran on four cores of their own, with two readings a second or none, and the kernel lost datagrams at random.
Each cell has the median and the longest wait in seconds. Of the 1,626 requests to the new program none was refused and none got an old number. `ad12451` gave two old numbers.

| Valley | Program | A lone read, at rest | A lone read, busy | One client in turn | A client at every node |
|---|---|--:|--:|--:|--:|
| 43 nodes, 20% loss | `ad12451` | 0.1, 0.2 | 0.1, 0.1 | 0.0, 0.0 | 0.0, 0.2 |
| | now | 0.1, 0.1 | 0.1, 0.1 | 1.9, 2.1 | 1.7, 2.0 |
| 64 nodes, no loss | `ad12451` | 0.0, 0.1 | 0.0, 0.1 | 0.0, 0.0 | 0.0, 0.1 |
| | now | 0.0, 0.0 | 0.0, 0.0 | 2.0, 2.0 | 1.7, 2.0 |
| 64 nodes, 21 dead, 20% loss | `ad12451` | 0.3, 0.6 | 0.4, 0.7 | 0.0, 0.8 | 0.0, 0.8 |
| | now | 0.4, 0.6 | 0.4, 0.6 | 1.9, 2.2 | 1.6, 2.3 |

- **A lone read does not wait for the pace,** but one stranger can make every other plain read at its node wait up to 2 s.
- **Seals cannot spare the polls.** Even one that holds this node's newest vote may have had all its other votes long ago, while the valley went on without this node.
- **Tidewatch's own clients.** By reading, the Rust reader, Python, the page, the audit and the drills' readers send `max-stale`, and no client of `ad12451` reads `Tidewatch-May-Be-Old`.
  On 43 nodes at 20% loss, with a stranger asking every node, `submit`, `tail --once` and `audit` took 0.7 to 1.1 s. The firmware's C example lost its spool, and had its reading saved after 2.3 and 3.0 s, against 0.2 and 0.5 s with `ad12451`.
  When 999 did so at once, all were done in 18 s, against 35 s. That was one run of each, on busy cores.
- **Strangers' reads and the 3 s.** In a scratch build of the simulator every node polled all the time. The mean p99 of `small-siege` in 54 seeds was 3.22 s, against 3.14 s without polls, and seeds differ by 0.6 s.
  It missed the 3 s in 29 seeds against 27, which is [T7](bug-t7-aimed-attacks.md). `slow-quorum` had 3.45 s against 3.37 s in 14 seeds, all within its limit. No poll took longer than a client waits while the log moves.
- Liars, replays, restarts, and a node that has voted and holds no seal were gone through by reading and with the tests of `polls.rs`. Overloaded valleys were not tried.

That reader also checked the changed tests. 84 of the node's tests, with those among them, passed four times side by side on three cores.

- The former expected failure asked for an age of 5 s after 3 s, which only a false age could give. The new one adds a cut of 1 ms and demands the answer too, and `cut_off` allows no age where `age_the_log` allowed 5 s. Both are stricter.
- The test of the pace allows 240 hellos in 10 s where it allowed 30. That is the fix's cost, and it still demands silence once clients have left and in a stall.
- The CoAP test that was replaced guarded a gauge on long links by a means that is gone. Its successor demands the answer itself after a slow poll, which is as strict.
- The reads in `limits.rs` are only barriers. The one in `hung_reads.rs` is stricter with `max-stale`, since a missing poll can no longer be the cause of its 503.
- The outside check takes an empty acknowledgement at `/l`, as `docs/coap.md` now promises, and still demands the answer in time.

## What it cost

A node that is 5 s behind sends gauges and readers elsewhere, and one that keeps falling that far behind goes on doing so. One that was paused during a rest may do so for a moment at the next seal.

Every answer that tells where the log ends now takes a round trip between nodes, unless the client sends `max-stale`. One client that asks in turn gets about 7 such answers a second from four nodes, and one in 2 s from more than 41.
Four resting nodes that were all asked without end each sent 4.2 kB/s, where they had sent 0.7. Among more than 41 nodes the traffic is as it was: among 1,000, that is 500 small datagrams a second each way, and twice as many for each node if all are asked.
Silent peers are asked again, at up to 3,200 datagrams a second, until a quorum has answered or a round has waited 5 s. `/l` shares the places of requests for old receipts, and so [their limits](bug-n5-coap-crowd.md#what-is-left).
In an outage such clients get 503, where they got an answer that was right.
The quiet audit's readers send `max-stale`, so that the valley still rests.

`too_far_ahead`, and CoAP's word on which entries are missing, are still given from an old log. They say what this node needs to be sent, and to send it again is harmless.
