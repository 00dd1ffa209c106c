# Bugs

Reviews of commit `01c2cc0` found most of these, and the attempts to break their fixes found the rest. Each file tells how a bug showed, its cause, what was tried, its test and what the fix cost.
Ids that share a row are one bug, found more than once. What is left of a bug is among [the known issues](../../docs/known-issues.md), or is a limit that the manual states.

## Gauges and the firmware

| Id | Bug | Status |
|---|---|---|
| [G1](bug-g1-rewinding-node.md) | One lying node held a firmware gauge for ever | fixed |
| [G2](bug-g2-dawdling-node.md) | One lying node made a firmware gauge's delay grow without bound | fixed |
| [G3](bug-g3-rain-header.md) | The word "Rain" in an ignored column cost every later row | fixed |
| [G4](bug-g4-rows-lost-with-neighbours.md) | Good rows were dropped with their neighbours | fixed |
| [G5](bug-g5-half-a-line.md) | Half a line was signed as a value | fixed, but for input that looks alike |
| [G6, K2](bug-g6-k2-mqtt-twice.md) | MQTT messages were logged twice, by the hundred | fixed, but for input that looks alike |
| [G7](bug-g7-full-disk.md) | A backlog that filled the disk was never handed in | partly fixed |
| [G8, K1](bug-g8-k1-gap-receipt.md) | A liar used a gap's receipt to have a saved reading signed again | fixed |
| [G9](bug-g9-oversize-messages.md) | After some oversize messages the gauge heard nothing more | fixed |
| [G10](bug-g10-dollar-topics.md) | Messages on topics that start with `$` were acknowledged and thrown away | fixed |
| [G11](bug-g11-clean-stop.md) | A clean stop lost lines that had been read, and exited with 0 | fixed |
| [G12](bug-g12-signed-again-twice.md) | A reading that was signed again could be logged twice | fixed |
| [G13](bug-g13-gauge-memory.md) | One liar took a waiting gauge to 280 MB | fixed |
| [G14](bug-g14-unread-output.md) | A gauge whose output was not read stopped, and ignored SIGTERM | fixed |
| [G15](bug-g15-unknown-header.md) | Rows under an unknown header were signed under the old columns | fixed, but for input that looks alike |
| [G16](bug-g16-c-example-input.md) | The C example signed what was no level | fixed |
| [G17](bug-g17-lost-spool.md) | Firmware whose spool was lost dropped its readings | partly fixed |
| [G18](bug-g18-bad-sector.md) | One bad sector stopped the gauge at every start, and waiting rows were dated late | partly fixed |
| [G19](bug-g19-earlier-topic.md) | After a change of topic, MQTT messages were logged twice | partly fixed |
| [G31](bug-g31-liar-and-interval.md) | With a `receipt_interval`, one liar held a gauge's readings for that interval | partly fixed |
| [G32](bug-g32-slow-radio-links.md) | Radio gauges on slow links missed the 3 s | partly fixed |
| [G33](bug-g33-radio-after-an-outage.md) | After an outage, a radio gauge was slow to find a live node | fixed |
| [G34](bug-g34-a-receipt-for-each-reading.md) | A receipt for each reading costs an interval's saving, and stalled on very slow disks | partly fixed |
| [G35](bug-g35-retries-keep-a-valley-slow.md) | Radio gauges' retries keep a busy valley slow | partly fixed |
| [G20](bug-g20-kill-in-the-middle-of-a-write.md) | A kill in the middle of a write has a row logged twice, or leaves a false gap | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [G36](bug-g36-unread-reserve.md) | A read that fails at a start has the rows of the reserve wiped | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [O18](bug-o18-spool-cut-short.md) | A spool's file that is cut short or removed loses its readings, with no gap and no word | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [O16](bug-o16-failed-read-doubles-messages.md) | A read that fails at a restart has MQTT messages logged twice | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [O14](bug-o14-rot-among-unnumbered-rows.md) | One rotten byte silently loses hundreds of a new gauge's rows | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [O13](bug-o13-lost-bookmark-signs-a-wrong-value.md) | After one failed write of its bookmark, a gauge signs half a row, under the wrong kind | fixed by [the new spool](../decisions/one-store-one-commit.md) |
| [O11](bug-o11-file-logged-twice.md) | A gauge logs a whole file twice, after a torn bookmark or a `chmod` | fixed |
| [O7](bug-o7-c-example-signs-half-a-row.md) | The C example signs the rest of a row after a kill | fixed |
| [K4](bug-k4-covered-readings.md) | The firmware called a reading saved that was not in the log | fixed |

## Gates, followers and the page

| Id | Bug | Status |
|---|---|---|
| [A1](bug-a1-late-seals.md) | One liar kept a gate `clear` for a minute after a flood was saved | fixed |
| [A2](bug-a2-export-on-a-thin-link.md) | An export that catches up chokes a thin link | fixed |
| [A3, A7, K3](bug-a3-a7-k3-history-sent-again.md) | History that is sent again gives `clear`, or an all-clear, in a flood | [redesigned](../decisions/rules-on-log-time.md) |
| [A4](bug-a4-liar-streams-empty-pages.md) | One lying node stops the follower's state | fixed |
| [A5](bug-a5-state-waits-at-the-broker.md) | Over MQTT the state waits for exports and documents | fixed |
| [A6](bug-a6-follower-exits-on-a-full-disk.md) | The follower exits at the alert if its disk is full | fixed |
| [A8](bug-a8-readings-logged-twice.md) | A reading that is logged twice raises a false alert | [redesigned](../decisions/rules-on-log-time.md) |
| [A9](bug-a9-second-flood-has-no-alert.md) | With `agree`, a second flood gets no alert document | fixed |
| [A10](bug-a10-page-forgets-a-level.md) | The page forgets a flooded gauge whose newest entry has no level | fixed |
| [A11](bug-a11-clocks-export-and-python.md) | Clocks that are ahead, an unsynced export, and Python's `follow` | fixed |
| [A12](bug-a12-followers-with-one-secret.md) | Followers with one secret can speak for each other | [redesigned](../decisions/rules-on-log-time.md) |
| [A13](bug-a13-silent-gauges-and-wrong-clocks.md) | A gate hears `clear` while a flood silences its gauges, or a clock is wrong | [redesigned](../decisions/rules-on-log-time.md) |
| [O17](bug-o17-true-alert-after-an-upgrade.md) | `verify` calls a true alert false, if its follower was upgraded shortly before | [redesigned](../decisions/rules-on-log-time.md) |
| [O12](bug-o12-inexact-exports.md) | JSON and SenML exports are off in the last digits of extreme values | fixed |
| [O8](bug-o8-false-rise-after-old-samples.md) | A falling river raised an alert for a rise | fixed |

## Nodes, their disks and their answers

| Id | Bug | Status |
|---|---|---|
| [K6](bug-k6-old-end-of-the-log.md) | `tail --once`, `submit`, a new spool and Python took an old end of the log for the newest | fixed |
| [K7](bug-k7-ready-in-an-outage.md) | `/readyz` said 200 for 25 s of an outage | fixed |
| [K8](bug-k8-upgrades.md) | A clean stop left saved readings only in the journal, and an error advised throwing it away | fixed |
| [K10](bug-k10-margin-too-high.md) | The margin counts a node that has stopped voting | fixed, but for the fault model |
| [K11](bug-k11-replayed-datagrams.md) | Replayed datagrams make a dead node look live | fixed |
| [N1](bug-n1-behind-and-healthy.md) | A node that was paused or cut off said `healthy`, and answered from its old log, all through its catch-up | fixed |
| [N2](bug-n2-watchdog-drift.md) | Under systemd, a node closed its gauges' connections after some weeks | fixed |
| [N3](bug-n3-lost-volume.md) | A lost volume was mended at one piece in 2 s, with no receipts meanwhile | fixed |
| [N4](bug-n4-hung-disk.md) | On a hung disk a node stayed healthy, never stopped and grew | fixed |
| [N5](bug-n5-coap-crowd.md) | A stranger with no key kept CoAP gauges out | partly fixed |
| [N6, O2](bug-n6-o2-coap-before-catch-up.md) | Over CoAP, a node told a sensor's last number before it had caught up | fixed |
| [N8](bug-n8-failed-reads.md) | One failed read at the start destroyed a sound journal | fixed |
| [N9](bug-n9-hidden-hoard.md) | A client could hide the memory that it held, and gauges were closed in its place | fixed |
| [N10](bug-n10-old-receipts-behind-strangers.md) | Strangers' reads held up gauges' old receipts and last numbers | fixed |
| [N11](bug-n11-gaps-in-the-heap.md) | A stranger took a node past 128 MB | fixed |
| [N12](bug-n12-many-volumes.md) | A long log that had lost both checkpoints could never start | fixed |
| [N13](bug-n13-rot-on-every-node.md) | A log was past mending, though every piece survived three times | fixed |
| [N14](bug-n14-rot-in-the-last-batch.md) | Rot in the journal's last batch could go unseen after a power cut | partly fixed; the rest is in the fault model |
| [N31](bug-n31-rogue-behind-a-nat.md) | A rogue behind a NAT crowds out its CoAP neighbours | partly fixed |
| [O15](bug-o15-paused-with-its-clocks.md) | A node that was paused with its clocks gives old answers of any age | fixed |
| [O9](bug-o9-old-receipts-on-slow-disks.md) | On a slow disk, an answer in lines lacks its old receipts, or its first line is late | fixed |
| [O1, N7](bug-o1-n7-coap-words.md) | Over CoAP, a dropped reading or a forgery was said to be in the log | fixed |
| [O3](bug-o3-hung-reads.md) | One hung read froze a node's whole API | fixed |
| [S3, M1](bug-s3-m1-healthy-too-soon.md) | A node was `healthy` while it still counted as lost, or before it could vote | fixed |

