# Every run of the outside check

[`outside-check`](../../audit/README.md) was written, and is run, by models that wrote none of the node, and read its source only where a section says so. So each cause below is inferred from the record,
unless a bug's own file confirms it. [The list of promises](../../audit/promises.md) has the verdicts.

Before it came into the project it ran 40 times at `01c2cc0`, on 4 to 130 nodes, and found O1 to O6. No run lost a saved reading, forked a log or logged a forgery.
Two misses from those runs are still unexplained, both on full cores: 13 s without a seal on 130 resting nodes, and a p99 of 4.4 and 8.7 s on 49 nodes with twins.

## Was a serving node that said `not_ready` really behind?

Since N1's fix, a node that falls far behind refuses until it has caught up. `true-refusals` allowed `not_ready` only between a start and the first answer, so it failed.
In runs 2, 5 and 7 each spell of such refusals was held against the newest seal that the node had shown, and the newest that anyone had.
**Every one was true.** The node was 68 to 412 rounds and 370 to 8,117 entries behind, and it showed a seal again within 0.9 s. So the check was wrong: the API's page allows `not_ready` of a node that is catching up.

## Checks that were changed

No limit on time, load or seed of an older plan was loosened. A second reader's verdicts follow the table.

| Check | It was | It is |
|---|---|---|
| `true-refusals`, for `not_ready` and the like 5.03 | True only before a node's first answer since its start, or on a rotten log | Also true if, at some instant of the request, the record shows that node 16 rounds behind another, or without an entry that was saved 4.5 s before. A planted refusal by a level node is still caught. The 503s of reads, which were not judged, now are |
| `true-refusals`, for running out of time | Over HTTP, true after half of `wait_ms`, whatever the message. Over CoAP, never | Over HTTP the message must not blame waiting readings. Over CoAP it is true if the message names time and a second has passed, as [the documents](../../docs/coap.md#answers) now allow |
| The plan `hung` | Every `pread` hung, also that of `/proc/self/statm` | `/proc` is spared, since it is on no disk |
| `true-reads` | The signature of `/v1/fresh` | That of `/v2/fresh` too. Runs 1 to 18 wanted the form that `/v1/fresh` had at `558aba0`, which `01c2cc0` fails |
| `says-unwell` | There was none | `healthy` and `/readyz` 200 are false 6.5 s into an outage, with a lost journal, or without an entry that was saved 6.5 s before. Runs 1 to 18 allowed 26.5 s at rest |
| The doctor | One lie each for `one-payload` and `coap-trimmed` | Nine each, since a single one can fall where it is no lie |

Every plan now also asks `/l` over CoAP, and every plan under load asks `/readyz`.

### The second reading

A model that wrote neither the checks nor the node held each change against the frozen promises, and planted lies in the record of run 35. **One change was weaker than a promise, and has been made strict again.** A third reader (a model) confirmed that this only adds a way to fail.

| Change | Verdict |
|---|---|
| `not_ready` of a node that has served | **It stands.** P42 allows it of a node that is catching up, and not only after a start, so the old check was wrong. It has a limit: a node that refuses shows no seals, so the record soon takes it to be behind. In two planted spells of 3 s, only 3 of 37 and 3 of 40 false refusals were caught. That fails the run, but a node that goes on refusing after a true lag is not caught by this check |
| Running out of time | Over HTTP it is stricter than it was. **Over CoAP it was too weak.** P42 counts running out of time as overload, so that 5.03 can be true. But the node has one message for both, so any node could refuse any request at `/r` or `/w` after a second, where P55 promises a receipt or its word. Nine such refusals were planted, and neither `true-refusals` nor `coap-in-time` caught one. Now `coap-in-time` fails for each, unless the node was paused or killed, and the doctor plants them. Run 35 has 48 breaches by that rule, where it had 18 |
| `/proc` is spared in `hung` | **It stands.** P36 and P38 are about the disk, and `/proc` is on none. Every other file hangs as before |
| Nine lies for one | **It stands.** It changes what the doctor plants, and no check. Planted one at a time, each of the nine was caught, for both checks |

## The runs

Each was made once, on a release build, but for the last paragraph's. Two or more at a time shared seven cores of a machine whose 32 were busy with builds and tests, at a load of 10 to 134. That excuses no miss, but it does cause some.
A run at `01c2cc0` is a control: it shows that a new plan catches the bugs that it was made for.

| | Commit | `-plan` | Nodes | Seed | Verdict | Cause |
|--:|---|---|--:|--:|---|---|
| 1 | `558aba0` | `dry -wire` | 4 | 103 | broke coap-403 | A forgery of a logged number got 2.04: the rest of O1, mended in `5d51c2f`. "O1" below means the same |
| 2 | `558aba0` | `known` | 7 | 101 | broke coap-403, coap-in-time, in-time, true-refusals | O1. Late answers as the backlog came in, with the cores 2 to 19% idle and the checker 0.14 s late. The refusals were true: see above |
| 3 | `01c2cc0` | `relapse` | 4 | 1 | broke coap-403, coap-form, coap-word, drains, durable, no-forgery, one-order, recovers, resumes, stays-up, timely, true-lists, true-reads, true-tools | A control. **S1** in the first blackout, and then **S3**: four journals were lost, so there was no final log, and every check that needs one failed. O1 |
| 4 | `01c2cc0` | `field -gauges 40 -doctor` | 4 | 1 | broke coap-403, coap-stale, gate-true, says-unwell, true-alerts, true-reads | A control. **A7, A8** and **N1** were caught, but not G6, so the stops were then aimed at the backlog. O1, O2, and the newer witness's format |
| 5 | `558aba0` | `twins` | 13 | 102 | broke coap-403, coap-in-time, in-time, true-refusals | O1. Late answers on full cores. Three times a paused node said "too many readings are waiting" when time had run out: mended in `26a5fea`. The other refusals were true |
| 6 | `01c2cc0` | `behind` | 4 | 1 | broke coap-403, coap-stale, says-unwell, true-reads | A control. **N1** was caught 77 times. O1, O2, and the newer format |
| 7 | `558aba0` | `chaos -gauges 100` | 7 | 104 | broke coap-403, true-refusals | O1. The refusals were true |
| 8 | `558aba0` | `hung -gauges 150` | 4 | 106 | broke coap-403, coap-in-time, in-time, says-unwell | O1. **O3**, with hung writes and reads. After the hung writes it said `healthy` with a log 9.5 s old |
| 9 | `558aba0` | `field -gauges 40 -doctor` | 4 | 1 | broke coap-403, coap-short, gate-true, mqtt-once, true-alerts | O1. **A8**, on the rise. **G6**: 7,349 messages without a time gave 1,263 readings too many. `coap-short` was the checker's fault: it took a logger's old sample for a recent one |
| 10 | `558aba0` | `short -doctor` | 4 | 1 | broke coap-403 | O1. 60 of 60 lies were caught |
| 11 | `558aba0` | `rest` | 7 | 105 | broke coap-403, coap-in-time, in-time | O1. Answers up to 0.6 s later than promised while 4,000 gauges reported at once, on full cores, with the checker up to 0.4 s late |
| 12 | `558aba0` | `relapse` | 4 | 1 | broke coap-403 | O1 |
| 13 | `558aba0` | `behind` | 4 | 1 | broke coap-403, says-unwell | O1. **The rest of N1:** after a pause, seals that had waited at the socket made it `healthy` for up to 5 s, with a log 10 to 18 s old. Mended in `962d72e`, but see run 21 |
| 14 | `01c2cc0` | `field -gauges 40` | 4 | 2 | broke coap-403, gate-true, mqtt-once, true-alerts, true-reads | A control. **G6** and **A8** were caught. O1, and the newer format |
| 15 | `558aba0` | `far -gauges 100` | 7 | 1 | broke coap-403, timely | O1. **The rest of T2:** 3.0 to 3.3 s with three far nodes of seven. With two it held |
| 16 | `558aba0` | `jitter` | 4 | 1 | broke coap-403, timely | O1. 3.1 s when every link turned to 300 ms (**T3, T5**), on full cores. The jitter did no harm |
| 17 | `01c2cc0` | `far -gauges 100` | 7 | 1 | broke coap-403, coap-stale, timely, true-reads | A control. **T2** was caught, at 7.8 s. O1, O2, and the newer format |
| 18 | `01c2cc0` | `jitter` | 4 | 1 | broke coap-403, coap-stale, coap-word, in-time, timely, true-reads | A control. **T1** was caught, at 44 s. O1, O2, the newer format, and late answers on full cores |
| 19 | `26a5fea` | `short -doctor` | 4 | 2 | the judge missed a planted breach of says-unwell (54) | The checker's fault: it planted one lie after the log had stopped growing, where it was no lie. No check failed |
| 20 | `26a5fea` | `field -gauges 40 -doctor` | 4 | 2 | passed |  |
| 21 | `26a5fea` | `behind` | 4 | 2 | broke says-unwell | **The rest of N1:** two requests that had waited through a pause of 20 s were answered `healthy` at the waking |
| 22 | `26a5fea` | `hung -gauges 150` | 4 | 2 | broke coap-in-time, in-time, says-unwell | **The rest of O3:** late first lines and CoAP answers in the first 5 s of hung writes, and `healthy` at their end with a log 9.4 s old. With hung reads, one answer sat on its receipts |
| 23 | `26a5fea` | `relapse` | 4 | 2 | passed |  |
| 24 | `26a5fea` | `known` | 7 | 2 | passed |  |
| 25 | `26a5fea` | `dry -wire` | 4 | 2 | passed |  |
| 26 | `26a5fea` | `chaos -gauges 100` | 7 | 2 | passed |  |
| 27 | `26a5fea` | `lull` | 7 | 2 | passed |  |
| 28 | `26a5fea` | `disks -gauges 100` | 7 | 2 | passed |  |
| 29 | `26a5fea` | `wayout -gauges 60` | 7 | 2 | passed |  |
| 30 | `26a5fea` | `control` | 13 | 2 | passed |  |
| 31 | `26a5fea` | `twins -gauges 150` | 13 | 2 | passed |  |
| 32 | `26a5fea` | `handover -gauges 100` | 13 | 2 | passed |  |
| 33 | `26a5fea` | `behind -gauges 1300` | 4 | 2 | broke coap-in-time, in-time, timely | **T4:** 5.9 s when the quorum needed a node with 50,000 readings to fetch on 10 Mbit/s. Late answers on full cores, with the checker 0.5 s late |
| 34 | `8c400b7` | `behind` | 4 | 3 | passed |  |
| 35 | `8c400b7` | `hung -gauges 150` | 4 | 3 | broke coap-in-time, in-time | **The rest of O3:** late first lines and CoAP answers, with hung writes and reads |
| 36 | `8c400b7` | `field -gauges 40 -doctor` | 4 | 3 | passed |  |
| 37 | `8c400b7` | `known` | 7 | 3 | broke coap-in-time, in-time | Answers up to 0.85 s later than promised as the backlog of 22,000 came in, with the cores 1 to 4% idle. Run 2 missed at the same moment, and run 24 did not |
| 38 | `8c400b7` | `relapse` | 4 | 3 | passed |  |
| 39 | `8c400b7` | `short -doctor` | 4 | 3 | passed |  |
| 40 | `8c400b7` | `far -gauges 100` | 7 | 3 | broke timely | **T2:** 3.2 to 3.5 s with three far nodes, and **4.2 and 4.6 s with two**, which held in run 15 |
| 41 | `8c400b7` | `twins -gauges 150` | 13 | 3 | passed |  |
| 42 | `8c400b7` | `jitter` | 4 | 3 | passed |  |
| 43 | `558aba0` | `far -gauges 100` | 7 | 3 | broke coap-403, coap-form, never-back, timely, true-reads | To compare with run 40. **T2:** 3.4 and 3.9 s with two far nodes, so that miss is older than the later fixes. O1. The rest is `/l` and the newer witnesses, which that commit lacks |
| 44 | `8c400b7` | `far -gauges 100` | 7 | 1 | broke timely | To compare with run 15. **T2:** 4.3 s with two far nodes, and from 3.2 s with three. So five stages of nine missed at both seeds, against three and two at `558aba0`. Four runs cannot tell whether it has become worse |
| 45 | `8c400b7` | `dry -wire` | 4 | 3 | passed |  |
| 46 | `8c400b7` | `chaos -gauges 100 -wire` | 7 | 3 | passed |  |
| 47 | `8c400b7` | `control` | 13 | 3 | passed |  |
| 48 | `8c400b7` | `disks -gauges 100` | 7 | 3 | passed |  |

| `audit/run` | Verdict |
|---|---|
| Plain, at `558aba0` | 26 of 26 passed. The worst p99 was 1.7 s, and the slowest resumption 3.3 s |

CI's step, `short -gauges 100 -untimed -doctor` on four nodes, ran 13 times on debug builds of `d6e8c6c`, `aedc160` and `5917780`, up to four at a time and once without root. It passed every time, with 29 of 29 lies caught.

## After the last fixes

The second reader, who wrote none of the fixes, repeated the check on release builds. **At `34a453f`, 14 of 18 runs passed. No run lost a saved reading, forked a log or logged a forgery, and none found a new bug.**
Three missed promises about time, for bugs that are known and open. The fourth is explained below. By `ad05edd` the gauge's input and the follower's rules had been mended once more, and the node's behaviour had not changed.

Each run was made once. Up to four at a time, [the audit's](independent-check.md#after-the-round-of-bug-fixes) included, shared eight cores at `569861b` and twelve after it. The load is that of the whole machine, which has 32.

| | Commit | `-plan` | Nodes | Seed | Load | Verdict | Cause |
|--:|---|---|--:|--:|---|---|---|
| 49 | `569861b` | `short -doctor` | 4 | 4 | 46 to 84 | passed |  |
| 50 | `569861b` | `known` | 13 | 4 | 7 to 31 | passed |  |
| 51 | `569861b` | `twins` | 31 | 4 | 29 to 44 | passed |  |
| 52 | `34a453f` | `known` | 7 | 5 | 15 to 36 | passed |  |
| 53 | `34a453f` | `relapse` | 4 | 5 | 15 to 30 | passed |  |
| 54 | `34a453f` | `field -gauges 40 -doctor` | 4 | 5 | 20 to 36 | passed |  |
| 55 | `34a453f` | `behind` | 4 | 5 | 14 to 25 | passed |  |
| 56 | `34a453f` | `twins -gauges 150` | 13 | 5 | 14 to 24 | passed |  |
| 57 | `34a453f` | `chaos -gauges 100 -wire` | 7 | 5 | 15 to 24 | passed |  |
| 58 | `34a453f` | `disks -gauges 100` | 7 | 5 | 13 to 19 | passed |  |
| 59 | `34a453f` | `dry -wire` | 4 | 5 | 7 to 17 | passed |  |
| 60 | `34a453f` | `wayout -gauges 60` | 7 | 5 | 7 to 14 | passed |  |
| 61 | `34a453f` | `short -doctor` | 4 | 5 | 7 to 17 | passed |  |
| 62 | `34a453f` | `hung -gauges 150` | 4 | 5 | 9 to 17 | broke coap-in-time, in-time | **The rest of O3:** first lines after 2 s, CoAP answers after 1 s and acknowledgements after 1.5 s, old receipts held for 1.5 s, and refusals for lack of time. The cores were 39 to 61% idle |
| 63 | `34a453f` | `control` | 13 | 5 | 9 to 10 | passed |  |
| 64 | `34a453f` | `rest` | 7 | 5 | 10 to 36 | passed |  |
| 65 | `34a453f` | `handover -gauges 100` | 13 | 5 | 12 to 36 | passed |  |
| 66 | `34a453f` | `lull` | 7 | 5 | 12 to 36 | broke true-refusals | Eight reads were refused by nodes that were catching up after a split. The refusals were true: see below |
| 67 | `34a453f` | `far -gauges 100` | 7 | 5 | 19 to 36 | broke timely | **T2:** five stages of nine, as in runs 40 and 44. It took 3.6 s once with two far nodes, and 3.0 to 3.6 s in all four stages with three. The cores were 38 to 65% idle |
| 68 | `34a453f` | `jitter` | 4 | 5 | 21 to 35 | broke timely | **T3, T5:** 3.04 s when every link turned to 300 ms, as in run 16, but with the cores 57% idle |
| 69 | `34a453f` | `twins` | 31 | 5 | 13 to 29 | passed |  |
| 70 | `ad05edd` | `field -gauges 40 -doctor` | 4 | 6 | 22 to 26 | passed |  |
| 71 | `ad05edd` | `dry -wire` | 4 | 6 | 22 to 26 | passed |  |

The doctor's lies were all caught: 61 in each `short`, and 8 in each `field`. The audit passed all six of its runs.

**The refusals of run 66 were true, though the check failed.** Nodes 3 and 4 had shown round 15, with 3 entries, and were then split off and paused. At 17.16 s, just after the split had changed, they refused eight reads as "catching up".
Others had by then shown round 25, with 8 entries, and the first entry that these two lacked had been seen 4.3 s before. Both showed round 25 some 40 ms later.
So they were catching up, as P42 asks. But the check wants 16 rounds or 4.5 s, and a node counts from when it lost touch, which may be before that entry was saved.
The check was not changed and the run was not repeated, so it stands as failed. The check has [since been replaced](#the-refusals-in-lull).

## At `65501da`, with wider plans

A third model repeated the check, and widened it. It read two things in the node's source: how a node's key is derived, which the fronts need, and the change for N1, when run 109 had failed.
**No run of `65501da` or later lost a saved reading, forked a log or logged a forgery.** The new plans found two bugs: the C example signed half a row ([O7](../bugs/bug-o7-c-example-signs-half-a-row.md)),
and a falling river raised an alert for a rise ([O8](../bugs/bug-o8-false-rise-after-old-samples.md)).

Each run was made once. Three to five at a time shared eight cores, on a machine whose load was mostly 40 to 180. The run on 49 nodes had those cores to itself after its first 80 s.
`65501da` and `01c2cc0` were release builds. The later commits were debug builds with less load, run to find faults in new fixes early. Runs 72 to 88 used the check as it was at `65501da`.

| | Commit | `-plan` | Nodes | Seed | Verdict | Cause |
|--:|---|---|--:|--:|---|---|
| 72 | `65501da` | `relapse` | 4 | 7 | passed |  |
| 73 | `65501da` | `dry -wire` | 4 | 7 | passed |  |
| 74 | `65501da` | `field -gauges 40 -doctor` | 4 | 7 | passed |  |
| 75 | `65501da` | `chaos -gauges 100 -wire` | 7 | 7 | passed |  |
| 76 | `65501da` | `known` | 7 | 7 | broke coap-in-time, in-time, old-receipts | **T12:** answers up to 0.6 s later than promised, and old receipts at 3.01 s, with the cores 0 to 4% idle and the checker up to 0.3 s late. Five valleys and a build shared the eight cores |
| 77 | `65501da` | `behind` | 4 | 7 | passed |  |
| 78 | `65501da` | `disks -gauges 100` | 7 | 7 | passed |  |
| 79 | `65501da` | `lull` | 7 | 7 | broke true-refusals | The check's fault, as in run 66: see below |
| 80 | `65501da` | `wayout -gauges 60` | 7 | 7 | passed |  |
| 81 | `65501da` | `twins -gauges 150` | 13 | 7 | passed |  |
| 82 | `65501da` | `control` | 13 | 7 | passed |  |
| 83 | `65501da` | `hung -gauges 150` | 4 | 7 | broke coap-in-time, in-time | **O3,** as in run 62. The cores were 39 to 52% idle |
| 84 | `65501da` | `rest` | 7 | 7 | broke coap-in-time, in-time, timely | **T12:** 4,000 gauges at once took 3.05 s, and answers were late, with the cores 3 to 10% idle and the checker up to 0.4 s late |
| 85 | `65501da` | `far -gauges 100` | 7 | 7 | broke timely | **T2:** four stages of nine |
| 86 | `65501da` | `handover -gauges 100` | 13 | 7 | passed |  |
| 87 | `65501da` | `jitter` | 4 | 7 | passed |  |
| 88 | `65501da` | `known` | 49 | 7 | broke coap-in-time | One acknowledgement of 20,838 cases took 552 ms, where 500 are allowed, with the cores 1% idle. The worst timely p99 was 2.4 s, with 16 twins among the faults |
| 89 | `65501da` | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | 7 | passed |  |
| 90 | `65501da` | `chaos -gauges 60 -slow` | 7 | 7 | passed |  |
| 91 | `65501da` | `liars -gauges 40 -doctor` | 4 | 7 | broke tool-keeps | **[O7](../bugs/bug-o7-c-example-signs-half-a-row.md).** The fronts did not yet speak HTTP/2, so only Python and the firmware heard their lies |
| 92 | `65501da` | `liars -gauges 40` | 4 | 8 | broke tool-keeps, true-tools | **O7,** seven times. `true-tools` was the check's fault: it wanted `audit` to pass a liar |
| 93 | `65501da` | `liars -gauges 40 -doctor` | 7 | 9 | broke whole-rows | **O7,** seven times |
| 94 | `65501da` | `mistakes -doctor` | 4 | 7 | the valley did not finish | The check's fault: a mistake in a rule for `nft` |
| 95 | `65501da` | `mistakes -doctor` | 4 | 7 | broke refuses | The check's fault: it gave a second follower 3 s to refuse a state file, which is just how long that waits for the lock. It now has 6 s |
| 96 | `65501da` | `mistakes -doctor` | 7 | 7 | passed |  |
| 97 | `65501da` | `short -doctor` | 4 | 7 | passed |  |
| 98 | `65501da` | `behind -gauges 100` | 4 | 8 | broke not-old | **N1:** 180 old answers, by the check that was new here |
| 99 | `65501da` | `liars -gauges 30` | 4 | 10 | broke not-old, whole-rows | **N1, O7** |
| 100 | `65501da` | `liars -gauges 20` | 4 | 10 | broke not-old, stays-up, tool-keeps, whole-rows | A control, in which half of the tools' syncs did nothing. The firmware lost a reading and the follower could not start, which were both caught. `tidewatch gauge` lost none. N1, O7 |
| 101 | `01c2cc0` | `liars -gauges 30` | 4 | 10 | broke coap-403, coap-form, coap-stale, never-back, not-old, says-unwell, stays-up, tool-keeps, tool-serves | A control. The gauge lost 69 rows, and the firmware, which needs `/l`, was stuck. The rest is O1, O2, N1, and the newer formats. No gate was misled, so this does not show that the fronts can do that |
| 102 | `f6a33f3` | `upgrade -gauges 30 -earlier 65501da` | 4 | 11 | broke gate-true, true-alerts | **[O8](../bugs/bug-o8-false-rise-after-old-samples.md),** in the rules of `65501da` |
| 103 | `f6a33f3` | `liars -gauges 30` | 4 | 11 | broke not-old, whole-rows | **N1, O7** |
| 104 | `8d11b2c` | `field -gauges 30` | 4 | 12 | broke not-old | **N1** |
| 105 | `8d11b2c` | `upgrade -gauges 30 -earlier 01c2cc0` | 4 | 12 | passed |  |
| 106 | `8d11b2c` | `upgrade -gauges 30 -earlier 65501da` | 4 | 13 | passed |  |
| 107 | `8d11b2c` | `hung -gauges 100` | 4 | 12 | passed |  |
| 108 | `ee08f9a` | `short -gauges 100 -doctor` | 4 | 14 | passed |  |
| 109 | `ee08f9a` | `behind -gauges 60` | 4 | 14 | broke not-old | The check's fault: five lists ended before a number that the old log had passed, so they were complete. The mended check passes this record, and still fails that of the run of `behind` at `65501da` |
| 110 | `ee08f9a` | `liars -gauges 30 -doctor` | 4 | 14 | broke not-old | The same fault of the check's. The mended one passes this record |
| 111 | `ee08f9a` | `lull -slow` | 7 | 14 | passed |  |
| 112 | `ee08f9a` | `dry -wire` | 4 | 14 | passed |  |
| 113 | `ee08f9a` | `chaos -gauges 40 -wire` | 7 | 14 | passed |  |
| 114 | `6d8804f` | `control -gauges 40` | 7 | 15 | passed |  |
| 115 | `6d8804f` | `wayout -gauges 40` | 7 | 15 | passed |  |
| 116 | `6d8804f` | `upgrade -gauges 30 -earlier 65501da -slow` | 4 | 15 | passed |  |
| 117 | `6d8804f` | `known -gauges 40` | 7 | 15 | passed |  |
| 118 | `6d8804f` | `disks -gauges 40 -slow` | 7 | 15 | passed |  |
| 119 | `6d8804f` | `relapse` | 4 | 15 | passed |  |
| 120 | `6d8804f` | `field -gauges 20 -slow` | 4 | 15 | passed |  |
| 121 | `6d8804f` | `mistakes -doctor` | 4 | 15 | passed |  |
| 122 | `6d8804f` | `liars -gauges 20 -slow` | 7 | 15 | passed |  |
| 123 | `6107ec2` | `twins -gauges 40` | 13 | 16 | passed |  |
| 124 | `6107ec2` | `upgrade -gauges 20 -earlier 01c2cc0` | 7 | 16 | passed |  |
| 125 | `6107ec2` | `lull` | 7 | 16 | passed |  |
| 126 | `6107ec2` | `behind -gauges 60` | 4 | 16 | passed |  |
| 127 | `662cbe7` | `field -gauges 20` | 4 | 17 | passed |  |
| 128 | `662cbe7` | `upgrade -gauges 20 -earlier 65501da` | 4 | 11 | passed |  |
| 129 | `109545f` | `lull` | 4 | 21 | passed | The first run of this plan with N1's poll. Runs 129 to 134 shared four cores with other work, and 129 to 132 and 134 had the poll applied to a slightly earlier commit |
| 130 | `109545f` | `rest` | 4 | 21 | broke coap-in-time, in-time | **T12:** the breaches shown were in bursts of 4,000 readings, with the cores 0 to 7% idle and the checker up to 0.24 s late |
| 131 | `109545f` | `far -gauges 40` | 4 | 21 | broke timely | **T2:** six stages of nine, and 9.5 s at worst |
| 132 | `109545f` | `far -gauges 40` | 4 | 21 | broke timely | Beside run 133, to compare. **T2:** four stages, and 5.5 s at worst |
| 133 | `109545f`, with the poll taken out | `far -gauges 40` | 4 | 21 | broke timely | **T2:** five stages, and 7.3 s at worst. So the poll is not the cause |
| 134 | `109545f` | `rest` | 4 | 21 | broke coap-in-time | Run 130 again, in the hope of quieter cores. **T12:** the breaches shown were in the first burst, with the cores 1% idle and the checker 0.3 s late. The slowest `/l` took 1.6 s |
| 135 | `109545f` | `upgrade -gauges 20 -earlier 65501da` | 4 | 21 | passed | The program of run 129 |

| `audit/run` | Verdict |
|---|---|
| `-power -seed 7`, at `65501da` | 27 of 27 passed. The worst p99 was 2.1 s, and the slowest resumption 3.3 s |
| `-power -untimed -sensors 800 -seed 15`, on a debug build of `6d8804f` | 22 of 22 passed |

The doctor's lies were all caught: 65 in each `short`, 8 in `field`, 19 or 20 in each `liars`, and 8 or 9 in each `mistakes`. CI's step passed in 77 s, and again three times side by side at `662cbe7`.

### The refusals in `lull`

**The check was wrong, and not the node.** P42 allows `not_ready` of a node that is catching up. The documents say when a node must refuse, which is 5 s behind, and do not forbid it sooner.
A seal bears no time, so a node that gets back in touch cannot know how old the entries are that it lacks. It can only know how long it was away.

- In run 66 two nodes had had no seal for 6.4 s, and lacked five entries, of which the oldest was 4.3 s old. They refused for 40 ms, and then showed those entries.
- In run 79 a node had been paused 5.2 s before, and had since had only the seals that waited at its socket. It lacked four entries, of which the oldest was 4.1 s old, and refused for 50 ms.

The first replacement allowed only for the first case, and failed the record of the second. The present one passes both records.

A later run, of `lull -slow` with four nodes and seed 1, broke `true-refusals` again, and its record still did under that rule, though those refusals were true as well. It has [since been settled](#the-run-of-lull--slow-with-seed-1).
All nodes had been killed at 101 s, and node 0 then heard no peer from 106.8 s to 109.3 s. The next seal that it showed came 8.6 s after its last, and was 15 rounds and ten entries ahead. It refused for 0.12 s before that, and then showed those entries.
A node that finds itself more than three rounds behind dates what it lacks from the start of its stall, since seals bear no time. The check wants 16 rounds, or a round that was missed for a second,
and no peer had shown a newer round until 0.4 s before. The rule was left as it was for the time being.

### Checks that were changed since

A second reader's verdicts follow the table.

| Check | It was | It is |
|---|---|---|
| `true-refusals`, for `not_ready` of a node that has served | True if the node was 16 rounds behind, even if those were empty, or had lacked an entry for 4.5 s | **Never true unless the node lacks a saved entry.** Then it is true as before, or if the node has had no new seal for 4.5 s while it was paused or missed a round for a second. `health_test.go` has eleven histories, of which six are false refusals |
| `not-old` | There was none | A last number, a list of newest readings or an empty page must hold all that was saved 5.5 s before, unless the request took an old log |
| `true-refusals` and `coap-in-time`, for a log that may be old | `/l` had to be answered at once. A 503 over HTTP with other words than "catching up" was not judged | Since N1's fix, `/l` may wait 1.5 s and then refuse, and HTTP may say "may be old". Both are false of a node that has kept level for 3 s, on a new seal in each second. P55 does not name `/l` |
| The readers of `rest`, `lull` and `relapse` | They asked at any time | They send `Cache-Control: max-stale`, and ask `/l` only within 2 s of a reading. Otherwise a node would now call rounds for them, and the valley would never rest. `dry` asks as before |

The second reader, who wrote neither the checks nor the fixes:

- **`not_ready`.** The old rule was wrong both ways: it allowed a refusal by a node that lacked nothing, and forbade the documented one after a pause. The new one let a pause of any length excuse a refusal, where the node goes by 1 s.
  It now takes 0.5 s. The records of both runs still pass.
- **A log that may be old.** `/l` must be allowed to wait and refuse, or it would have to give old numbers. But the rule excused any 5.03 to `/l`, whatever its words, and any refusal at rest.
  Now the words must fit, and a lack of time needs 1.5 s. "May be old" and "catching up" are false if nothing was amiss for 10 s: no start, signal, bad disk, twin, loss, delay or cut.
- **The resting readers.** With the header they are the workload that they were. But then `not-old` judged no HTTP answer in these plans. So `rest` now ends with a plain reader after a rest, and one that asks a node which is cut off.
  `rest` and `dry` passed once each on four nodes with these rules, and so did `behind -slow`, `lull -slow`, `short -doctor` and the records of runs 109 and 110.
- **The corrections to new checks,** by reading. A list before a number that the log has passed is complete, so `not-old` is as strict. A follower waits 3 s for a lock, so 3 s could not be met, and no time is promised for it.
  `audit` is not meant to pass nodes that lie, and `whole-rows` only moves a breach to a name of its own.

## At `3162572` and `09d2aa0`

A fourth model, which wrote none of the fixes, repeated the check on release builds. **25 of 27 runs passed. None lost a saved reading, forked a log or logged a forgery.** No check was changed.
Each run was made once. Up to four at a time shared eight cores, on a machine whose load was up to 80. No other valley of this check ran beside the one on 49 nodes, or beside `rest`.
Between the two commits came the poll that tells a node whether its log is current, and the mend of O9, so the plans that bear on those ran again.

| | Commit | `-plan` | Nodes | Seed | Verdict | Cause |
|--:|---|---|--:|--:|---|---|
| 129 | `3162572` | `upgrade -gauges 40 -earlier 65501da` | 4 | 23 | passed |  |
| 130 | `3162572` | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | 23 | passed |  |
| 131 | `3162572` | `mistakes` | 4 | 23 | passed |  |
| 132 | `3162572` | `field -gauges 40` | 4 | 23 | passed |  |
| 133 | `3162572` | `liars -gauges 40` | 4 | 23 | passed |  |
| 134 | `3162572` | `known -gauges 200` | 7 | 23 | passed |  |
| 135 | `3162572` | `disks -gauges 100 -slow` | 7 | 23 | passed |  |
| 136 | `3162572` | `chaos -gauges 100 -wire` | 7 | 23 | passed |  |
| 137 | `3162572` | `twins -gauges 150` | 13 | 23 | passed |  |
| 138 | `3162572` | `relapse` | 4 | 23 | passed |  |
| 139 | `3162572` | `behind` | 4 | 23 | passed |  |
| 140 | `3162572` | `wayout -gauges 60` | 7 | 23 | passed |  |
| 141 | `3162572` | `hung -gauges 150` | 4 | 23 | passed |  |
| 142 | `3162572` | `dry -wire` | 4 | 23 | passed |  |
| 143 | `3162572` | `lull -slow` | 7 | 23 | passed |  |
| 144 | `3162572` | `control` | 13 | 23 | passed |  |
| 145 | `3162572` | `jitter` | 4 | 23 | passed |  |
| 146 | `3162572` | `far -gauges 100` | 7 | 23 | broke timely | **T2:** five stages of nine, at 3.0 to 3.4 s, with the cores 56 to 73% idle. One had three far nodes and no restart. **[O10](../bugs/bug-o10-far-node-stuck-behind.md),** which no check flags: a far node refused its clients for 34 s |
| 147 | `3162572` | `known` | 49 | 23 | passed | The worst timely p99 was 1.5 s |
| 148 | `09d2aa0` | `behind -gauges 100` | 4 | 24 | passed |  |
| 149 | `09d2aa0` | `field -gauges 30` | 4 | 24 | passed |  |
| 150 | `09d2aa0` | `liars -gauges 30` | 4 | 24 | passed |  |
| 151 | `09d2aa0` | `lull` | 7 | 24 | passed |  |
| 152 | `09d2aa0` | `rest` | 7 | 24 | broke coap-in-time, in-time | **T12,** as in run 84: 27 answers of 59,216 came up to about 0.7 s later than promised. Those that the report shows fell in one burst, with the cores 0 to 23% idle and the checker 0.2 s late. Other work may have shared those cores, since they were also full in a stage of one reading |
| 153 | `09d2aa0` | `short -gauges 100 -doctor` | 4 | 24 | passed | 65 of 65 lies were caught |
| 154 | `09d2aa0` | `hung -gauges 150` | 4 | 24 | passed |  |
| 155 | `09d2aa0` | `dry -wire` | 4 | 24 | passed |  |

| `audit/run` | Verdict |
|---|---|
| `-power -seed 23`, at `3162572` | 27 of 27 passed. The worst p99 was 0.24 s, and the slowest resumption 2.7 s |

[O9](../bugs/bug-o9-old-receipts-on-slow-disks.md) was found by holding the costs in O3's file against the promises, and was shown on the API's test rig. For that, and for O10, this checker read some of the node's source.

**The check's last two changes were read again, and both stand.** `174b17a` only adds conditions to what excuses a refusal, and two stages to `rest`. Its rule for a calm valley lapses for 10 s after a fault on any node, so it seldom applies under faults.
`65b0f76` wants at least as many of each gauge's values as before, and no longer excuses a value twice for two power cuts.

**The documents were held against those of `65501da`.** The four promises and the list's wording are unchanged. These statements are narrower than they were:

- A first line "waits for the disk" if it has old receipts, where P44 has it come at once. That is O9, and P44 counts as broken.
- An empty page, a 404, a last number and CoAP's `/l` can now wait for a poll, or be refused. That is the cost of N1's fix.
- A later line's seal can be older than an earlier one's. That is the cost of O9's fix, and P7 holds only if a request's lines count as one answer.
- A node whose writes hang stops following the log once 32 pieces wait, where P36 has a slow disk delay only its votes.
- Up to 1,536 CoAP requests, and one for each known gauge, can wait for the disk beside the 1,024 of P61.
- A gate stays at `alert` after a flood that was dated ahead by under a day. That is among the known issues.
- After a power cut, up to 4 KiB of a gauge's file may be logged again. [G5's file](../bugs/bug-g5-half-a-line.md) has a trial in which that happened. No promise of the list covers it, and it has no known issue or test of its own.

## At `ad12451` and after, with trials at the edges

A fifth model, which wrote none of the node, repeated the check and added trials at the edges. It read the source where that helped to explain a breach.
**63 of its 70 runs of plans passed. None lost a saved reading, forked a log or logged a forgery,** but for the control that is meant to. The trials found eight bugs, O11 to O18.

Each run was made once. Up to six at a time, and the trials, shared eight cores of a machine whose load was up to 195. Only light trials ran beside the valley of 49 nodes, and none beside `rest`.
Runs 156 to 159 were made earlier, by the author of the last fixes. From run 194 on `not-old` is strict. Builds are release builds unless the row says otherwise.

| | Commit | `-plan` | Nodes | Seed | Verdict | Cause |
|--:|---|---|--:|--:|---|---|
| 156 | `ad12451`, debug | `far -gauges 100` | 7 | 23 | broke timely | **T2:** two stages of nine, at 3.3 and 3.5 s, on full cores. No node's log shows a catch-up: see [O10](../bugs/bug-o10-far-node-stuck-behind.md). The node had that bug's fix, and was otherwise of a slightly earlier commit or this one |
| 157 | `ad12451`, debug | `field -gauges 40` | 4 | 25 | passed | On idle cores |
| 158 | `ad12451`, debug | `behind` | 4 | 25 | passed | On idle cores |
| 159 | `ad12451`, debug | `rest` | 7 | 25 | passed | On idle cores |
| 160 | `ad12451` | `upgrade -gauges 40 -earlier 65501da` | 4 | 31 | passed |  |
| 161 | `ad12451` | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | 31 | passed |  |
| 162 | `ad12451` | `mistakes` | 4 | 31 | passed |  |
| 163 | `ad12451` | `field -gauges 40` | 4 | 31 | passed |  |
| 164 | `ad12451` | `liars -gauges 40` | 4 | 31 | passed |  |
| 165 | `ad12451` | `lull -slow` | 7 | 31 | passed |  |
| 166 | `ad12451` | `known -gauges 200` | 7 | 31 | passed |  |
| 167 | `ad12451` | `relapse` | 4 | 31 | passed |  |
| 168 | `ad12451` | `chaos -gauges 100 -wire` | 7 | 31 | passed |  |
| 169 | `ad12451` | `twins -gauges 150` | 13 | 31 | passed |  |
| 170 | `ad12451` | `dry -wire` | 4 | 31 | passed |  |
| 171 | `ad12451` | `disks -gauges 100 -slow` | 7 | 31 | passed |  |
| 172 | `ad12451` | `hung -gauges 150` | 4 | 31 | passed |  |
| 173 | `ad12451` | `behind` | 4 | 31 | passed |  |
| 174 | `ad12451` | `handover -gauges 100` | 13 | 31 | passed |  |
| 175 | `ad12451` | `wayout -gauges 60` | 7 | 31 | passed |  |
| 176 | `ad12451` | `beyond -gauges 100` | 4 | 31 | broke drains, gauge-keeps, reaches-all, stays-up, true-tools | As it always does. The three nodes that were rolled back found their journals old and stopped, and all checks of the log's contents held |
| 177 | `ad12451` | `control` | 13 | 31 | passed |  |
| 178 | `ad12451` | `jitter` | 4 | 31 | passed |  |
| 179 | `ad12451` | `far -gauges 100` | 7 | 31 | broke timely | **T2:** three stages of nine, at 3.3 to 3.4 s, all with three far nodes |
| 180 | `ad12451` | `known` | 49 | 31 | passed |  |
| 181 | `ad12451` | `ailing -gauges 150` | 4 | 32 | passed |  |
| 182 | `ad12451` | `ailing -gauges 100` | 7 | 33 | passed |  |
| 183 | `ad12451` | `chaos -gauges 60 -wire -slow` | 5 | 34 | passed |  |
| 184 | `ad12451` | `chaos -gauges 60 -settings=--lanes=1` | 6 | 35 | passed |  |
| 185 | `ad12451` | `lull -slow -wire` | 4 | 37 | passed |  |
| 186 | `ad12451` | `wayout -gauges 60 -wire -slow` | 4 | 36 | passed |  |
| 187 | `ad12451` | `lull -slow` | 4 | 39 | passed |  |
| 188 | `ad12451` | `dry -slow` | 7 | 38 | passed |  |
| 189 | `ad12451` | `disks -gauges 100 -wire` | 5 | 41 | passed |  |
| 190 | `ad12451` | `short -gauges 100 -doctor` | 4 | 43 | passed |  |
| 191 | `ad12451` | `liars -gauges 30 -slow -wire` | 7 | 40 | passed |  |
| 192 | `ad12451` | `relapse -slow -wire` | 7 | 42 | passed |  |
| 193 | `ad12451` | `rest` | 7 | 31 | passed |  |
| 194 | `ad12451` | `short -gauges 40` | 4 | 44 | broke not-old | A control of the strict `not-old`: **N1**, 47 times in 813 |
| 195 | `20ee6c0`, debug | `short -gauges 60 -doctor` | 4 | 44 | passed |  |
| 196 | `20ee6c0`, debug | `liars -gauges 20` | 4 | 47 | passed |  |
| 197 | `20ee6c0`, debug | `upgrade -gauges 20 -earlier ad12451` | 4 | 48 | passed |  |
| 198 | `20ee6c0`, debug | `dry -wire` | 4 | 46 | passed |  |
| 199 | `20ee6c0`, debug | `chaos -gauges 30 -wire` | 7 | 45 | passed |  |
| 200 | `20ee6c0`, debug | `behind -gauges 60` | 4 | 49 | passed |  |
| 201 | `20ee6c0`, debug | `hung -gauges 60` | 4 | 51 | passed |  |
| 202 | `20ee6c0`, debug | `lull -slow` | 4 | 52 | passed |  |
| 203 | `20ee6c0`, debug | `wayout -gauges 30` | 4 | 53 | passed |  |
| 204 | `20ee6c0`, debug | `twins -gauges 30` | 13 | 50 | passed |  |
| 205 | `97e458b`, debug | `short -gauges 10` | 22 | 57 | passed |  |
| 206 | `97e458b`, debug | `jitter -gauges 40` | 4 | 56 | passed |  |
| 207 | `97e458b`, debug | `far -gauges 30` | 7 | 55 | broke timely | **T2:** five stages of nine, and 6.4 s at worst, with two far nodes and the cores 7% idle |
| 208 | `97e458b`, debug | `field -gauges 20` | 4 | 54 | passed |  |
| 209 | `97e458b`, debug | `mistakes` | 4 | 60 | passed |  |
| 210 | `97e458b`, debug | `upgrade -gauges 20 -earlier ad12451` | 4 | 58 | passed |  |
| 211 | `97e458b`, debug | `ailing -gauges 40` | 4 | 59 | broke coap-in-time, true-refusals | The check's fault: all four disks hung, so no poll could be answered. The mended check passes this record |
| 212 | `97e458b`, debug | `disks -gauges 40 -slow` | 4 | 61 | passed |  |
| 213 | `71b611a`, debug | `field -gauges 20` | 4 | 64 | passed |  |
| 214 | `71b611a`, debug | `liars -gauges 20` | 4 | 63 | passed |  |
| 215 | `71b611a`, debug | `upgrade -gauges 20 -earlier ad12451` | 4 | 65 | passed |  |
| 216 | `71b611a`, debug | `upgrade -gauges 20 -earlier 01c2cc0` | 4 | 66 | broke true-tools | The check's fault, and it stands as failed. It draws three documents and wants `verify` to pass each. One was a false alert for `drizzle` from the follower of `01c2cc0`, which is A8, and `verify` rightly exited with 3 |
| 217 | `71b611a`, debug | `relapse` | 4 | 69 | passed |  |
| 218 | `71b611a`, debug | `ailing -gauges 40` | 4 | 67 | passed |  |
| 219 | `71b611a`, debug | `upgrade -gauges 20 -earlier 65501da` | 4 | 70 | passed |  |
| 220 | `71b611a`, debug | `known -gauges 30` | 7 | 68 | passed |  |
| 221 | `1f2a5ed`, debug | `short -gauges 60 -doctor` | 4 | 75 | passed |  |
| 222 | `1f2a5ed`, debug | `hung -gauges 60` | 4 | 71 | passed |  |
| 223 | `1f2a5ed`, debug | `disks -gauges 40 -slow` | 4 | 72 | passed |  |
| 224 | `1f2a5ed`, debug | `ailing -gauges 40` | 4 | 73 | passed |  |
| 225 | `1f2a5ed`, debug | `chaos -gauges 30 -slow` | 7 | 74 | broke coap-in-time | One `/l` took 880 ms, where the check allows 800, with a bare quorum, 20% loss and the cores 11% idle. The new limit has no room for a poll's lost hellos, and no promise names `/l`. It was not widened, so the run stands as failed |
| 226 | `9245547`, debug | `far -gauges 30` | 7 | 77 | passed |  |
| 227 | `9245547`, debug | `liars -gauges 20` | 4 | 76 | passed |  |
| 228 | `9245547`, debug | `dry -wire` | 4 | 78 | passed |  |
| 229 | `9245547`, debug | `chaos -gauges 30 -wire` | 7 | 79 | passed |  |

`audit/run -power -seed 31` passed 27 of 27 at `ad12451`.

| Trial | At `ad12451` | At `71b611a`, debug, with seed 62 and `EARLIER` = `ad12451` |
|---|---|---|
| `blackouts.py` | Seed 31 passed: 24 cuts, and 86,000 receipts | passed |
| `spools.py` | Seed 31 failed through the trial's own hard links to the input, which showed half of **[O11](../bugs/bug-o11-file-logged-twice.md)**. Seed 32 passed with 100 gauges, and 33 met the other half with 200 | passed |
| `errors.py` | Seed 31: **[O13](../bugs/bug-o13-lost-bookmark-signs-a-wrong-value.md)**. The node lost nothing | passed |
| `rot.py` | Seed 31: **[O14](../bugs/bug-o14-rot-among-unnumbered-rows.md)** | **[O18](../bugs/bug-o18-spool-cut-short.md)** |
| `brokers.py` | Its first run hung, since a new gauge with no link says `listening` only at its end. Then seed 31: **[O16](../bugs/bug-o16-failed-read-doubles-messages.md)** | **O16** |
| `values.py` | Seed 31: **[O12](../bugs/bug-o12-inexact-exports.md)**, and one line that the trial itself misread | The rest of **O12** |
| `restarts.py` | Seeds 31 and 32 passed. It then gained the power cuts and the upgrade: at `97e458b` seed 34 passed, and 33 and 35 met **[O17](../bugs/bug-o17-true-alert-after-an-upgrade.md)** | passed |
| `frozen.py` | Seed 31: **[O15](../bugs/bug-o15-paused-with-its-clocks.md)**. At `20ee6c0` it passed, then gained its last step, and met the rest of O15 | The rest of **O15** |
| `api.py` | Seed 31 passed, with `ECHO=1` and 27,000 requests | passed |
| `operators.py` | Seed 31 passed | passed |

The first cases of O11, O13 and O14 were run again at `71b611a`, and were cured. By hand, the C example was also given one to three reads of its spool that failed. It lost nothing, but signed a gap for each such reading, and then that reading again, out of order.

### The run of `lull -slow` with seed 1

**The check was wrong, and the node was right.** Node 0 lacked ten saved entries, knew of their seal, and showed them 0.12 s later. That is catching up, which P42 allows as a reason.
The check also asked whether the node had cause to think itself far behind, and took a silence for a rest unless peers had shown a newer round for a second. But this node had answered `waiting` 6.3 s before, and had had no seal since, so it was not resting.
It had also been deaf. Had its peers sealed those entries when it went deaf, or before that and unheard in 60% loss, it would have seen the same. The replaced rule passes that record, and those of runs 66 and 79 as before.

### Checks that were changed at that time

A second reader's verdicts follow the table.

| Check | It was | It is |
|---|---|---|
| `true-refusals`, for `not_ready` | A node that lacks an entry and has had no seal for 4.5 s must also have been paused, or have missed a round for a second | Or it said `waiting` 4.5 s before, and has had no seal since. That excuses only the first second after peers show a new round |
| `gets-level` | There was none, so a node could go on refusing after a true lag | A connected node in a timely valley may say that it is catching up for 30 s at most. That fails the record of run 146, which is O10 |
| `not-old` | It allowed a log that was 5.5 s old | It allows none. Ten times a second, a new client also takes a receipt the moment that it comes, and asks any node about it. `ad12451` fails this |
| `coap-in-time` at `/l`, and "may be old" | `/l` came at once, or in 1.5 s from a node in doubt. A node that had kept level for 3 s was in no doubt | **Wider, since every such answer now waits for a poll of its own.** `/l` has the documented pause and two round trips, or 5 s more and four in doubt, and must be acknowledged in 1.5 s. A fault from 1.5 s before the request on is cause for doubt, and so are more than f hung disks |
| `coap-form`, changed by the author of that poll | Only `/w` could send an empty acknowledgement | `/l` may too. It stands: the documents say so, and P55 does not name `/l` |
| `true-refusals` for `overloaded`, changed by the author of O9's fix | True after half of the wait | Also in a line after a second, for an entry that is in the log already. It stands: P44 wants the first line by then, P42 counts a lack of time, and `old-receipts` still bounds the receipt |

### A second reader's verdicts on those changes

The reader wrote none of them, and judged kept records again with the check of `ad12451`, the changed one, and a narrower one. The audit was not changed.
**Each old check was wrong. Each of the four replacements excused more than its reason called for, and has been narrowed.** Each narrowing has a planted breach in `health_test.go`.

| Check | Was the old one wrong? | Where its replacement was too loose, and what it is now |
|---|---|---|
| `true-refusals`, for `not_ready` | Yes. It fails the record of `lull -slow` 15 times, for a node that did lack saved entries, and P42 allows that reason | Any `waiting` counted as proof that the node was not resting, though an entry behind a hole calls no round. Now only an entry that follows the node's log counts |
| `coap-in-time` at `/l`, and "may be old" | Yes, for a node that polls for each request: it fails run 225 33 times, and the new limits are those of [the API](../../docs/api.md#where-the-log-ends). They are wider, and that is the price of N1's fix. The acknowledgement keeps the old 1.5 s | Any event at any node was cause for doubt, and bought 5 s: also a start, the end of a pause, and the end of bad weather. Those no longer count. One kill still does, even where a quorum is left |
| Doubt while disks hang | Yes. Without the excuse, run 211 fails 17 times, and the breaches that were read are in a stage where all four disks hang in writes | It held in every stage of `ailing`, also where only f disks hang and the rest are sound. Now more than f must hang, or others be spoilt as well |
| `true-refusals` for `overloaded` in a line | Yes. A first line is due in a second, and cannot also wait for half of a longer wait | A node could say `overloaded` after a second and end the request there, since `old-receipts` judges only some requests. Now a request whose last line says so must have lasted half of its wait, as before |

`coap-form` at `/l`, `gets-level` and the strict `not-old` stand as they are. The limit that run 225 broke is still not widened.
The narrower check gives the same verdicts on the records of `lull -slow` and of runs 194, 207, 211 and 225. A new run of `ailing -gauges 40` on four nodes, with seed 81 and a debug build, passed it with 4,272 `overloaded` outcomes.

## The tests that were changed after `ad12451`

A reader who wrote none of them read each changed or deleted line of the tests, scenarios and planted bugs of `ad12451`. The verdicts rest on reading, and only the tests that were mended were run.
The audit and the CI script are unchanged, and no scenario has another number. **Two tests had been loosened, and one expected failure had gone too soon. All three are restored.**

| Test | Change | Verdict |
|---|---|---|
| `a_sensor_that_is_told_of_a_stall_asks_a_dozen_…`, `a_backlog_is_not_copied_again_…` | Their world came to count questions about the lag as requests | **Looser,** since nodes that were never given the reading counted toward their lower limits. They count only requests with entries again, and pass |
| The expected failure of a liar who sides with a clock that is ahead ([A13](../bugs/bug-a13-silent-gauges-and-wrong-clocks.md#what-is-left)) | It became a test of the steady clock | **The bug is only partly gone.** A reading that was read while catching up still ages by the lag, whose code is the same. The expected failure is back, with its leads and assertion |
| `stalls_bring_few_copies_…` | Its limit of 20 leaves out those questions, which have their own | As strict for copies. In all it allows up to 75 requests, which is a cost of [U4's fix](../bugs/bug-u4-o6-gauges-told-of-a-stall.md) |
| `clients_cause_20_hellos_a_second_…` | It allows 240 hellos for 30 | Wider, and a cost of [N1's fix](../bugs/bug-n1-behind-and-healthy.md). It still demands silence in a stall, and once clients have left |
| The node's tests of an old log, and `a_node_that_has_just_been_cut_off_…` | A cut of no length, where the log was aged by 5 s | Stricter. The call of a round is now tested in the engine. A page with entries is no longer expected to lack `Tidewatch-May-Be-Old`, which is the safe side |
| `the_margin_leaves_out_a_peer_…` | Its peer abstains | The input is another, since the protocol is. Two new tests show that a real node sends it, and with them it is as strict |
| The rules' twelve former expected failures | The archive is carried across each restart | Their logs and assertions are the same, and the archive's file has tests of its own. Two of the bugs are known to remain past the archive's bound, and one of those lacked an expected failure. It has one now |
| `noise_past_its_share_…`, `one_lot_of_rows_…` | The row is kept until its room is needed; the limit follows the free room | The first had demanded the bug. The second tests the same 64 MiB |
| `the_rows_of_a_message_that_a_power_cut_tore_…` | It puts back the note of progress too | Right, since that note is written only after the slots are synced. Slots that vanish later are [O18](../bugs/bug-o18-spool-cut-short.md), which has its own tests |
| `an_earlier_topic_is_left_…`, `logged_around_a_kill_between_twins`, the barriers in `limits.rs` and `gauge_disks.rs`, the `surveyor` of `probe.rs` | The order of a teardown, a sync that a named pipe would refuse, and preconditions | The assertions are the same, and they are as strict |
| `store_during_an_outage` | It kills the gauge only once the readings are noted | **Narrower, with cause.** Its tests spoil a spool that is taken to be complete. A kill before the note is left to the tests that kill at any moment |
| `a_follower_that_lost_its_readings_…`, which is newer than `ad12451` | The history comes only after the log has been read again | An easier order. The other is [an open bug](../bugs/bug-o17-true-alert-after-an-upgrade.md#what-is-left) on a slow machine, and a new last step tests the head start |
| The expected failures `in-turn` and `false-base` | 127 seeds for 31, and 2,047 for 127 | They ask more of the program |
| The other former expected failures | They lost their marks, and some moved into a shared function | The workloads, seeds and limits are the same |
| Four planted bugs that had come to be missed | Three name another test, and one is planted in both tests of a reading's age | Each still plants its bug. Later fixes had hidden them from their earlier tests |

In a run of the planted bugs, `swarm-passed-taken-as-skip` was caught in one seed of 6,999, where its entry asks for two. The entry was not changed, so that run stands as failed. The model check catches the same bug.

## At `d8c898a` and `7465c70`

A sixth model, which wrote none of the node, repeated the check on release builds, with its narrowed excuses, and changed no check.
**21 of 26 runs of plans passed. None lost a saved reading, forked a log, logged a forgery or gave a wrong answer.** `beyond` failed as it is meant to, the other four broke only limits of time, and no new bug was found.
Each run was made once. Up to seven at a time shared eight cores, which were mostly full. The valley of 49 nodes ran alone. There was no time for `control` or `short`, nor for more at `7465c70`.

| | Commit | `-plan` | Nodes | Seed | Verdict | Cause |
|--:|---|---|--:|--:|---|---|
| 230 | `d8c898a` | `upgrade -gauges 40 -earlier ad12451` | 4 | 101 | passed |  |
| 231 | `d8c898a` | `known -gauges 200` | 7 | 101 | passed |  |
| 232 | `d8c898a` | `field -gauges 40` | 4 | 101 | broke coap-in-time | As run 225. One `/l` took 676 ms, where the check allows 650, with a bare quorum, 20% loss and the cores 3% idle. A list at that node waited as long, so it was one slow poll. [The API](../../docs/api.md#where-the-log-ends) allows 3 s, and no promise names `/l` |
| 233 | `d8c898a` | `liars -gauges 40` | 4 | 101 | passed |  |
| 234 | `d8c898a` | `behind` | 4 | 101 | passed |  |
| 235 | `d8c898a` | `upgrade -gauges 40 -earlier 65501da` | 4 | 101 | passed |  |
| 236 | `d8c898a` | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | 101 | passed |  |
| 237 | `d8c898a` | `mistakes` | 4 | 101 | passed |  |
| 238 | `d8c898a` | `known` | 49 | 101 | broke coap-in-time | The same. One `/l` took 2,550 ms, where the check allows 2,500, with a third of the nodes deaf and 20% loss. It ended with two later requests, so it was the pause of 2 s and a slow poll. Every timely stage had a p99 under 2.5 s |
| 239 | `d8c898a` | `lull -slow` | 7 | 101 | passed |  |
| 240 | `d8c898a` | `chaos -gauges 100 -wire` | 7 | 101 | passed |  |
| 241 | `d8c898a` | `relapse` | 4 | 101 | passed |  |
| 242 | `d8c898a` | `rest` | 7 | 101 | broke coap-in-time, in-time, timely | **T12,** by the breaches that the report lists. All are in the first burst of 4,000 readings, with the cores 2% idle and the checker itself 826 ms late. Its p99 was 3,028 ms, and the four later bursts had 1.0 to 1.6 s. Three valleys and two trials shared the cores, which earlier runs of `rest` had to themselves |
| 243 | `d8c898a` | `dry -wire` | 4 | 101 | passed |  |
| 244 | `d8c898a` | `disks -gauges 100 -slow` | 7 | 101 | passed |  |
| 245 | `d8c898a` | `twins -gauges 150` | 13 | 101 | passed |  |
| 246 | `d8c898a` | `wayout -gauges 60` | 7 | 101 | passed |  |
| 247 | `d8c898a` | `hung -gauges 150` | 4 | 101 | passed |  |
| 248 | `d8c898a` | `ailing -gauges 150` | 4 | 101 | broke old-receipts | The p99 was 4.4 s. The receipts were first asked for as two disks of four began to hang in reads and writes and one rotted, on cores that were 2% idle. That hang lasted 6.5 s, and the slowest receipt took 6.7 s. The plan marks the stage as promising no time, yet this check judges it. The single requests were not traced, and the run stands as failed |
| 249 | `d8c898a` | `handover -gauges 100` | 13 | 101 | passed |  |
| 250 | `d8c898a` | `jitter` | 4 | 101 | passed |  |
| 251 | `d8c898a` | `far -gauges 100` | 7 | 101 | passed |  |
| 252 | `d8c898a` | `beyond -gauges 100` | 4 | 101 | broke drains, gauge-keeps, reaches-all, stays-up, true-tools | As it always does, and nothing else |
| 253 | `7465c70` | `upgrade -gauges 40 -earlier ad12451` | 4 | 102 | passed |  |
| 254 | `7465c70` | `relapse` | 4 | 102 | passed |  |
| 255 | `7465c70` | `liars -gauges 40` | 4 | 102 | passed |  |

**`audit/run -power -seed 101` failed three checks of time at `d8c898a`,** and passed the other 24, with 601,545 entries in the log. All three were in the stage "a long outage", at 2,000 readings a second beside four other valleys, which found the cores under 10% idle.
The valley resumed in 5.9 s, its backlog of 55,662 took 15.8 s, and the p99 was 8.8 s. To tell [T12](../bugs/bug-t12-too-few-cores.md) from a new fault, a scratch copy of the audit ran only the calm and that stage, once in each of three ways.
They point to T12, since the new program is no slower than the old when both are starved. They do not make the audit pass.

| Program | Cores | Slowest to resume | Backlog | p99 |
|---|--:|--:|--:|--:|
| `ad12451` | 3 | 4.7 s | 9.2 s | 3,032 ms |
| `d8c898a`, at the same time | 3 others | 4.5 s | 8.5 s | 2,558 ms |
| `d8c898a`, alone | 8 | 2.5 s | 5.3 s | 88 ms |

**All ten trials passed at `d8c898a`,** with seed 101 and `EARLIER` = `ad12451`. That includes `values.py`, `rot.py`, `frozen.py` and `restarts.py`, which had found O12, O18, O15 and O17.

**At `7465c70`, `spools.py` broke `gauge-once` with seed 102.** Two gauges of 100 logged one and two rows twice, and none lost a row. In both, `ad12451` made the first start and the power was cut before the new program had ever run.
That fits [O11](../bugs/bug-o11-file-logged-twice.md) in the earlier program's own bookmark, though the trial does not keep the bookmark as the cut left it. As a control, the same seed passed with the new program at every start.
[The known issues](../../docs/known-issues.md) have that case, and advise a `sync` once the earlier version has ended.

## Four more runs, on idle cores

These had the release build of `7465c70`, each on 10 to 12 cores of its own. The runs above that failed on full cores still stand as failed.
`rest` on 7 nodes and `control` on 13 passed with seed 101, and `known` on 7 with seed 103. `audit/run -power` with seed 101 kept every promise of time, with a p99 of 66 ms, but **failed `tells-once`** in one case of 341.

That was the audit's fault. It tells requests apart by their node and their start. Two began in the same microsecond at one node, with the same entry, and each rightly got its own receipt, so the audit saw one proof twice.
Such requests now wait for a microsecond of their own. The check itself is unchanged. That mend is `edfd33b8`. A second reader, who had not written it, checked it against the record, and found the audit wrong and the change as strict.
`TestNoTwoStreamedRequestsShareAStart`, in `audit/clients`, tests it, and CI now runs all of the audit's tests. With the mend undone it failed in eight runs of eight, with 63 to 149 shared starts in 8,000. On a single core it would show nothing.

One real run of `survivors` on 100 nodes at that code passed, with a p99 of 519 ms.

## At `edfd33b8` and after

A seventh model, which wrote none of the node, repeated the whole check on a release build of `edfd33b8`, with seed 111 and the checks as they then were. Each run was made once.
**22 of 25 runs of plans passed. None lost a saved reading, forked a log, logged a forgery or gave a wrong answer.** `beyond` failed as it is meant to, one failure was the check's own, and one is a new miss of time.
Four valleys and a trial at a time shared eight cores with the tracing of earlier failures, and those cores were mostly under 15% idle.

| | `-plan` | Nodes | Verdict | Cause |
|--:|---|--:|---|---|
| 256 | `ailing -gauges 150` | 4 | passed |  |
| 257 | `liars -gauges 40` | 4 | passed |  |
| 258 | `upgrade -gauges 40 -earlier edfd33b8` | 4 | passed |  |
| 259 | `known -gauges 200` | 7 | passed |  |
| 260 | `field -gauges 40` | 4 | passed |  |
| 261 | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | passed |  |
| 262 | `chaos -gauges 100 -wire` | 7 | broke resumes, timely | **[O19](../bugs/bug-o19-short-slow-spell.md),** which is new. After a spell of slow links, a bare quorum took 7.1 s to resume. The cores were 1% idle, but the simulator shows such a miss with cores to spare |
| 263 | `lull -slow` | 7 | passed |  |
| 264 | `twins -gauges 150` | 13 | broke coap-in-time | The check's fault, as in runs 225, 232 and 238. One `/l` took 1,130 ms of 1,100 under 20% loss. The check that is mended below passes this record |
| 265 | `wayout -gauges 60` | 7 | passed |  |
| 266 | `upgrade -gauges 40 -earlier ad12451` | 4 | passed |  |
| 267 | `behind` | 4 | passed |  |
| 268 | `disks -gauges 100 -slow` | 7 | passed |  |
| 269 | `dry -wire` | 4 | passed |  |
| 270 | `upgrade -gauges 40 -earlier 65501da` | 4 | passed |  |
| 271 | `far -gauges 100` | 7 | passed |  |
| 272 | `handover -gauges 100` | 13 | passed |  |
| 273 | `mistakes` | 4 | passed |  |
| 274 | `relapse` | 4 | passed |  |
| 275 | `jitter` | 4 | passed |  |
| 276 | `hung -gauges 150` | 4 | passed |  |
| 277 | `control` | 13 | passed | The twins forked the log, and were caught |
| 278 | `beyond -gauges 100` | 4 | broke drains, gauge-keeps, reaches-all, stays-up, true-tools | As it always does, and nothing else |
| 279 | `rest` | 7 | passed | Alone on the cores |
| 280 | `known` | 49 | passed | Alone on the cores |

**`audit/run -power -seed 111` passed 27 of 27,** alone on the eight cores, with 523,874 entries in the log and a p99 of 106 ms. It resumed within 2.6 s each time, and its largest backlog, of 46,387 readings, took 5.5 s.
So the misses of run 242 and of the audit at `d8c898a` did not come back with cores to spare. **All ten trials passed,** with seed 111 and `EARLIER` = `edfd33b8`.

### The rows that `spools.py` doubled

**The cause is `ad12451`'s own bookmark, which is [O18](../bugs/bug-o18-spool-cut-short.md#what-is-left).** One of the two stories of seed 102 was run on 60 gauges in each of four ways, with the bookmark read before and after the power cut.
In it, the first program is killed as it notes the last row of a file, the power is cut, and the second program goes on. The doubled gauges' bookmarks that were read had a new first sector and an old second one.

| First program | Then | Second program | Gauges with a doubled row |
|---|---|---|--:|
| `ad12451` | a power cut | `edfd33b8` | 6 |
| `ad12451` | a power cut | `ad12451` | 6 |
| `ad12451` | `sync`, and a power cut | `edfd33b8` | 0 |
| `edfd33b8`, killed a little later in each gauge | a power cut | `edfd33b8` | 0 |

### Three checks that were wrong

Each has planted breaches in `health_test.go` or `upgrade_test.go`. The runs that they failed still stand as failed in the tables.

| Check | Why it was wrong | It is |
|---|---|---|
| `coap-in-time` at `/l` | It gave a poll no time for lost hellos. At 20% loss, 36% of round trips fail, and a silent peer is asked again every 100 ms. In run 232's stage with loss and a bare quorum, 211, 94, 29, 11, 6 and 2 of 293 polled requests took over 100, 200 and so on to 600 ms, which is about that ratio. So a sound node had to fail now and then. [The API](../../docs/api.md#where-the-log-ends) allows 3 s | With no loss, as before. Under loss, one request in twenty, or three in all, may take as long as one poll in a million needs: 1.5 to 1.7 s more at 20%, and never over the API's 3 s. The rest keep the old limit. The records of runs 225, 232, 238 and 264 pass, each with one such request among 73 to 462 |
| `old-receipts` in `ailing` | It timed receipts while no quorum could read. In run 248 two disks of four hung in reads, and a third had rotted. Every request that took a second had gone to one of two nodes, and the sound node answered all 77 of its own at once. The clients draw nodes blindly, so no node could have made their p99 | Where the reads of more than f disks hang, the 3 s start at the first new seal after that stage, as they do in the audit's `recovers`. Everywhere else, as before. Run 248's record passes |
| `true-tools` in `upgrade` | It wanted `verify` to pass any document, also a false alert of the earlier follower, which P80 forbids | An earlier follower's alert on a rule that never held must now get 1 or 3, and 0 is a breach. Only if that follower raised such an alert may its other documents on the loggers get 3, but for alerts on a latest value, as [the documents](../../docs/exports.md#checking-an-alert) say. All others need 0, as before. Run 216's record passes |

For the last, a scratch copy ran `upgrade` from `01c2cc0` with seed 66, and gave `verify` every document. The five false alerts on rules that never held got 1 or 3. Seven others of the earlier follower, all on loggers that had sent history again, got 3, and the rest 0.

**A second reader, who had written none of these, found each old check wrong, and two of the new ones too wide.** Those two were narrowed, and the table has them as they are now.

- **`/l`: accepted.** That path is newer than `01c2cc0`, and its documents have always given a poll 3 s or more, so the old limit was the checker's own. The new one excuses single requests that the old did not.
  But it is still within the documents' limit, and a node that is slow at more than one in twenty fails. Run 232's record, judged again, passes with one such request of 179.
- **`old-receipts`: narrowed.** The promise needs a quorum, and with two disks of four hung there is none. But the excuse also covered f hung disks beside f with a few rotten bytes, which may even be the same disks.
  A quorum can read then, and run 256 had a p99 of 333 ms in just that case. It is timed from the start again. Run 248's record still passes.
- **`true-tools`: narrowed.** To demand 0 for a false alert was against P80 at `01c2cc0` too, and the new check is stricter there. It cannot demand 0 for a misled follower's sums and rises, since it does not know whether their figures are true.
  Where one is true and gets 3, P80 is broken, and that stays on record as [O17](../bugs/bug-o17-true-alert-after-an-upgrade.md). But an alert on a latest value is checked whole by its receipt, and must get 0 again.
  A scratch copy ran `upgrade` from `01c2cc0` with seed 66 on a debug build, and gave `verify` every document on the loggers. It passed, and all eight documents on the latest value got 0.
- **The audit's new test: accepted.** It changes no check. All the audit's tests take under 2 s, and the new one passed 18 runs of 18, six at a time on two cores.

That reader also checked a later change, which ends the twins 5 s before the final logs are read. A run of `chaos` with seed 114 had broken `durable` and `one-order`, since the log grew as it was read.
**That was no fork.** A separate script put the log together from all the answers in that record. No two differed on an index, and the seals of all 1,966 sizes are for prefixes of it.
But the twins' end would have excused a node that they had kept behind. So each correct node must now first show, while they run, all that had been seen saved 3 s before. A reader who had not written that found that it only adds a demand.
Its first form failed two runs, since the judge could not parse its request. With that mended, `chaos -nodes 7 -gauges 40 -spells 4 -wire` passed with seed 114. A run of `dry` beside the first two, with no twins, found [O21](../bugs/bug-o21-refusals-after-a-pause.md).

### The four promises that had no verdict

These are of `edfd33b8`, but for the demo. The drills and the simulator are the project's own tools, so they are weaker evidence than the checks above.

- **P22.** `valley` ran on 130 real nodes with 400 gauges, on eight cores: 15% loss, and a quarter killed. It passed, with a p99 of 613 ms, no stall over 0.8 s, and 36 MB a node at most.
  `churn` at that size saved all 34,800 readings with no stall over 1.2 s, but **failed its own limit of 1 s, with a p99 of 1,244 ms.** That is within the promised 3 s, and the limit was set for 1,000 nodes. `01c2cc0` took 3,266 ms in the same drill.
  In the simulator, `valley` ran on 1,000 nodes with 4,000 gauges, cut to 24 s with the kill at 6 s. It passed, with a p99 of 512 ms, no stall over 0.4 s, and 430 kB/s a node.
- **P94.** The plans kill, pause and cut off whichever nodes are authors, and the valley goes on. Among 1,000 simulated nodes each sent 90 votes a second, so votes go to samples and not to all. That each node orders the DAG alone cannot be seen from outside.
  By [the protocol](../../docs/protocol.md), readies are not sent while all goes well, and the samples come from a public shuffle.
- **P95.** The quorum's arithmetic was checked for every n up to 1,000. The two calculated columns of [the odds](../../docs/protocol.md#the-odds-of-sampling) were worked out anew from the page's own sample sizes, for 40 nodes and more, and agree.
  The command in [`experiments/`](../../experiments/README.md#the-odds-of-tidewatchs-own-samples) printed every figure of that table again. [The research](../decisions/research.md) is written down, and its sources were not read again.
- **P96.** The figures in the README's two tables of waits, and its 417 kB and 57 ms, match the stored reports of the drills on 1,000 nodes. Those are of older code, and one machine cannot repeat them. The shim ran under 130 real processes above, and at `d8c11eed` the README's `demo` started its valley and saved readings.

## At `d8c11eed`

The whole check was repeated on a release build, with seed 114 and the three mended checks, in 29 minutes on eight cores. Each run was made once. Later commits changed the program again, and these runs say nothing of those changes.
**22 of 25 runs of plans passed. None lost a saved reading, forked a log, logged a forgery or gave a wrong answer.** `beyond` failed as it is meant to, one failure was the check's own, and one is a new miss of time.

| | `-plan` | Nodes | Verdict | Cause |
|--:|---|--:|---|---|
| 281 | `ailing -gauges 150` | 4 | passed |  |
| 282 | `liars -gauges 40` | 4 | passed |  |
| 283 | `upgrade -gauges 40 -earlier edfd33b8` | 4 | passed |  |
| 284 | `known -gauges 200` | 7 | passed |  |
| 285 | `lull -slow` | 7 | passed |  |
| 286 | `field -gauges 40` | 4 | passed |  |
| 287 | `chaos -gauges 100 -wire` | 7 | broke durable, follows-all, one-order, reaches-all, true-reads | The check's fault, and no fork: see below |
| 288 | `wayout -gauges 60` | 7 | passed |  |
| 289 | `relapse` | 4 | passed |  |
| 290 | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | passed |  |
| 291 | `disks -gauges 100 -slow` | 7 | passed |  |
| 292 | `twins -gauges 150` | 13 | passed |  |
| 293 | `dry -wire` | 4 | passed |  |
| 294 | `behind` | 4 | passed |  |
| 295 | `upgrade -gauges 40 -earlier ad12451` | 4 | passed |  |
| 296 | `far -gauges 100` | 7 | passed |  |
| 297 | `mistakes` | 4 | passed |  |
| 298 | `handover -gauges 100` | 13 | passed |  |
| 299 | `hung -gauges 150` | 4 | passed |  |
| 300 | `beyond -gauges 100` | 4 | broke drains, gauge-keeps, reaches-all, stays-up, true-tools | As it always does, and nothing else |
| 301 | `upgrade -gauges 40 -earlier 65501da` | 4 | passed |  |
| 302 | `control` | 13 | passed | The twins forked the log, and were caught |
| 303 | `jitter` | 4 | broke in-time, timely | **[O20](../bugs/bug-o20-sudden-satellite.md),** which is new. When every link turned slow, the p99 was 3,174 ms. One old receipt was 0.1 s over its limit then too, with the cores 0% idle, which is [T12](../bugs/bug-t12-too-few-cores.md) |
| 304 | `rest` | 7 | passed | Alone on the cores |
| 305 | `known` | 49 | passed | Alone on the cores, and with the twins ended as below |

**`audit/run -power -seed 114` passed 27 of 27,** alone on the cores, with 520,960 entries in the log and a p99 of 75 ms. **All ten trials passed,** with `EARLIER` = `edfd33b8`.

**Run 287 stands as failed, but its log did not fork.** A twin had held four entries of cheats for about 7 s, and three were logged during or just after the reading of the final logs. The judge takes the longest final log for the whole, so it called the later seals false.
A scratch judge added the last two entries from the nodes' streams. Every final log was a prefix of that log, every correct node had streamed its last seal, and every check held but that the final logs be equal.
So the check now ends the twins before it reads the final logs, and the judge excuses nothing more. [A second reader's verdict](#three-checks-that-were-wrong) is above.

### The run of `chaos` with seed 114, checked anew

**It was no fork, and nothing was lost.** A further reader, who had written none of the node or the check, worked from a copy of the record, with a script that shares no code with either.

- The 112,221 receipts and followed entries and the 18,091 pages that clients saw give 42,504 indices, with no hole and one entry at each. Every entry has its sensor's signature, by a strict Ed25519, and its sensor's next number.
- All 3,728 different seals have the root of a prefix of that log, and no later round has a smaller size.
- Each of the six correct nodes served the same entries at 42501 to 42503, and a seal for all 42,504. They are two readings and a gap that cheats had handed to the second twin 7 to 8 s before. They were sealed between 189.2 and 190.1 s, and the final logs were read to their ends between 189.2 and 189.3 s.
- Given that log as the final one, the judge found no breach but `reaches-all`, which compares the six readings that had ended too soon. That covers the seals' signatures, and every path and consistency proof.

The nodes' disks could not be read, since `run` deletes a valley's folders even when it keeps the record. So this shows what the nodes signed and served. The run still stands as failed.

### The tests that were changed after `edfd33b8`

That reader also went through every change to an existing test, scenario, planted bug, script and check. No limit or seed of a scenario has changed.

| The change | Verdict |
|---|---|
| The twins end before the final logs are read | **It was weaker, and is mended.** The demand on each node while they run is sound: it allows 3 s, and the last stage has by then been idle for as long. But `drains` would still have counted a receipt that came only after their end, and now does not |
| `abstains` in `margin.rs` repeated any question that got no answer | **It was weaker, and is restored.** It would have excused a sound or a starting node that ignored a first question. Only the test of a disk that hangs at rest now repeats one, once |
| The narrowed `old-receipts` and `true-tools` | Each excuses less than its first form, and has planted breaches. Accepted |
| Seven tests and seven planted bugs went with backing | They tested rules and a message that are gone, or gave 60 s where a test that remains gives 5 s. Two tests of [R2](../bugs/bug-r2-dismissals-pile-up.md) that passed are expected failures again, with their assertions. That is an undone fix, and is in the known issues |
| Two storms in `plots.rs` lost their random draws for backing | With those draws put back, both passed too, and resumed within 1 s. So the change hides no failure |
| Two planted bugs in `dag.rs` were reworded | They plant the same bugs |
| A moved spool leaves the original its annex, and two tests of torn writes lay the file that a crash leaves | The first had demanded a loss. The others keep their assertions. As strict |
| The expected failure in `leads.rs` was replaced | It demanded the pause of the lag, which the fix does not use for that. Its successors demand `unknown` of the gate, and the same leads of the steady clock. As strict |
| O17's all-clear may be in a new list, and the wrong clocks in `cli/liar.rs` are signed | The documents, times and assertions are the same. As strict |
| All other expected failures that became tests | They have the same histories, seeds and assertions |

With `drains` mended, `chaos -nodes 7 -gauges 30 -spells 3 -wire` passed with seed 114, as it had with a draft of that mend. Beside the draft's run, `short -doctor` caught 65 of 65 planted lies, but broke `in-time` and `coap-in-time`.
The two valleys shared two cores, which were 0% idle, and the checker itself woke 884 ms late. These two mends only add demands. That of `drains` has since been [read again](#the-last-changes-to-the-check-read-again), and the other has had no reader of its own.

## After the last fixes, at `59e2af4a` and `9885886d`

A further model, which wrote none of the node or the check, repeated the whole check on a release build of `59e2af4a`, with seed 121, and changed no check. Each run was made once, up to four at a time on eight cores.
**24 of 25 runs of plans passed, and `beyond` failed as it is meant to. None lost a saved reading, forked a log, logged a forgery or gave a wrong answer,** but for the control's fork. No new bug was found.
These runs did not meet O19, O20 or O21, which were open then.

| | `-plan` | Nodes | Verdict | Cause |
|--:|---|--:|---|---|
| 306 | `ailing -gauges 150` | 4 | passed |  |
| 307 | `liars -gauges 40` | 4 | passed |  |
| 308 | `upgrade -gauges 40 -earlier edfd33b8` | 4 | passed |  |
| 309 | `known -gauges 200` | 7 | passed |  |
| 310 | `field -gauges 40` | 4 | passed |  |
| 311 | `lull -slow` | 7 | passed |  |
| 312 | `chaos -gauges 100 -wire` | 7 | passed |  |
| 313 | `wayout -gauges 60` | 7 | passed |  |
| 314 | `relapse` | 4 | passed |  |
| 315 | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | passed |  |
| 316 | `disks -gauges 100 -slow` | 7 | passed |  |
| 317 | `twins -gauges 150` | 13 | passed |  |
| 318 | `dry -wire` | 4 | passed |  |
| 319 | `behind` | 4 | passed |  |
| 320 | `upgrade -gauges 40 -earlier ad12451` | 4 | passed |  |
| 321 | `far -gauges 100` | 7 | passed |  |
| 322 | `mistakes` | 4 | passed |  |
| 323 | `handover -gauges 100` | 13 | passed |  |
| 324 | `hung -gauges 150` | 4 | passed |  |
| 325 | `upgrade -gauges 40 -earlier 65501da` | 4 | passed |  |
| 326 | `beyond -gauges 100` | 4 | broke drains, gauge-keeps, reaches-all, stays-up, true-tools | As it always does, and nothing else |
| 327 | `control` | 13 | passed | The twins forked the log, and were caught |
| 328 | `jitter` | 4 | passed |  |
| 329 | `rest` | 7 | passed | Alone on the cores |
| 330 | `known` | 49 | passed | Alone on the cores |

**`audit/run -power -seed 121` passed 27 of 27,** alone on the cores, with 522,922 entries in the log and a p99 of 89 ms. It resumed within 2.4 s each time. **All ten trials passed,** with `EARLIER` = `edfd33b8`.

The program then changed in one place: a failed write to a gauge's reserve counts as used room again ([G20](../bugs/bug-g20-kill-in-the-middle-of-a-write.md)).
So the plans and trials that bear most on the gauge's spool ran on a release build of `9885886d`, which has the final program, with seed 122. **All seven plans passed, and so did `errors.py`, `spools.py`, `rot.py`, `brokers.py` and `values.py`.**
None of them has a really full disk, so the changed lines rest mainly on their own tests.

| | `-plan` | Nodes | Verdict | Cause |
|--:|---|--:|---|---|
| 331 | `field -gauges 40` | 4 | passed |  |
| 332 | `liars -gauges 40` | 4 | passed |  |
| 333 | `upgrade -gauges 40 -earlier edfd33b8` | 4 | passed |  |
| 334 | `upgrade -gauges 40 -earlier 01c2cc0` | 4 | passed |  |
| 335 | `short -gauges 100 -doctor` | 4 | passed | 65 of 65 lies were caught |
| 336 | `upgrade -gauges 40 -earlier ad12451` | 4 | passed |  |
| 337 | `upgrade -gauges 40 -earlier 65501da` | 4 | passed |  |

### The last changes to the check, read again

The same model read the four changes that narrowed an excuse or added a demand. **Each only adds a way to fail, and all four stand.** The runs above had them all.

| Change | Verdict |
|---|---|
| `b7307f82`: `old-receipts` is timed from the start unless the reads of more than f disks hang | The stages that it excuses are a part of those that were excused before. Its planted case fails with the change undone |
| `69534bdb`: `verify` must pass an earlier follower's alert on a latest value | It allows 0 where 0 or 3 were allowed. The one logger with such a rule is not among those whose rule never holds, so no alert that is known to be false gains a pass. Its planted case fails with the change undone |
| `1698aea3`: each node must be level before the twins are ended | Sound, by reading. It has no planted breach. It asks for a seal and three entries, so a node with rotten files may still finish mending the rest after the twins' end. Only `chaos`, `lull` and `dry` have twins and rot together |
| `987a2d8d`: `drains` counts no receipt that comes after the twins' end | Sound, by reading. With no twins it is the old check. It has no planted breach |

That model also held each verdict against the known issues, and two more promises now count as broken, by bugs that were known already.
P57 does since CoAP shares the false refusal of O21. P64 does since a gauge that drops new input as a repeat (G6, G7) can still end with 0. Both rest on reading the source and those bugs' files, and no run has shown either.

## What it still lacks

- Liars among the nodes' votes, other than twins: so no pile of rounds (K5, R2), and no forgery or false history that is offered to a peer.
- Serial ports and really full disks at the gauge; a follower on a thin link or with a full disk; wrong clocks at gauges and followers, and clocks that run fast or slow.
- Hostile crowds (N5, N9 to N11), and a backlog on thin links (T8). T4 shows only if `behind` is given `-gauges 1300`, which was not repeated.
- P22 on 1,000 real nodes, P23 at its own size, and any plan above 49 nodes since the fixes began.
