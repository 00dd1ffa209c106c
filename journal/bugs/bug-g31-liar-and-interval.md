# G31. With a `receipt_interval`, one liar held a gauge's readings for that interval

Status: partly fixed.

## How it showed

A node said that it had each reading and that all earlier ones were in the log, and dropped them. With an interval of a minute, nothing reached the log until the receipt was due. Nothing was lost, but this broke promise 4 with one liar.

## The cause

Between receipts the gauge has only its node's word. To catch the liar within 3 s takes a checked seal every 3 s, which is what an interval is there to avoid.

## The fix

The liar need not be caught. The gauge hands each reading to f further nodes, until they acknowledge it, so that a correct node has it (`gauge/spread.rs`). If the list is shorter, it goes to all of that.
At first it went to four at most, or to half the list, so that five liars in a row still held it. Now it goes to 15 at most, and fewer only if the link cannot carry them.
The copies wait 1.5 s on a quick link. A correct node has got the reading logged by then, so they cost the valley next to nothing.
They go to the same nodes each time. Those beyond four are [spare](bug-g35-retries-keep-a-valley-slow.md), so a slow valley has no more work than before.

A node that does not answer may be dead, or hidden by a fade. The gauge used to take it for dead, and a reading that only liars had then held up all later ones. Now nothing is done until enough nodes have acknowledged it.
The gauge asks again after ever longer pauses, and goes on with newer readings meanwhile. A node that says that the log lacks earlier ones gets those too. A liar that says so gains one datagram for each errand, and only while earlier ones are not done.

## The test

`with_a_receipt_a_minute_a_liar_holds_no_reading_back`, in `crates/firmware/tests/firmware/link.rs`, was an expected failure. So were
`with_a_receipt_a_minute_five_liars_in_a_row_hold_no_reading_back` and `with_a_receipt_a_minute_a_short_fade_leaves_no_reading_to_two_liars_alone`. Others have 15 liars in a list of 16, and fades of up to 8 s.

## Attempts to break it

At 1,200 bytes a second, the copies and an interval's receipts crowded each other out: a gauge settled 14 readings of 100, where it had settled 68. On a thin link the copies now wait while old receipts are collected.
It then settled 86 of 115, against 93 before the fix.

With 20% loss and 18 seeds, one liar among four left 3 readings of 450 out of the log for 3 s, and 1 on a link of 300 ms. Four liars in a row among 16 left none, but 14 on the slow link.
Only one node that has the reading is correct then, and there is time for few tries.

**A second reader (a model) found that a fade of a second gave one liar the whole interval again.** If the link was down just while a reading's copies went out, and the liar had acknowledged it, the gauge took the other nodes for dead and passed on.
Only the liar had that reading, so all later copies waited behind it: 1 reading of 9 was logged. An errand that no node answers is now tried again.
`with_a_receipt_a_minute_a_short_fade_leaves_no_reading_to_a_liar_alone` fails without that, and `with_a_receipt_a_minute_copies_that_nobody_answers_do_not_grow` limits its cost.
The test that was an expected failure is unchanged but for its name.

A third reader moved a fade of 1.1 s over the copies, in 60 seeds with 20% loss. One liar among four held nothing back. Two among seven held all later readings in 2 seeds, and four among 16 in 4. That led to the repairs.

A fourth reader had f liars in a row change their lies every 0.7 s, among 4, 7 and 16 scripted nodes with 10% loss. Runs with restarts, with numbers that jump after a lost spool, and with five readings a second were added.
In 600 runs no reading was out of the log for over 3.5 s, against 29 runs at `ad12451`. In a valley whose log lags, 22 runs of 120 had such a reading, as they had then. That is listed below.

### A gauge that choked its own link

**At 2,400 bytes a second, readings waited 15 s with no liar.** At the interval's end the gauge asked for eight old receipts at once, which take that link 2.3 s. After 0.55 s it asked for each again, twice, and so on, and the node answered every copy.
The gauge asks for fewer at a time once answers come late, but a repeated request gives no such sign, and nearly all were repeated. After 6 s, answers for 21 s had queued. The gauge then heard no node in time, and took that for an outage, in which it sends no new readings.