## Restarts and liars

| Id | Bug | Status |
|---|---|---|
| [H1](bug-h1-paused-node-will-not-catch-up.md) | A paused node refused to catch up for longer than it was paused | fixed |
| [H2](bug-h2-liars-in-office-fill-memory.md) | Liars in office took a node to 300 MB | fixed |
| [H3](bug-h3-stolen-keys-and-a-slow-sync.md) | Stolen sensor keys turned a disk's pause into an exit | fixed |
| [H4](bug-h4-requests-hold-up-the-protocol.md) | Two datagrams from each liar stopped a node's protocol thread for 6.5 s | fixed |
| [H5](bug-h5-sums-fill-memory.md) | Liars took a node of 1,000 to 158 MB with sums of votes | fixed |
| [H7](bug-h7-stolen-keys-fill-disks.md) | Stolen sensor keys fill the disks faster than the documents said | partly fixed |
| [K5, H6, R1](bug-k5-h6-r1-rounds-pile-up.md) | One liar and one dead node piled up rounds | fixed |
| [K9](bug-k9-rival-seal.md) | A node dropped its saved reading for a rival log's, in silence | fixed, but for the fault model |
| [R2](bug-r2-dismissals-pile-up.md) | A liar that keeps having the authors dismissed piles up rounds | partly fixed |
| [R3](bug-r3-slow-repair-after-a-blackout.md) | After a blackout, a node that missed full vertices was served at a trickle | fixed |
| [S1](bug-s1-recovered-node-lost-again.md) | A wiped node that had recovered was lost again after a blackout | fixed |
| [S2](bug-s2-stale-measure-of-voting.md) | After a slow spell, one node sank every election for ever | fixed |
| [S4](bug-s4-old-disk-votes-twice.md) | A node with an old disk votes twice | partly fixed; the rest is in the fault model |
| [S5](bug-s5-checkpoint-outlives-its-seal.md) | A checkpoint in the middle of a fetch could outlive the seal that the fetch was for | fixed |
| [S6](bug-s6-way-out-of-lost-journals.md) | The way out of lost journals can hang, or fork the log | partly fixed; the rest is in the fault model |

## The 3 s promise

| Id | Bug | Status |
|---|---|---|
| [T1](bug-t1-jitter.md) | Jitter was taken for a queue, and waits grew without end | fixed |
| [T2](bug-t2-far-nodes.md) | A few far nodes turned one author's restart into 5 to 40 s without a seal | partly fixed |
| [T3](bug-t3-links-turn-slow.md) | When every link turned slow, correct authors were dismissed | partly fixed |
| [T4](bug-t4-needed-laggard.md) | A quorum that needs a node which is still fetching seals nothing | open |
| [T5](bug-t5-long-round-trips.md) | On long round trips, a change of author took more than 3 s | partly fixed |
| [T6](bug-t6-ambush.md) | Liars that hold every lane, or play for time, delay readings | partly fixed |
| [T7](bug-t7-aimed-attacks.md) | An attacker who strikes each new author delays every reading | open |
| [T8](bug-t8-backlogs-on-thin-links.md) | On links that the load nearly fills, a backlog outlasts its cause | partly fixed |
| [T9](bug-t9-liars-oust-authors.md) | Where the quorum needs a far node, liars can get correct authors dismissed | partly fixed |
| [T10](bug-t10-radio-modems.md) | A few nodes on radio modems miss now and then when one is away | partly fixed |
| [T11](bug-t11-slow-quorum.md) | A quorum that needs a slow disk takes five of its syncs | partly fixed |
| [T12](bug-t12-too-few-cores.md) | On too few cores, a burst or a surge takes more than 3 s | open |
| [T13](bug-t13-largest-backlogs.md) | Five seeds of the swarm do not drain their backlogs in time | partly fixed |
| [T14](bug-t14-slow-radio-gauges.md) | Radio gauges missed 3 s on slow links and after an outage | fixed |
| [T15](bug-t15-slow-regrouping.md) | After a blackout, a bare quorum with laggards takes more than 5 s to resume | open |
| [T16](bug-t16-seen-late.md) | A node that lost most of its links or bandwidth served readings late | partly fixed |
| [T17](bug-t17-liars-on-thin-links.md) | Liars can overload links that are nearly full, and three more attacks on time | partly fixed |
| [T18](bug-t18-retries-after-a-stall.md) | After a stall, gauges' retries keep a valley late that has little processor time to spare | partly fixed |
| [O10](bug-o10-far-node-stuck-behind.md) | A far node fell behind, and its fetch stood still for 20 s | fixed |
| [O19](bug-o19-short-slow-spell.md) | A short spell of slow links can leave the sending rate low | open |
| [O20](bug-o20-sudden-satellite.md) | A small valley is late when all its links turn very slow at once | open |
| [O21](bug-o21-refusals-after-a-pause.md) | A node that wakes from a pause can say for a moment that it is catching up | fixed |
| [U1, O4](bug-u1-o4-handover.md) | A fetch went round and round the peers that had been cut off | fixed |
| [U2, O5](bug-u2-o5-after-a-slow-spell.md) | A slow spell outlived itself in the timers and the sending rate | partly fixed |
| [U3](bug-u3-doubled-waits.md) | Waits that a storm had doubled took 40 s to come down | partly fixed |
| [U4, O6](bug-u4-o6-gauges-told-of-a-stall.md) | A gauge that was told of a stall asked one node at a time, ever later | fixed by [the door](../decisions/the-door.md) |

## Commands, tests and other limits

| Id | Bug | Status |
|---|---|---|
| [C1](bug-c1-counted-twice.md) | `audit` and `sim --add` counted a copy twice, and a swarm ignored `--html` | fixed |
| [C2](bug-c2-large-limit.md) | A very large `limit` was refused | fixed |
| [C3](bug-c3-newcomers-closed.md) | Strangers with thousands of addresses can have a new connection closed | partly fixed |
| [C4](bug-c4-far-candidate-test.md) | The test of a candidate that is far from the quorum could not fail for its bug | fixed |
| [C5](bug-c5-starving-liars.md) | `starve` and `padding` were dismissed before they did harm, and liars that are not miss the 3 s | partly fixed |
| [M2](bug-m2-shim-delivers-early.md) | The drills' shim delivered datagrams early, and its test failed now and then | fixed |

## Found after `197bc41e`

