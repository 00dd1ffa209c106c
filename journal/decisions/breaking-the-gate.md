# Breaking the gate

**Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).**

[Log time](log-time.md), [nonces](freshness.md) and [the rules on them](rules-on-log-time.md) were read again for faults, and tried on valleys of four real nodes.

## Wrong answers

| Trial | What happened | Mend |
|---|---|---|
| A gauge is enrolled under a running rule over all gauges, and floods | `clear`, until a restart | A watch follows the roster. An agreement counts the gauges of the roster at its own index, so a later roster changes no document |
| A row's rain is a failure code, and its level is good | `clear` on too low a sum. The gauge sets the code aside, so the rule's valid range never sees it | A row that lacks its usual kind is a lost reading. `tidewatch gauge` now also signs a gap for lost rain, but other kinds and other senders need the rule |
| A follower is paused with its clocks, and challenged as it wakes | `clear` from the view before the pause | A challenge from a clock that has gained on the follower's waits for a newer proof. Making every challenge wait would add up to 3 s to each question |
| A node restarts after a backfill | It listed the backfilled row | It steps back through readings that were logged late, for 200 ms a request. A field in the checkpoint would not have helped a node that catches up |

These gave no wrong answer, and are now tests: a valley that never had log time, one whose time stands still, steps of an hour both ways in a flood, and a rule that gives up reading the log again.
A follower behind a proxy of 32 kbit/s stayed fresh for 48 s, and had each of eight changes within 1.2 s. In `scenarios/gates.toml`, on real nodes at 20% loss, no view passed 2.9 s.
Two rules over 4,000 real gauges wrote all 4,001 alerts of a flood, and the view stayed fresh. With full memories, copying such a rise for its cache took 0.16 s.

## A flood with no document

Four disordered hours of 48 gauges gave 210 documents, where `audit/edges/restarts.py` wants over 500. The first guess was that only old backlogs were affected, and that the floor was too high.
But in the worlds of `crates/rules/tests/disorder`, right clocks and overlapping uploads gave 6,079 alerts for 7,807 floods. Doubt rightly held an all-clear back, and the next flood then had nothing to raise.

A gauge now *ebbs* when its new readings alone have been down for the window and the hold. That ends no alert, but the next rise is news. Those floods now have 7,806 alerts.
The trial now has 435 alerts; with 144 gauges it has 1,315, against 1,417 from 0.1.0. Those 144 get 3 all-clears where 0.1.0 gave 861, since their dates never reach the present in order.
So it no longer tested those, and has twelve orderly gauges beside the 48.

Each row is the same 72,000 worlds from seed 1,000,000, with 249,361 floods. None has `clear` or an all-clear in a flood but the first.

| Design | Floods with no `alert` | Of those, 0.1.0 has one | And had none standing before | Calm answers that are `alert` |
|---|--:|--:|--:|--:|
| 0.1.0 | 2,556 | | | 8.1% |
| No ebb | 619 | 47 | 21 | 15.6% |
| An ebbed gauge is no longer high | 1,024 | 281 | 59 | 2.5% |
| It is high again whenever its ebb is broken | 784 | 134 | 27 | 4.4% |
| And nothing dated before the crest is an ebb | 737 | 127 | 22 | 6.0% |
| And it stays high while its dates are in disorder | 621 | 49 | 20 | 9.5% |
| **And in disorder, the rain at the window's edge counts whole** | 542 | 31 | 3 | 8.6% |

The two rows before the last also had two changes that were dropped, both told below: a peak in each bucket, and doubt from the middle of a history.

The last change was made for the floods that these very worlds lost, so they flatter it. In 36,000 unseen worlds with 126,142 floods, the last three columns were 27, 11 and 9.2%.
Another 72,000 had no `clear` in a flood, but 11 that were never `clear`: old floods are remembered as one, which spanned the present if one was dated ahead. That is mended.

## Floods that only 0.1.0 alerts in

[Wary rules](wary-rules.md) have since won most of these back. All 31 have a wrong clock, and give `unknown`. In 28 the old rules were in a false alert already, so matching them takes more false alerts: the table's last column and its third pull against each other.
One of the other three is a spike within one bucket of a backlog that comes newest first. Keeping each bucket's peak mended that one, but passed the limit on a gauge's memory.
The last two are agreements in backlogs, and were not traced.

## Histories that give `clear`

A gauge that drowned after a low reading, and a low reading held back until its wrong date, make the very log of an ordinary calm day. The only other default is never to say `clear`.

A flood in the middle of a history that is sent again differs. Counting every such reading as new left a logger that always sends its whole history without `clear` for ever.
Counting them only the first time held back the all-clear of an old file. So such a flood now gives `unknown` for the window and the hold, and bears on no document.
A logger that has twice begun with the same reading is still believed. Calm answers that are `clear` fell from 44.0% to 42.9%, against 42.0% in 0.1.0.

## The follower's own clock

Ages ran from the earliest time at which a reading can have been logged to the latest that it can be now. The follower's clock is now used while it lies within what is proved, and its nonces show when an entry was not yet saved.
These are three runs each, with a gauge that reports every 2 s.

| | Before | After |
|---|--:|--:|
| States that are `clear` with a `silent_after` of 4 s | 0% | 100% |
| Of 8 s | 32 to 41% | 100% |
| Of 12 s | 97 to 99% | 100% |
| Runs in which the guide's example of 0.1.0 says `clear` where it should | 2 | 3 |

## Documents of 0.1.0

That release wrote 2,278 documents for four disordered hours of 144 gauges. After the upgrade, `verify` passed 1,409, left 868 `UNVERIFIED`, and called one false: it had compared an agreement's all-clear with the date that another gauge gave the alert.
That is mended. To verify the rest would take the old rules, which gave all-clears in floods, so they stay `UNVERIFIED`.

## When every author drops nonces

Two more cures were simulated for [the stale views of a dry day](freshness.md#when-every-author-drops-nonces), on 100 nodes at 20% loss. Both also offer nonces to a new author at once, and grant a round for them. That alone gained nothing.

| | Oldest view of 400 gates | Of 10 gates | A node's kB/s with 400 gates and no liar |
|---|--:|--:|--:|
| Vote and plead after two timeouts, as now | 6.1 to 7.8 s | 4.7 to 5.7 s | 15 to 16 |
| Both after one | 4.4 s | 4.7 to 6.4 s | 28 to 32 |
| Vote after one, and plead after two | 4.3 to 7.2 s | 5.3 to 5.6 s | 16 to 20 |

The second doubles what a sound valley sends at rest, and does not help a few gates. The third is the commit "Vote sooner against authors that drop nonces, and offer to their successors at once". Neither was kept.
