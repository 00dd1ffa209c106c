# Wary rules

**Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).**

A flood that 0.1.0 alerts in should still alert, and [about 2 in 10,000 did not](breaking-the-gate.md#floods-that-only-010-alerts-in). The comparison is that of
"Add the rules on log time, beside those that they replace", with the newest rules in place of that commit's. Each lost flood was printed reading by reading.

## What the lost floods were

In most, one reading with a date far back was the flood, and 0.1.0 was still in an alert from an earlier one. Counting every such reading as if it had just been made was tried before.
It turns one honest late row into a false rise. But the losses all lay near another flood, so a rule is now *wary* from a high reading until its gauges have been sound for its reach.
A late row just after a flood can then raise a false alert, which a late row of that flood does anyway.

| Change, each on top of the last | Worlds from seed 1,000,000 | Floods | Lost | No alert at all |
|---|--:|--:|--:|--:|
| Before | 72,000 | 249,361 | 31 | 542 |
| A long step counts as its log time while the rule is wary | 72,000 | 249,361 | 10 | 296 |
| Each bucket keeps its peak, a repeat that keeps pace with log time counts, and so does every tip while wary | 216,000 | 742,639 | 39 | 851 |
| Tips are counted across overlapping uploads, and short leaps count too | 216,000 | 742,639 | 9 | 719 |
| The two closest floods are merged, not the two oldest, and a leap within an upload counts | 432,000 | 1,501,743 | 26 | 1,402 |
| A rise within one timestamp of a backlog, and a fall that its upload belies | 432,000 | 1,501,743 | 22 | 1,398 |
| Not kept: an ebb that its upload belies is undone | 432,000 | 1,501,743 | 21 | 1,394 |

The last wrote 800 more alerts for four more floods. Merging the oldest floods was a plain bug: after one flood that was dated ahead, the merged span covered the present, and hid every rise in a backlog.

## What is left

Those worlds shaped the changes, so they flatter them. These are 432,000 others, from seed 8,000,000, with 1,520,023 floods. None has `clear` or an all-clear in a flood.

| | Before, on other seeds | Now |
|---|--:|--:|
| Of 100,000 floods, those that only 0.1.0 alerts in | 21 | 4.3 |
| Those in which 0.1.0 had no false alert standing | 8.7 | 1.3 |
| Those with no alert, against 1,090 for 0.1.0 | 217 | 108 |
| Calm answers that are `alert`, against 8.7% for 0.1.0 | 9.2% | 9.0% |

The figures for 0.1.0 are from the first 72,000. The 65 that are lost all give `unknown`. About 40 were read from other seeds. In most, a new reading has the very date and value of an old one,
or a first flood needs one reading that is dated far back. The same entries come from a copy or a late row, for which 0.1.0's own tests forbid an alert, and it alerts by an unrelated mistake.
A few are agreements whose gauge seemed to ebb within a shuffled backlog, and one of those had right clocks. Reaching none would take that release's false alerts, one by one.

The crate grew from 1,650 lines to 1,950 with its file format, silences and rosters. No shorter rule was found that keeps these alerts.

## Could anyone tell them apart?

We ran the same 432,000 worlds against the released crate, and got the same 65. For each we built a twin world that makes the very same log, and asked the model whether the twin has a flood then.

| Floods | Their twin |
|--:|---|
| 31 | Calm, if a reading that equals an earlier one is a copy |
| 13 | Calm, if a reading that is dated back was also made then |
| 12 | Calm, if a gap or a misdated row of a backlog that is out of order fell at another moment of the outage. These we read, and did not compute |
| 2 | None: a clock is set back in a downpour, and is still ahead |
| 3 | None: one reading that is dated ahead makes a gauge of an agreement seem to ebb |
| 4 | None: a rise among wild dates and copies, while 0.1.0 was in a false alert. Not traced |

So 56 are histories that nobody could tell from a calm one, where `unknown` is the true answer, and nine are misses. These changes, kept with the comparison in `8693df90`, were tried on the 30 seeds that lose floods and 300 others:

| Change, each alone | Lost | Calm answers that are `alert` |
|---|--:|--:|
| None | 65 | 1,257,785 |
| **Taken:** a long step to or from a date that is ahead counts as its log time, as it did while wary | 63 | 1,257,790 |
| The same within one upload | 65 | 1,258,290 |
| A clock's leap ahead breaks off an ebb | 60 | 1,306,877 |

The last pays 10,000 false answers for each flood. In 72,000 new worlds from seed 40,000,000, with 255,189 floods, the one taken cut those with no alert from 211 to 197, for 61 more false answers. Only 0.1.0 alerted in four, before and after.

## A third attack

| Trial | What happened | Mend |
|---|---|---|
| A real follower is paused with its clocks, set right, and paused for as long again | A gate on another machine heard `clear` from the old view, since its lead was a known one | A lead is forgotten 5 s after it was last seen |
| A flood comes first, and older low readings then trickle in for over `silent_after` | An all-clear in the flood, by the way out for clocks that stay wrong | Dates must keep pace with log time. A backlog at under twice the speed of life still passes |
| A gauge is renamed after its alert, by reading the code | The document would be false for good | Documents go by the roster at their index |
| A key is revoked, by reading the code | Its last low reading was believed for `silent_after` | It is in doubt at once |

A pause after which the wall clock is stepped looked like a hole, and is not: the client takes that step for a sleep.

One of these mends was itself wrong. An alert outlasted its flood by 10 s after equal timestamps, and the first cure dropped that wait for them all.
One world in 360,000 then said `clear` in a flood: the wait had hidden that a backlog's repeats push older like tips out of memory. It is now dropped only for readings that are logged in time.

The two histories that give `clear` are the very entries of a calm day, so no follower can do better than keep the time short. A gauge's period in the roster now does: 34 s for a period of 2 s, where it was 20 minutes.

## A fourth attack

These histories were written one by one, by a model that had not written the rules.

| Trial | What happened | Mend |
|---|---|---|
| After a flood, older readings of each minute come every 32 s | An all-clear in the flood, since dates could gain all of `silent_after`, and lose any amount | They must keep pace to within a minute and 0.2%, either way. Only a backlog within about 5% of the speed of life now passes under the defaults |
| Two of three gauges are high, the third has drowned, and one that is eight hours behind comes down | An all-clear, since the drowned gauge was judged at the other's date | It must also have been heard lately by log time |
| A gauge under a rule on silence is revoked | A false alert. In an agreement it stayed high for good, so there was no all-clear, and with `agree = 1` no later alert | Documents leave it out from the index of its revocation, once another of the rule's gauges reports |
| A silence of four days | The alert had expired a day before it was raised | It lasts twice the silence |
| A polygon of two corners, with the first repeated | Three points, where CAP wants four. The schema does not check that | It is refused |
| A flood by a clock that is a week behind | The alert has expired | [It counts from the log time](#an-alert-that-had-expired) |

The stricter pace costs gauges with wrong clocks and uneven uploads a later all-clear. In 36,000 worlds from seed 20,000,000 it turned 199 of 33 million calm answers into `alert`, and changed no count in a flood.
72,000 more from seed 30,000,000 had no fault. The version stays 3, since no release has it, and only such histories give other documents.

Real valleys of 0.1.0 and of version 2 were stopped in a flood and upgraded. Their bookmarks opened, the alerts stood and were ended, and all 14 documents of each were verified.
Those and 42 more, with places at the poles, on the date line and at 10⁻⁹ degrees, are valid by the OASIS schema.

## An alert that had expired

We had thought that this needed the log time in each stored draft. But a document already fetches its receipts as it goes out, so it can fetch its mark's too.
It carries that within the parameter `receipt`, which forwarders keep, and still verifies offline. The follower's own clock would have been simpler, but two followers' documents would then differ.

The proof is three more receipts on the link. So only a reading that is logged after a tenth of its document's life has one, and none is asked for while the log's newest time shows that it is needless.
The price is that an old file's flood, which makes the same log, now also gives a live alert, followed by a live all-clear. A forwarder can take the proof out and put the early expiry back, which is no worse than dropping the document.

## Documents of 0.1.0

In 2,762 worlds with one gauge, a right clock and no gaps, both releases gave the same documents, with live, late or no log time. So such a document is again either verified or false.
With gaps, up to six worlds in ten differed. After disorder that release gave all-clears that these rules withhold, some of them in floods, so `UNVERIFIED` is the true verdict.
Documents now always name their version. One that says it rests on an edit can still refer to an alert that these rules never raised, since an earlier threshold might have.

## Memory

| A sum over 4,000 gauges | Peak |
|---|--:|
| Before, with the cache copied whole on the log's own thread for 0.16 s | 440 MB |
| Prints of 8 bytes, two windows by date in place of four, no doubling, and a cache that is streamed from shared buckets | 188 MB, and a pause of 2 to 4 ms |

The second is `examples/cost.rs`, in which no reading comes while the cache is written. The parts were not measured apart, and the peak in each bucket costs a quarter more for each.

## A far broker

Mosquitto takes 20 unacknowledged messages from a connection, and holds back small acknowledgements, which makes 150 a second at 60 ms.
QoS 0 would lose entries at subscribers. MQTT 3.1.1 has no such limit, but acknowledges what it refuses. Several entries in a message would change the topics. None of those was built.
So gauges are shared out among connections. Through a link of 60 ms between network namespaces, 30,000 entries of 200 gauges took 3,958 to 4,242 a second in four runs, each gauge's in order.
A single gauge still gets 154, since its order needs one connection.

That was at first the default. But 0.1.0 published in the log's order, and a subscriber that drops repeats by its highest index would now have dropped new entries in silence. So it takes `--spread`.