- [A gauge's 32 nearest nodes can withhold an unsaved alert](bug-32-liars-hide-an-unsaved-flood.md)
- [The failure code 999 was signed under any conversion](bug-999-under-any-conversion.md)
- [An alert stood for as long as its gauge's clock had been set back](bug-alert-stands-after-a-clock-is-set-back.md)
- [No document is filed while the folder of alerts is away](bug-alerts-folder-is-not-made-again.md)
- [An all-clear went out in a flood, while the gate said `unknown`](bug-all-clear-in-a-flood.md)
- [Low readings that are all held back until their wrong dates give `clear`](bug-all-readings-held-until-their-dates.md)
- [Each restart gave a thief another day's allowance](bug-allowances-renewed-by-a-restart.md)
- [An old, low level was shown in place of a flood](bug-an-old-level-replaces-a-flood.md)
- [`apply` exited with 1 for a change that was in force](bug-apply-again-exits-with-1.md)
- [`apply` confirmed a revocation that a restore had undone](bug-apply-confirms-an-undone-change.md)
- [`apply` denied a change that was in force, and failed one that came into force later](bug-apply-misreports.md)
- [`apply` released nodes whose history the newcomers had not checked](bug-apply-releases-before-the-check.md)
- [`apply` never succeeded where all nodes had `[operators]`](bug-apply-under-an-operators-listener.md)
- [An archive that reached past a restore could not be opened](bug-archive-reaches-past-a-restore.md)
- [An archive passed 128 MB under mixed crowds](bug-archive-under-mixed-crowds.md)
- [An archive's checks read the page cache](bug-archives-read-the-cache.md)
- [`audit` passed an edited receipt, and `export` an emptied archive](bug-audit-and-export-pass-too-much.md)
- [`audit` failed a sound node that dropped history meanwhile](bug-audit-fails-a-node-that-drops.md)
- [The audit's nodes starved beside other tests](bug-audits-nodes-starve.md)
- [Old rows in an awaited copy were dated by its making](bug-awaited-copy-dated-by-its-making.md)
- [A flood waited behind a backlog that was throttled for its dates](bug-backlog-throttled-by-its-dates.md)
- [One unreadable sector stopped a node at every start](bug-bad-sector-stops-a-node.md)
- [A node that had failed could not end while its standard error was blocked](bug-blocked-last-message.md)
- [The end of a broken document was signed as a row](bug-broken-document-passes-for-rows.md)
- [A broker can drop an alert for a siren that is behind](bug-broker-drops-a-sirens-alert.md)
- [A broker's crash doubled or lost rain, and its full queue lost rain, with no gap](bug-broker-goes-back-or-overflows.md)
- [A broker's crash, or its second use of an identifier, lost rain with no gap](bug-brokers-silent-losses.md)
- [Taking out `silent_after = "20m"` was not seen as an edit](bug-cache-outlives-an-edit-of-silent-after.md)
- [`10M` was ten months](bug-capital-m-is-months.md)
- [A change of topic could lose a message, behind a gap](bug-change-of-topic-discards-a-session.md)
- [A signed change of the roster never expired](bug-changes-never-expire.md)
- [Links that turned long, or recovered, passed for slow authors and queues](bug-changing-links-pass-for-faults.md)
- [Three files of the gauge's tests had come to ask less](bug-checks-of-the-gauge-asked-less.md)
- [`clear` is slow at a light follower beside a flapping gauge](bug-clear-is-slow-beside-a-flapping-gauge.md)
- [A gate said `clear` while its agreement's alert had no all-clear](bug-clear-while-an-agreement-stands.md)
- [Nodes that were put back forked the log beside clients that knew better](bug-clients-seals-were-not-heard.md)
- [A clock that goes wrong in an outage raises no unsaved alert](bug-clock-goes-wrong-in-an-outage.md)
- [Holes that are close together pass for a habit](bug-close-holes-pass-for-bursts.md)
- [CoAP gave strangers a private log's readings](bug-coap-gives-a-private-log-away.md)
- [On long links, CoAP never refused a wrong key for good](bug-coap-never-refuses-on-long-links.md)
- [After a stall, a busy node closed its gauges' connections half served](bug-connections-closed-half-served.md)
- [An archive of another log said that it was level](bug-copier-of-another-log-says-level.md)
- [A copy from a stopped node left out the changes of the roster](bug-copy-from-a-disk-lacks-changes.md)
- [Corrected rain was added to the old value](bug-corrected-rain-is-added-up.md)
- [The total after a corrected one was signed whole](bug-corrected-total-passes-for-a-reset.md)
- [A correction that is taken back is not logged](bug-correction-that-is-taken-back.md)
- [A counter's rain was signed again after another input had filled a hole](bug-counter-doubled-after-a-backfill.md)
- [A change of a counter's unit was signed as rain](bug-counter-outlasts-its-unit.md)
- [A new instrument's total was counted from the old one's](bug-counter-outlives-its-instrument.md)
- [A counter's failure code or glitch was signed as a cloudburst](bug-counter-signs-false-rain.md)
- [A counter's rain from a long silence raises a false alert](bug-counters-drizzle-passes-for-a-cloudburst.md)
- [A crash and an edit left an alert with no end](bug-crash-and-edit-orphan-an-alert.md)
- [A node that was cut off denied an epoch's end over CoAP](bug-cut-off-node-denies-an-epochs-end.md)
- [A download that broke off behind a dry row had half a value signed](bug-cut-row-behind-a-zero.md)
- [A file's last value was signed though it had lost whole digits](bug-cut-whole-number.md)
- [One damaged segment in one of two archives shut out every empty node](bug-damaged-archive-shuts-out-empty-nodes.md)
- [The way out of lost journals dropped readings that a disk still held](bug-damaged-journal-drops-readings.md)
- [Dead authors were waited for too long](bug-dead-authors-waited-for.md)
- [A gauge whose probe had never worked was listed as on time](bug-dead-probe-is-on-time.md)
- [An index such as `41.07` is lost on a program that rounds it](bug-decimal-index.md)
- [A node that was far behind stood still while it caught up](bug-declines-use-up-a-fetchs-share.md)
- [Deleted last rows cost as many new ones](bug-deleted-rows-cost-new-ones.md)
- [A node forgot in a cut that a peer's first roster differed](bug-differing-roster-is-forgotten.md)
- [A backlog that is out of order has no all-clears](bug-disorderly-backlog-has-no-all-clear.md)
- [In an upgraded valley, an empty node could not rejoin once history was dropped](bug-drop-before-the-first-mark.md)
- [A gauge that drowned before its third reading stayed `clear` for 20 minutes](bug-drowned-before-its-pace.md)
- [Drowned gauges stayed `clear` for 20 minutes](bug-drowned-gauges-stay-clear.md)
- [A level that was dated early ended a hold too soon](bug-early-level-ends-a-hold.md)
- [An edit of a rule forgot a gauge that had drowned while high](bug-edit-forgets-a-drowned-gauge.md)
- [An edit of `valid` turned a drowned gauge's `alert` into `unknown`](bug-edit-of-valid-forgets-a-true-crest.md)
- [After an edit, a flood had no document](bug-edit-revives-an-identifier.md)
- [`verify` passed a late alert that was edited to have expired](bug-edited-expiry-passes-offline.md)
- [Rows without times were logged again after an edit, or a download that was slow or broke off](bug-edits-and-broken-downloads-double-rows.md)
- [An empty node could take hours to vote](bug-empty-node-checks-for-hours.md)
- [A file of equal tips got a gap at each rotation or download, and dated tips were doubled](bug-equal-tips-get-needless-gaps.md)
- [Equal tips of a bucket were logged as one, in silence](bug-equal-tips-logged-as-one.md)
- [An expired change could still come into force](bug-expired-change-comes-into-force.md)
- [The metric of a certificate's expiry overlooked its chain](bug-expiry-of-an-intermediate.md)
- [An export lost an entry after a full disk](bug-export-after-half-a-line.md)
- [A full disk or an unread pipe stopped a gate's state](bug-export-stops-the-state.md)
- [Two reads that failed at a start were taken for missing data](bug-failed-reads-cost-a-journal.md)
- [Faults added up in a spool through a long outage](bug-faults-add-up-in-a-waiting-spool.md)
- [A file that was given again had its rows doubled, or gave nothing to a new declaration](bug-file-given-again.md)
- [A file in another encoding vanished without a word](bug-file-in-another-encoding-vanishes.md)
- [Rain was lost or doubled in silence where two histories of a file look alike](bug-files-that-look-alike-left-no-gap.md)
- [Firmware told no node of a flood that began during an outage](bug-firmware-hides-a-flood-in-an-outage.md)
- [Firmware that knew better let the log fork](bug-firmware-shows-no-seal.md)
- [`verify` leaves some documents of 0.1.0 `UNVERIFIED`](bug-first-releases-documents-unverified.md)
- [The first row of a slow rain gauge with no period counts whole](bug-first-row-counts-whole.md)
- [The first tip that was taken for a repeat left no gap](bug-first-twin-left-no-gap.md)
- [Five liars held a radio gauge's readings for a whole interval](bug-five-liars-hold-an-interval.md)
- [A download's fixed end hid its new rows](bug-fixed-ends-hide-new-rows.md)
- [A logger that began to append `HIGH` lost a flood's first two values](bug-flag-costs-a-floods-first-values.md)
- [Some floods give `unknown` and no alert](bug-flood-gives-only-unknown.md)
- [A flood that takes an old one's very place gives `clear`](bug-flood-in-an-old-ones-place.md)
- [A flood from many addresses shrank the share of followers](bug-floods-shrink-readers-share.md)
- [A folder that was started with a fast clock outranks later ones](bug-folder-with-a-fast-clock-outranks-later-ones.md)
- [A follower kept quiet about a refused login, and an export that fell behind](bug-followers-silent-trouble.md)
- [Following a file lost or doubled rows in nine ways](bug-following-loses-and-doubles-rows.md)
- [A forged copy is called `waiting` while the log is slow](bug-forged-copy-is-called-waiting.md)
- [Forgeries kept a valley from resting, and were answered late](bug-forgeries-end-every-rest.md)
- [A fork was reported as a disk that cannot be written](bug-fork-blamed-on-the-disk.md)
- [Four liars could withhold an unsaved alert](bug-four-liars-hide-an-unsaved-flood.md)
- [A fresh row was dated early if its file or its pipe's writer was absent at the start](bug-fresh-row-dated-early.md)
- [A follower was fresh under a roster that was not the log's](bug-fresh-under-another-roster.md)
- [A broker's full queue left no gap if it was short, or if the gauge was restarted](bug-full-queue-unseen.md)
- [A gauge whose spool had filled its quota could stop for good](bug-full-spool-that-never-drains.md)
- [A gap in a drowned gauge's last window keeps its rise off the page](bug-gap-hides-a-rise-from-the-page.md)
- [A gate over MQTT said `clear` after it was paused with its follower](bug-gate-paused-with-its-follower.md)
- [Each gate could say `clear` to the others](bug-gate-speaks-for-its-follower.md)
- [`tail --sensor` refused a gauge that was newer than its roster's file](bug-gauge-newer-than-the-roster-file.md)
- [A gauge stalled after a restore, for a minute or for good](bug-gauge-stalls-after-a-restore.md)
- [On a private log, a gauge with no token waited for ever if all its input was saved already](bug-gauge-without-a-token-never-ends.md)
- [A growing file hid a mistyped `only`](bug-growing-file-ends-in-silence.md)
- [Half a row was signed at the start of a pipe, or joined to the next writer's](bug-half-rows-in-pipes.md)
- [The demo's test of a hangup failed under `nohup`](bug-hangup-test-under-nohup.md)
- [A low reading that was held back until its wrong date gave `clear`](bug-held-back-low-reading.md)
- [A history said "none left out" of readings that it had not searched for](bug-history-claims-too-much.md)
- [Nodes dropped history on samples, and took a snapshot on one archive's word](bug-history-dropped-on-samples.md)
- [A history that was continued at a node that was cut off ended too soon](bug-history-ends-at-a-stale-node.md)
- ["Verified, with none left out" left readings and gaps out](bug-history-leaves-entries-out.md)
- [Readings that were missing from uploads left a window `clear`](bug-holes-in-uploads-vouch-for-each-other.md)
- [One hung archive held up every old receipt](bug-hung-archive-holds-receipts.md)
- [One hung node dropped a relay under a long `--stale-after`](bug-hung-node-holds-a-patient-follower.md)
- [One gauge's hung disk stopped the other gauges of its process](bug-hung-spool-stops-other-gauges.md)
- [Retained messages were dropped if a broker stopped speaking MQTT 5 as its gauge was upgraded](bug-inherited-session-drops-retained-messages.md)
- [A sum stayed high by a value that an edit had made invalid](bug-invalid-sum-stays-high.md)
- [A value that an edit had made invalid kept its gauge high](bug-invalid-value-stays-high-through-an-edit.md)
- [The JSON line behind a power cut's zeros was lost](bug-json-behind-zeros.md)
- [Of two JSON members of one name, the first was lost](bug-json-members-of-one-name.md)
- [Any junk on a node's port blocked the way out of lost journals](bug-junk-blocks-the-way-out.md)
- [Under `keep_repeats`, a kill in one download had the next one's tips doubled](bug-kill-in-a-download-doubles-tips.md)
- [An archive that lagged behind a change of nodes could restore nothing](bug-lagging-archive-restores-nothing.md)
- [A whole file's last row is refused if it ends in a whole number and no newline](bug-last-whole-number-is-refused.md)
- [A node that was behind refused saved readings for good](bug-lasting-refusals-under-an-old-roster.md)
- [Under protocol 2, an earlier release's alert for a late reading is `UNVERIFIED`](bug-late-alert-unverified-under-protocol-2.md)
- [A misdated backlog was throttled if it came long after the nodes' start](bug-late-backlog-after-a-restart.md)
- [A late copy of a block made a true reading a forgery](bug-late-block-makes-a-forgery.md)
- [A gauge of a config never started if its key came late](bug-late-mount-loses-a-gauge.md)
- [A storm long after a counter's fall was taken for its return](bug-late-return-of-a-counter.md)
- [A node that had missed a change of the roster fetched one piece at a time](bug-learner-takes-loss-for-a-queue.md)
- [A node that was being removed said `waiting` before the wait was over](bug-leaver-says-waiting-at-once.md)
- [A level behind over 512 other readings in the archives is not shown](bug-level-deep-in-the-archives.md)
- [A liar kept a follower fresh on a lost log](bug-liar-feeds-a-lost-log.md)
- [One liar could keep a light follower stale](bug-liar-keeps-a-light-follower-stale.md)
- [A liar beside a dead node leaves true receipts `UNVERIFIED`](bug-liar-leaves-receipts-unverified.md)
- [With a liar's help, stolen gauge keys passed their allowances without end](bug-liars-bring-thieves-past-the-doors.md)
- [Liars and laggards could set log time back while every clock was right](bug-liars-set-log-time-back.md)
- [A liar could keep a light follower fresh on a lost log, by skipping marks](bug-light-follower-skips-its-proofs.md)
- [A light follower could not get past a long import in a large valley](bug-light-follower-stuck-at-an-import.md)
- [Liars can set log time back under protocol 1](bug-log-time-under-protocol-1.md)
- [`--logged-by` listed a reading that was measured later](bug-logged-by-claims-too-much.md)
- [A node called an entry `waiting` that its log had already shown](bug-logged-entry-is-called-waiting.md)
- [A long period let a hole in a flood pass for a whole hold](bug-long-period-excuses-a-hole.md)
- [A follower that has lost its cache can give a flood its own identifier](bug-lost-cache-gives-another-identifier.md)
- [A follower that had lost its cache lacked the alert that the others had](bug-lost-cache-skips-an-alert.md)
- [A follower spliced a lost log onto the present one](bug-lost-log-spliced-under-the-held-head.md)
- [Liars can keep a light follower fresh on a log that was lost within 20 s](bug-lost-log-within-20-s.md)
- [A liar could pass a lost log's history or last number off as current](bug-lost-logs-history-passes-as-current.md)
- [Four ways to lose rain left no gap](bug-lost-rain-left-no-gap.md)
- [Lost receipts verified after a restore](bug-lost-receipts-verify-after-a-restore.md)
- [Rows that a restore had lost stayed lost, if their numbers were used again or their spool was old](bug-lost-rows-hidden-after-a-restore.md)
- [A seal that one way out gave up stopped the next](bug-lost-seal-stops-a-second-way-out.md)
- [A lost spool dropped a counter's step with no gap](bug-lost-spool-drops-a-step.md)
- [A daily total lost its rain at the reset, with no gap](bug-lost-total-hides-a-reset.md)
- [The page's rules, and abandoned requests, took memory past a node's limit](bug-memory-beside-the-limit.md)
- [A node's memory in an overload, and under very large allowances](bug-memory-in-an-overload.md)
- [A labelled value that a message had cut short was signed](bug-message-cuts-a-labelled-value.md)
- [One misdated total hid the rain that followed it](bug-misdated-total-hides-rain.md)
- [A missed download left no gap under `--file` or on standard input](bug-missed-download-in-a-plain-file.md)
- [A known miss could grow without failing any test](bug-misses-without-ceilings.md)
- [Missing readings left a window whole](bug-missing-readings-leave-a-window-whole.md)
- [Mistyped addresses passed `apply`, and stopped the valley](bug-mistyped-addresses-stop-the-valley.md)
- [A mistyped `only` dropped every row, and a garbled label its rain](bug-mistyped-only.md)
- [A roster that mixed IPv4 and IPv6 passed its check](bug-mixed-address-families.md)
- [An MQTT gauge dropped rows after it fell back to 3.1.1](bug-mqtt-fallback-drops-rows.md)
- [A name made alerts ill-formed](bug-name-breaks-alert-xml.md)
- [A followed named pipe that was made anew was never read](bug-named-pipe-made-anew.md)
- [Two named rows that had run together were signed as one](bug-named-rows-run-together.md)
- [A new copier could say that its archive was damaged](bug-new-change-taken-for-damage.md)
- [After a start with a fast clock, a new folder counted as old](bug-new-folder-old-after-a-fast-clock.md)
- [`verify` called a new gauge's true receipt false](bug-new-gauges-receipt-called-false.md)
- [New rain was taken for an old upload](bug-new-rain-taken-for-history.md)
- [A new spool dated its broker's old queue as fresh](bug-new-spool-dates-an-old-queue-now.md)
- [Where an earlier release had dropped the history of 0.1.0, an empty node waited for weeks](bug-no-snapshot-has-a-mark.md)
- [A dropped backlog had no proofs of time](bug-no-time-proof-in-a-dropped-backlog.md)
- [A valley that knew of a lost reading could never go on without an archive](bug-no-way-on-without-an-archive.md)
- [A node ended at a snapshot if its program had been replaced](bug-node-ends-once-its-program-is-replaced.md)
- [With TLS as the guide set it up, nodes could not show a peer the changes that it had missed](bug-nodes-lack-their-peers-ca.md)
- [A lying node could use its readers' tokens at other nodes](bug-nodes-learn-tokens.md)
- [A node refused readings as `not_ready` just after it had shown a current log](bug-not-ready-after-a-proof.md)
- [Rain that was null, or lay under a power cut's zeros, left no gap](bug-null-rain-left-no-gap.md)
- [Three habits of the storage library broke archives](bug-object-store-defaults.md)
- [An old disk that knew a lost change made its node panic](bug-old-disk-with-a-lost-change.md)
- [Firmware of earlier releases tells no node of a flood in an outage](bug-old-firmware-hides-a-flood.md)
- [Two old folders of four forked the log, with no liar](bug-old-folders-fork-the-log.md)
- [A crashed broker's old queue was logged twice, if the gauge had been restarted too](bug-old-queue-doubled-after-a-restart.md)
- [Requests for old receipts held up the scan that they waited for](bug-old-receipts-starve-the-scanner.md)
- [A spool of an earlier release took a restore for harmless](bug-old-spool-misses-a-restore.md)
- [An old copy of a spool logs a file's rows without times again](bug-old-spool-reads-a-file-again.md)
- [An old copy of a spool signed all its counter's rain since the copy as one step](bug-old-spool-signs-a-counters-rain-again.md)
- [A node that was catching up asked a dead author for the log](bug-old-tickets-pass-for-life.md)
- [After a pause, one node took every lane](bug-one-node-takes-every-lane.md)
- [`only` took the rows of another station](bug-only-takes-another-station.md)
- [Rows of rain put a station on time whose probe had never worked](bug-other-rows-hide-a-dead-probe.md)
- [Whoever overheard a tag could spend its gauge's allowance](bug-overheard-tag.md)
- [Overlapping messages had rain signed twice as the clocks went back](bug-overlapping-messages-in-the-repeated-hour.md)
- [A gauge with `--pack` stopped saving soon after a restore](bug-packing-gauge-stops-after-a-restore.md)
- [A page that was opened late said `unknown` for a drowned gauge's rise](bug-page-forgets-a-drowned-gauges-rise.md)
- [The page forgets a rise that began just before what it reads](bug-page-forgets-a-rise-across-its-start.md)
- [The page forgets a rise that is only in the archives](bug-page-forgets-an-archived-rise.md)
- [With 4,000 gauges the page showed `unknown` for an alert](bug-page-outgrows-its-memory.md)
- [The page answered 503 while many rules read the log](bug-page-waits-for-a-whole-page-of-entries.md)
- [A file that a link had passed was not read until the logger's next row](bug-passed-file-waits-for-the-next-row.md)
- [Totals with no newer time lost their rain at a reset](bug-passed-over-totals-and-a-reset.md)
- [Rain at QoS 0 that a broker dropped while its gauge was paused left no gap](bug-pause-at-qos-0-left-no-gap.md)
- [A node that was paused or cut off while its peers were replaced never came back](bug-paused-sleeper-is-never-shown-the-changes.md)
- [A pressure was signed as a level](bug-pressure-signed-as-a-level.md)
- [A Python client let nodes forget its own receipt](bug-python-was-no-witness.md)
- [A liar could keep Python's `watch` fresh on a lost log](bug-python-watcher-fresh-on-a-lost-log.md)
- [Races in the harness made sound tests fail now and then](bug-races-in-the-test-harness.md)
- [Rain that follows a gap no longer counts whole toward an alert](bug-rain-after-a-gap-is-spread.md)
- [Rain between two files, or in a download that runs backwards, was lost with no gap](bug-rain-between-files-left-no-gap.md)
- [Rain from before a window raised false alerts](bug-rain-from-before-the-window.md)
- [A `range` that was meant to narrow let a failure code pass](bug-range-admits-failure-codes.md)
- [A station whose levels are hours apart among other rows is `silent`](bug-rare-levels-look-silent.md)
- [Two tests of time passed only because their seeds were lucky](bug-rare-misses-hidden-by-seeds.md)
- [Rationing dropped the all-clear of an alert that had gone out](bug-rationed-all-clear.md)
- [A node could forget the seal of a receipt that it had given](bug-receipt-before-its-seal-is-synced.md)
- [CoAP denied a recent mark after a restart](bug-recent-mark-is-denied-after-a-restart.md)
- [Damage to a recent segment went unseen until the restore](bug-recent-segments-rot-unseen.md)
- [A document that the broker refused was forgotten at a restart](bug-refused-document-is-forgotten.md)
- [A document that was refused once was never sent again](bug-refused-documents.md)
- [Firmware that got a new key while readings waited logged nothing more](bug-rekeyed-firmware-logs-nothing.md)
- [A rekeyed gauge was left out of its config until the next start](bug-rekeyed-gauge-left-out-of-a-config.md)
- [Renaming a gauge stopped followers, and made true alerts false](bug-rename-stops-rules.md)
- [A repeated row was signed an hour later as the clocks went back](bug-repeat-in-the-repeated-hour.md)
- [A node that had lost its disk a few times never caught up again](bug-repeated-catch-up-stops.md)
- [Datagrams can be replayed, and read by whoever steals a key later](bug-replayed-datagrams.md)
- [A line of a broken JSON document was signed as a row](bug-rest-of-a-broken-document.md)
- [A restore dropped saved readings that its archive held](bug-restore-drops-half-a-round.md)
- [A restore from a backup skipped history that no listed archive held](bug-restore-from-a-backup-skips-history.md)
- [A restore overlooked a running node that held more](bug-restore-overlooks-a-running-node.md)
- [A restore voided readings that its second archive held](bug-restore-passes-over-a-longer-archive.md)
- [`restore propose` refused a right clock](bug-restore-refuses-a-right-clock.md)
- [A restore whose change replaced every restored node never started](bug-restore-that-replaces-every-node.md)
- [Retired nodes' keys could forge what `verify` passed](bug-retired-keys-forge-evidence.md)
- [Revoked certificates still read](bug-revoked-certificates-still-read.md)
- [A revoked gauge raised an alert of silence](bug-revoked-gauge-is-silent.md)
- [Root's `tail` took a roster from its service](bug-roster-loses-its-owner.md)
- [Rosters that differed were one network](bug-rosters-that-differ-are-one-network.md)
- [Rot in an archive's first roster passes the audit](bug-rot-in-an-archives-first-roster.md)
- [Rot that only the archives could mend stayed](bug-rot-not-mended-from-archives.md)
- [One rotten byte on the last disk left nothing to restore](bug-rot-on-the-last-disk.md)
- [Two kinds of rot in an archive showed only at the restore](bug-rot-that-no-archive-checked.md)
- [A whole file was lost in silence if its rotated name had no known form](bug-rotated-names-of-no-known-form.md)
- [The end of a row that a rotation had cut was signed](bug-rotation-moves-the-cells.md)
- [A copier that had restarted did not mend a rotten change of the roster](bug-rotten-change-and-a-restart.md)
- [One flipped bit in an archive spread to all later segments, and shut out every empty node](bug-rotten-first-mark-spreads.md)
- [Synced votes could vanish from a journal that passed for sound](bug-rotten-last-batch.md)
- [A row that a script wrote to a named pipe in two openings was set aside](bug-row-in-two-openings.md)
- [An old row without a time was dated by a later line, or by its pipe's opening](bug-rows-dated-by-a-later-line.md)
- [A low row from a clock that was ahead passed for a new one, once it had waited until its date](bug-rows-held-until-their-date.md)
- [Two rows that had run together were signed in a file of several tables](bug-rows-of-two-tables-run-together.md)
- [Rows that a restore lost were passed over when they were given again](bug-rows-that-a-restore-lost.md)
- [An old row passed for a new one if it had waited in a pipe, at a broker or in a rotated file](bug-rows-that-waited-unwatched.md)
- [CoAP called saved entries forgeries](bug-saved-entry-is-a-forgery-over-coap.md)
- [The scripted nodes gave no consistency proofs](bug-scripted-nodes-give-no-consistency-proof.md)
- [The scrub read the page cache, and never saw rot](bug-scrub-reads-the-cache.md)
- [A retried SDI-12 reply turned a battery's volts into the level](bug-sdi12-retry-moves-values.md)
- [An agreement can have two alerts with no all-clear between](bug-second-alert-without-an-all-clear.md)
- [A second level took the place of a first that had failed](bug-second-level-takes-the-firsts-place.md)
- [A wiped valley could begin anew on the same roster](bug-second-log-on-one-roster.md)
- [A second try at a restore, from a longer archive, shuts out the first try's archive](bug-second-try-from-a-longer-archive.md)
- [A second flood that was not saved had no document](bug-second-unsaved-flood.md)
- [A trusted node denied a true seal once its fence was lifted](bug-serving-trusted-node-denies-a-seal.md)
- [Several corrected rows of rain, or one that is far down, raise a false alert](bug-several-corrections-raise-an-alert.md)
- [A short outage of the valley raised alerts of silence](bug-short-outage-is-silence.md)
- [An alert of silence was late in a resting valley](bug-silence-is-late-at-rest.md)
- [A node that started empty only sampled the history that it skipped](bug-skipped-history-was-sampled.md)
- [Rows were skipped as titles after a rotation by copy](bug-skipped-lines-were-rows.md)
- [After the guide's recipe for skipped rows, rain was signed as a level](bug-skipped-rows-recipe-wipes-the-header.md)
- [A quorum never resumed if it needed a node that had slept through a change](bug-sleeper-is-not-told-after-a-blackout.md)
- [A gauge that reports every half hour never ended an alert](bug-slow-gauge-never-ends-an-alert.md)
- [A slow gauge was refused after a restart, though it kept to its allowance](bug-slow-gauge-refused-after-a-start.md)
- [A node never caught up from peers whose disks were slow to read](bug-slow-reads-starve-a-fetch.md)
- [A liar could slow every document](bug-slow-receipts-delay-documents.md)
- [A small glitch of a counter was signed as rain](bug-small-glitch-is-rain.md)
- [One stray echo stalled a bare quorum for seconds](bug-split-echoes-stall-a-bare-quorum.md)
- [A gauge refused its own spool after a restore had undone its enrolment](bug-spool-refused-under-a-new-id.md)
- [A node that had not caught up said 404 for a change that was in force](bug-stale-node-denies-a-change.md)
- [A node that was behind refused a rekeyed gauge's question for good](bug-stale-node-refuses-a-signed-question.md)
- [A start that never reached the broker let a lost spool's queue pass for fresh](bug-start-without-broker-hides-an-old-queue.md)
- [CoAP gave a sensor's state before its seal was synced](bug-state-before-its-seal-is-synced.md)
- [A state file said `clear` after its machine was paused](bug-state-file-after-a-pause.md)
- [A change of all nodes stranded a running archive, and a newcomer that was down](bug-stranded-by-a-change-of-nodes.md)
- [A stranger with no token filled an archive's memory](bug-strangers-fill-an-archives-memory.md)
- [`submit` denied readings that were saved, and Python rounded a value](bug-submit-denies-a-saved-reading.md)
- [A test's logger counted up to a failure code on a slow machine](bug-test-logger-counts-to-a-failure-code.md)
- [The tests' broker dropped a part of a backlog](bug-tests-broker-drops-a-backlog.md)
- [Six tests rested on the order of a program's two outputs](bug-tests-rest-on-the-order-of-two-outputs.md)
- [A time's own zone was ignored, and `115` was 11:05](bug-times-own-zone-ignored.md)
- [A bucket's tips made its station `silent`](bug-tips-make-a-level-silent.md)
- [Thirty rows of rain made a station `silent`](bug-tips-make-a-station-silent.md)
- [`verify` called a follower's own all-clear false after an edit](bug-true-all-clear-is-called-false.md)
- [True alerts of the last release had become `UNVERIFIED`](bug-true-late-alerts-unverified.md)
- [A true leap to 999 mm is skipped in spite of its `range`](bug-true-leap-to-a-code-is-skipped.md)
- [Trusted nodes forked from an archive whose copier was stopped](bug-trust-forks-from-a-stopped-archive.md)
- [The way out of lost journals forked from what the archives held](bug-trust-forks-from-an-archive.md)
- [A `trust_lost_journal` that was left in a config hid the next loss](bug-trust-left-in-a-config.md)
- [Trusted nodes forked from an archive whose disk was not mounted](bug-trust-takes-an-empty-archive-for-consent.md)
- [The way out of lost journals forked the log if a node's roster was old](bug-trust-under-an-old-roster.md)
- [Of two CAs with one name, only the first let its clients read](bug-two-cas-of-one-name.md)
- [Two gauges took each other's rows from one named pipe](bug-two-gauges-share-a-pipe.md)
- [Two tries at a restore could have one date, and both tries' receipts verified](bug-two-restores-with-one-date.md)
- [A row with two units was signed in the last](bug-two-units-of-one-name.md)
- [After a restore by an earlier release, lost receipts still verified](bug-undated-restores.md)
- [Feet, psi and per cent were signed as metres](bug-units-that-were-not-checked.md)
- [Rows under an unknown word were read by the header before it](bug-unknown-header-of-one-word.md)
- [An unknown unit passed for the declared one](bug-unknown-unit-under-a-declared-one.md)
- [An export lost an entry at a kill, if the follower might not read its file](bug-unreadable-export-loses-an-entry.md)
- [First rosters of an earlier release could differ unseen](bug-unsalted-rosters-differ-unseen.md)
- [A gate with `--unsealed` said `alert` with the river low](bug-unsaved-alert-for-a-past-flood.md)
- [An unsaved alert outlived its threshold](bug-unsaved-alert-outlives-an-edit.md)
- [`verify` passed a forgery if the next roster was slow to fetch](bug-verify-gives-up-on-a-slow-roster.md)
- [`verify` called a true unsaved alert false, and passed an edited expiry](bug-verify-on-retired-keys-and-expiries.md)
- [With an old roster, `verify` passed what retired keys had forged](bug-verify-trusts-an-old-roster.md)
- [An edit of a rule reworded the documents that waited](bug-waiting-document-is-reworded.md)
- [Rain without times that has waited raises a false alert](bug-waiting-rain-is-all-of-one-minute.md)
- [An old row without a time passed for the present level](bug-waiting-rows-dated-late.md)
- [The way out of lost journals never ended if an archive was gone too](bug-way-out-with-a-lost-archive.md)
- [Clients that knew better let the log fork](bug-witnesses-too-late-or-forgetful.md)
- [A word on a topic of rain left no gap](bug-word-on-a-rain-topic.md)
- [A gauge with a wrong clock raised no unsaved alert](bug-wrong-clock-raises-no-unsaved-alert.md)
- [Two wrong dates kept a dead gauge `on_time`](bug-wrong-dates-keep-a-dead-gauge-on-time.md)
- [Two wrong dates kept a drowned gauge `clear`](bug-wrong-dates-teach-a-pace.md)
- [Young history was dropped after the clocks had been wrong](bug-young-history-dropped-across-eras.md)
- [The last copy of a stretch could go unchecked](bug-last-copies-passed-for-checked.md)

## Found in `48088cfe`

- [A clock that was set forward as an outage ended gave `clear` in a flood](bug-a-clock-set-forward-in-an-outage.md)
- [A container that was put back passed for a restart](bug-a-container-that-is-put-back-passes-for-a-restart.md)
- [A container with no cache passed for a restart](bug-a-container-with-no-cache-passed-for-a-restart.md)
- [A disk that had turned up could not be copied, if its node had died](bug-a-found-disk-could-not-be-copied.md)
- [A node that slept while its peers got new addresses was found only after minutes](bug-a-node-that-slept-through-a-renumbering.md)
- [A node that talked and cast no votes stopped a valley behind a thin backhaul](bug-a-node-that-talks-and-does-not-vote-stops-a-thin-valley.md)
- [A link that worked one way passed for a sound one before a change of nodes](bug-a-one-way-link-passed-for-a-greeting.md)
- [A gauge that never stored filled a fleet's disk](bug-absent-gauge-fills-a-fleets-disk.md)
- [`officer ack` took the identifier of a later reading of the same flood](bug-ack-of-a-later-reading.md)
- [One rule's alert waited behind 4,000 documents of another](bug-alert-behind-4000-documents.md)
- [After an outage, a standing flood's only document had expired before it was sent](bug-alert-expired-before-it-was-sent.md)
- [Amazon S3 would refuse every write](bug-amazon-refuses-unsigned-checksums.md)
- [An approval was signed after the quorum had gone, and took effect days later](bug-an-approval-without-a-quorum.md)
- [A node read an archived stretch again for each 1,024 entries](bug-archived-stretches-took-quadratic-time.md)
- [Gauges whose backlogs were logged in turn never agreed](bug-backlogs-in-turn-never-agree.md)
- [A bad line left no gap if the file had had it before](bug-bad-line-passes-for-its-earlier-twin.md)
- [Three faults at the broker's own outbox](bug-broker-and-unsaved-alerts.md)
- [The page left out a span's last reading, forgot the chosen kind, and called a revoked gauge under its level](bug-charts-ends-kinds-and-margins.md)
- [CoAP told a stranger the last numbers of a private log](bug-coap-tells-last-numbers.md)
- [65534 was signed as a low river](bug-codes-beside-the-end-of-a-type.md)
- [A copied row of the list had two gauges sign one logger's file](bug-copied-row-follows-the-same-file.md)
- [A copier wrote over the only copy of readings that a restore had lost](bug-copier-wrote-over-a-lost-segment.md)
- [Corrections of rows that 48088cfe had stored were lost](bug-corrections-of-rows-before-an-upgrade.md)
- [A counter went on from another instrument's total](bug-counter-goes-on-from-another-instrument.md)
- [A counter that came under two listed topics logged no rain](bug-counter-under-two-topics-logs-nothing.md)
- [A dead broker stopped the webhook and the alert files](bug-dead-broker-stops-other-outlets.md)
- [Dead connections made live PLCs throw each other out](bug-dead-connections-crowd-out-plcs.md)
- [Three errors repeated a token or a password](bug-errors-repeat-tokens.md)
- [The LoRaWAN examples skipped a distance of 999 mm](bug-examples-skip-999-mm.md)
- [An export overwrote its own file unless that was opened to append](bug-export-overwrites-its-file.md)
- [The feed of PostgreSQL missed a second host, broke behind a pooler, and named no cure for a certificate](bug-feed-and-its-connections.md)
- [One refused row stopped the feed of PostgreSQL, which said each second that it went on](bug-feed-claims-a-recovery.md)
- [A feed that hung in a `COPY` locked out every feed](bug-feed-locked-out-by-a-copy.md)
- [A fleet filled its disk with logged rows, and never read again](bug-fleet-fills-its-disk-with-logged-rows.md)
- [A follower that started in an outage missed a flood that was saved](bug-follower-that-starts-in-an-outage-reads-nothing.md)
- [Disks that turned up after a restore forked the log, or were erased](bug-found-disks-passed-by-their-size.md)
- [The gap for a lost pipe stood up to three rows behind the loss](bug-gap-for-a-lost-pipe-comes-late.md)
- [A gauge kept an old period, an old key, and the name of a spool that had moved](bug-gauge-keeps-what-it-started-with.md)
- [A gauge waited for the receipt of a dropped entry](bug-gauges-waited-for-dropped-receipts.md)
- [An old copy of a spool moved its new rows to `skipped`](bug-old-copy-skips-its-new-rows.md)
- [A new spool logged its file again while the archives were away](bug-new-spool-logs-its-file-again-without-archives.md)
- [An old copy of a spool logged its file's later rows again](bug-old-copy-logs-later-rows-again.md)
- [Corrections passed for an offset that nobody had declared](bug-corrections-pass-for-an-undeclared-offset.md)
- [Firmware without its bookmark signed a reading again while the archives were away](bug-firmware-signs-again-without-archives.md)
- [Dead Modbus units held up live ones at a start, and at a gateway with one connection](bug-dead-modbus-units-hold-up-a-start.md)
- [A revoked gauge, or one beyond its allowance, filled its fleet's disk](bug-one-gauge-fills-a-fleets-disk.md)
- [An honest backlog was dropped on a full disk](bug-honest-backlog-dropped-on-a-full-disk.md)
- [A gauge gave up on a spool that it had just filled](bug-gauge-gives-up-on-a-spool-it-has-just-filled.md)
- [Live units on a slow Modbus line lost their polls](bug-slow-modbus-line-loses-polls.md)
- [A title or a footer left a gap in every download](bug-titles-and-footers-leave-gaps-for-good.md)
- [A new spool imported a correction of the last reading with no gap](bug-correction-of-the-last-reading-is-only-imported.md)
- [Firmware could fill a small spool while a reading waited for the archives](bug-firmware-fills-a-small-spool-while-it-waits.md)
- [An old copy of a spool imported a present flood with no gap](bug-old-copy-imports-a-present-flood.md)
- [A new spool signed its file again under a fast clock, a line for each kind or an earlier offset](bug-lost-spool-misses-its-rows-in-the-log.md)
- [A new spool mistook the order of a file with two kinds, and added a counter's missed steps](bug-lost-spool-mistakes-a-files-order.md)
- [A bad line that had come before hid a second flood](bug-known-bad-line-hides-a-second-flood.md)
- [A value that was set back replaced its own correction](bug-old-value-replaces-its-correction.md)
- [An import under other fields was held to no station](bug-import-under-other-fields.md)
- [Up to two hours of local times were skipped each autumn, and their pace cannot date them](bug-repeated-hour-is-skipped.md)
- [Compressed files, and files that a link had passed, were lost with no gap](bug-unread-files-leave-no-gap.md)
- [Two equal tips of one time counted once, with no gap](bug-equal-tips-count-once.md)
- [A full spool could not forget, and stopped with nothing waiting](bug-full-spool-cannot-forget.md)
- [A new spool still replaced one or two logged values, and all those of an import](bug-lost-spool-replaces-single-values.md)
- [On a full disk, an old value was still signed after its correction](bug-full-disk-signs-a-value-after-its-correction.md)
- [The numbered files that a link had passed were never logged](bug-links-numbered-files-are-not-read.md)
- [Imports lost a counter's rain](bug-imports-lose-a-counters-rain.md)
- [Rows in doubt became plain imports when they were set back](bug-doubted-rows-become-imports.md)
- [A flood's unreadable row left no gap in three ways](bug-unreadable-flood-leaves-no-gap.md)
- [Four kinds of honest input had needless gaps](bug-honest-rows-are-doubted.md)
- [Ids were taken for places, in a roster that did not list its sites in order](bug-ids-were-taken-for-places.md)
- [An import knew nothing of its gauge's station, counter or present](bug-import-begins-from-nothing.md)
- [An import kept a flood out of the log for ten hours](bug-import-holds-back-live-rows.md)
- [An import was ignored beside `--follow`, and a stopped file exited with 0](bug-import-ignored-or-misreported.md)
- [A rule over 4,000 gauges missed rain, or added it twice](bug-large-rules-forget-rain.md)
- [A follower with `--from` ran ahead of the officers' statements](bug-late-follower-ran-ahead-of-the-statements.md)
- [One liar's lag stopped Python's `submit`](bug-liars-lag-stops-python.md)
- [A link to daily files in monthly folders lost whole days](bug-link-through-monthly-folders-loses-days.md)
- [An offset in the station list changed no value](bug-list-offset-changes-nothing.md)
- [Logs that a flood can also leave gave `clear`](bug-look-alikes-gave-clear.md)
- [A new spool logged its logger's whole file again](bug-lost-spool-logs-its-file-again.md)
- [Memory grew with each change of the roster](bug-memory-grew-with-each-change-of-the-roster.md)
- [The allocator kept freed blocks, and a test of memory failed by chance](bug-allocator-kept-freed-blocks.md)
- [The lists of all gauges took several times the memory of their text](bug-lists-of-gauges-took-memory.md)
- [One rotten bit in a change left a journal out of a restore](bug-rotten-change-emptied-an-offer.md)
- [Alerts after a restore took the identifiers of lost ones](bug-restore-reused-identifiers.md)
- [`verify` preferred a lost log's evidence](bug-verify-preferred-lost-evidence.md)
- [`restore seal` took an earlier restore's votes for done](bug-seal-took-earlier-votes.md)
- [A second offer in an empty folder lost its note](bug-second-offer-lost-its-note.md)
- [`accept-move` passed a copy without its changes of the roster](bug-moved-folder-lacked-its-changes.md)
- [A site that came back waited for its first nodes while the log stood still](bug-site-waited-for-its-first-nodes.md)
- [A test took a true proof of freshness for a lie](bug-test-took-a-true-proof-for-a-lie.md)
- [A message that passed for a header left a gate clear](bug-message-passes-for-a-header.md)
- [Gauges behind one Modbus gateway starved each other](bug-modbus-gauges-starve-at-one-gateway.md)
- [A name meant the wrong gauge](bug-name-looked-up-in-a-stale-roster.md)
- [Another application's device was signed as the gauge, and ended a flood](bug-namesake-of-another-application.md)
- [A node whose address had changed was healthy, and then never started again](bug-new-address-never-starts-again.md)
- [On a private log, no archive could begin after lost history](bug-new-archive-showed-a-readers-token.md)
- [The flood of a replaced LoRaWAN sensor was passed over without a word](bug-new-lorawan-session-is-passed-over.md)
- [A new offset signed old rows again, as a flood](bug-new-offset-signs-old-rows.md)
- [A gauge on a new topic kept the old device's series](bug-new-topic-keeps-the-old-series.md)
- [No archive could begin where a node's log does](bug-no-archive-began-at-a-floor.md)
- [After a kill, a webhook's last word in a flood was an old all-clear](bug-old-all-clear-after-a-kill.md)
- [Over 32 old bad rows in a download kept a gauge in doubt](bug-old-bad-rows-keep-a-gauge-in-doubt.md)
- [After an outage, late rows gave `clear`, floods were hidden, and calm rivers raised alerts](bug-old-log-time-opens-a-gate.md)
- [An old offer hid a disk, and `accept-move` took a copy without its log](bug-old-offers-and-short-copies-passed.md)
- [One bad byte cost a fleet all that its broker had kept](bug-one-bad-byte-costs-a-fleet-its-queue.md)
- [One body that a receiver failed on held up all alerts for good](bug-one-body-blocks-a-webhook.md)
- [One key could end another officer's suspension, and so open a gate](bug-one-key-ends-anothers-suspension.md)
- [One GET with no login killed a node](bug-one-request-kills-a-node.md)
- [The spool refused rows that it had never had](bug-one-span-of-forgotten-dates.md)
- [The page was green while the gate said `alert`](bug-page-green-under-an-old-file.md)
- [The page was green beside a station whose probe had never worked](bug-page-was-green-beside-a-probe-that-never-worked.md)
- [A Modbus gauge took its own clock for a logger's](bug-poll-takes-the-gauges-clock-for-a-loggers.md)
- [In an outage, a flood at the top of a download raised no unsaved alert](bug-previews-of-a-newest-first-download.md)
- [The page of a private log went blind once officers' statements passed the retention](bug-private-page-goes-blind.md)
- [A refused row left a gate `clear` at 4 m](bug-refused-row-leaves-a-gate-clear.md)
- [A follower that was stopped never sent a flood's documents if the rule had since been renamed](bug-renamed-rule-loses-documents.md)
- [A counter's reset lost rain with no gap](bug-reset-loses-rain-with-no-gap.md)
- [A step of a restore that was repeated, left or signed again did harm](bug-restore-steps-out-of-order.md)
- [Restored folders lost their journals in a move, and in an upgrade](bug-restored-folders-lost-their-journals.md)
- [After a return to an earlier threshold, a drowned gauge's newest document stayed an all-clear](bug-return-to-a-threshold-sent-no-alert.md)
- [Revoking a dismantled gauge closed gates for good, and no command said so](bug-revocation-closed-gates-in-silence.md)
- [Officers could enact rules that can never alert](bug-rules-that-cannot-alert.md)
- [A `scale` with no `unit` signed a replaced logger's values in the wrong unit](bug-scale-turns-the-check-of-units-off.md)
- [A series put rain in the step after the one in which it fell](bug-series-put-rain-in-the-next-step.md)
- [A silent node that had left was given up, and `status` passed a last copy](bug-silent-holders-were-given-up.md)
- [A database with slow commits got one entry in each](bug-slow-commits-starved-the-feed.md)
- [A receiver that failed slowly lost a document when it recovered](bug-slow-errors-cost-a-document.md)
- [A receiver that recovered at the wrong moment got documents out of order](bug-recovery-reorders-a-webhook.md)
- [A long failure of a rain sensor left a short sum whole](bug-gap-behind-other-kinds.md)
- [After a restart, an unsaved alert passed an older all-clear at a broker](bug-unsaved-alert-passed-owed-documents.md)
- [True rows that shared a date passed for corrections](bug-true-rows-passed-for-corrections.md)
- [Whole sums of rain were left empty](bug-whole-sums-were-left-empty.md)
- [A history of the last seconds needed an archive](bug-recent-history-needed-an-archive.md)
- [A closed pipe stopped a gate's follower](bug-closed-pipe-stopped-a-gate.md)
- [Idle connections took a slow PLC's place](bug-idle-connections-evicted-a-slow-plc.md)
- [A gateway whose clock was two days behind signed rain that never fell](bug-slow-gateway-clock-signs-false-rain.md)
- [Slow gauges that read at different minutes still missed an agreed flood](bug-staggered-backlogs-never-agreed.md)
- [A gateway whose clock was over a year behind skipped all true rows](bug-stale-gateway-clock-skips-true-rows.md)
- [Officers and new followers needed every dropped segment](bug-statements-were-only-in-the-archives.md)
- [Sensors' states were listed twice after a crash](bug-states-were-listed-twice-after-a-crash.md)
- [Evidence that was stripped of its officers verified without a word](bug-stripped-evidence-verifies-in-silence.md)
- [Suspensions were forgotten, and rules on silence mishandled them](bug-suspensions-are-forgotten.md)
- [After a lost cache or an edit, a backlog from before the flood ended `alert`](bug-take-over-lost-the-date-of-a-crest.md)
- [`verify` called a true alert false under an earlier roster](bug-true-alert-false-under-an-earlier-roster.md)
- [Two stations in one file passed for one with a state](bug-two-stations-pass-for-a-state.md)
- [Other people's devices filled a fleet's disk](bug-unknown-devices-fill-a-fleets-disk.md)
- [True documents were unverified after an edit of `valid`](bug-verify-kept-a-figure-that-followers-void.md)
- [One officer's key could bring about an all-clear](bug-one-key-brought-an-all-clear.md)
- [A follower that woke from a pause told a PLC `clear`](bug-woken-follower-told-a-plc-clear.md)
- [Series, crests, the chart and Python disagreed on a span](bug-readers-disagreed-on-a-span.md)
- [`evidence` could not prove one minute of 4,000 gauges](bug-evidence-of-many-gauges-was-too-large.md)
- [One day's correction changed the next day's first row](bug-a-day-took-in-the-next-midnight.md)
- [True rows of one second passed for corrections](bug-true-rows-passed-for-corrections.md)
- [A valley of 1,000 nodes never drained a backhaul that had once been full](bug-large-valley-never-drains-a-backhaul.md)
- [A step back of the nodes' clocks ended every suspension](bug-a-new-era-ended-suspensions.md)
- [A suspension hid floods for which its log time did not vouch](bug-suspensions-hid-floods-in-outages.md)
- [A clock that was set right within an outage cut a window short](bug-a-clock-gained-within-a-backlog.md)
- [A restart after an edit moved an all-clear to a later reading](bug-a-restart-lost-a-waiting-all-clear.md)
- [An edited rule missed a gauge that had drowned long before](bug-an-edit-missed-a-long-drowned-gauge.md)
- [A follower that was stopped during a change of the rules sent other documents](bug-a-stop-in-a-switch-sent-other-documents.md)
- [A renamed rule's alert never ended](bug-a-renamed-rules-alert-never-ended.md)
- [A new flood passed for a copy of an old one, and a calm reading for an alert](bug-a-flood-passed-for-a-forgotten-one.md)
- [An import that root ran left `skipped` to root](bug-roots-import-locks-a-gauge-out.md)
- [Agreed floods in backlogs were lost behind ripples, or behind an alert that stood](bug-agreed-floods-were-still-missed.md)
- [A forged level was only unverified offline after an edit](bug-a-forged-level-was-only-unverified.md)
- [On long paths, a large valley took half a minute to recover from a cut of 4 s](bug-needless-resuming-on-long-paths.md)
- [A small site behind a full link got almost none of the log](bug-a-far-site-got-no-log.md)
- [Far nodes that no quorum needed kept the log stopped after a lossy spell](bug-far-nodes-prolonged-a-lossy-spell.md)
- [With nodes behind a NAT, no gauge could be revoked](bug-nats-froze-the-roster.md)
- [A node that returned to resting peers behind a NAT saved nothing for 22 s](bug-resting-peers-missed-a-returning-node.md)
- [Replayed datagrams kept a valley at one round at a time](bug-replayed-stamps-throttled-a-valley.md)
- [A restored volume outranked votes that came after the restore](bug-restored-volume-outranked-later-votes.md)
- [A full disk and a restart lost a webhook's unsaved alert](bug-full-disk-lost-an-unsaved-alert.md)
- [The alert of a drowned gauge depended on the follower's pace](bug-drowned-gauges-alert-depended-on-pace.md)
- [A level that is signed in doubt raises an alert](bug-doubted-level-raises-an-alert.md)
- [Bursts were told by their numbers alone](bug-bursts-were-told-by-numbers-alone.md)
- [A node's large table lost a sum of tips](bug-late-tips-had-no-column.md)
- [PLCs behind one address pushed each other out](bug-plcs-behind-a-router-lost-their-places.md)
- [Rules alone kept a pipeline running](bug-rules-alone-kept-a-pipeline-running.md)
- [A webhook's reserve filled a nearly full disk](bug-reserve-filled-the-disk.md)