With an interval, and under 8,000 bytes a second, it now asks for only as many as the link carries in an answer's wait, and for one at least. If that is under eight, each repeat is sent once.
A node that says that it is searching its disk is asked for more, as before, so a slow disk does not get them one by one.
`with_a_receipt_a_minute_a_very_thin_link_holds_no_reading_back` was an expected failure. It and `an_intervals_receipts_do_not_choke_a_thin_link` fail without the fix.

These are the readings, of 360 in six seeds, that were out of the log for over 3 s, before the fix and with it. There were four scripted nodes, a reading every 3 s and an interval of a minute. None of this was run on real nodes.

| Bytes a second, `answer_wait` | No loss | 20% loss | That and a liar | 10% loss, and a disk that takes 1 s |
|---|--:|--:|--:|--:|
| 1,200, 0.9 s | 110, 0 | 93, 0 | 117, 0 | 129, 9 |
| 1,200, 1.7 s | 0, 0 | 33, 7 | 21, 7 | 13, 1 |
| 2,400, 0.55 s | 21, 0 | 7, 0 | 7, 0 | 7, 3 |
| 2,400, 0.95 s | 0, 0 | 0, 1 | 4, 1 | 0, 0 |
| 4,800, 0.3 s | 4, 0 | 0, 0 | 0, 0 | 0, 0 |

Up to two readings a second, backlogs, and a liar that gives each receipt at the last repeat were run too, and were better or about the same. To limit the requests and still send each repeat twice did less well.
The same limit was tried for gauges with no interval. Their receipts were about as late as before, and with too short an `answer_wait` one backlog fared worse. So they are left as they were.

A second reader ran 108 mixes of six links, three rates of readings, loss, slow disks and a liar that trickles, on scripted nodes, for 150 s in two seeds, with the fix and without it.
On links that carried just what the gauge was told, far fewer readings were late: at 2,400 bytes a second, a reading a second and 20% loss, none of 300 against 110. The liar gained no late reading. With a disk that takes 2 s, some mixes were better and some worse, by up to 96 late readings of 600 against 15.
But **where the link brings more than the gauge was told, the fix slows the receipts,** as when only the way up is thin. One request at a time on a round trip of 440 ms with 20% loss does not keep up with two readings a second.
After 900 readings, 369 were not settled, against 100 without the fix. All but the newest two were in the log.
Two mends were tried, in which timely answers widen the window beyond the link's, and a repeat narrows it again, at once or by one. Both cured that case, but at 1,200 bytes a second and 20% loss, 164 readings of 300 were late in place of 35.
The fix is kept, since the old bug was worse: it kept readings out of the log, and filled the spool at one reading a second.

## What it cost

On a thin link, an interval's receipts can take longer to collect, since fewer are under way.

With 16 simulated nodes, a quarter of them dead, and 20% loss, a reading takes 2,550 bytes. It took 1,155 with no copies, and 2,260 with four. A valley of 46 nodes or more takes 15 copies, and dead nodes in the list are asked five times for each reading.

## What is left

A gauge that checks no seal must hand a reading to f + 1 nodes. Any f of them could give just the answers of correct nodes and drop it, and the gauge would see the same until its receipt is due.
A copy takes about 130 bytes, and f is 333 in the largest valley, which no radio link carries. So the gauge stops at 15 copies, or at one for each 1,000 bytes a second, but makes four on any link.
If a third lie and the list is random, one gauge in 43 million has 16 liars in a row, and one in 243 has five.
`known_issue_with_a_receipt_a_minute_five_liars_hold_no_reading_back_on_a_thin_link` shows it.
Under 3,000 bytes a second, loss or a slow disk can also keep a new reading out of the log for over 3 s while old receipts are collected, as the table shows. `known_issue_old_receipts_from_a_slow_disk_hold_no_reading_back_on_a_very_thin_link` shows it. [G32](bug-g32-slow-radio-links.md#what-is-left) has the limits of such links.
[The sealed chain](../decisions/one-proof-for-many-readings.md) has made such collecting rare. That ended two more cases: one liar could hold new readings meanwhile on a link of under 8,000 bytes a second, and at two readings a second the receipts fell ever further behind.

While the log lags by over 0.9 s, correct nodes refuse the copies beyond four, so five liars in a row are enough on any link. `known_issue_with_a_receipt_a_minute_five_liars_hold_no_reading_back_while_the_log_lags` shows it.
If they took those copies, up to 16 nodes would work on each reading just when a valley is overloaded, as in [G35](bug-g35-retries-keep-a-valley-slow.md). That was not tried.
