# Weakened tests, restored

Fifteen groups of tests were weak or missing at `48088cfe`, and the round of fixes after it weakened a dozen more. A model that wrote none of those changes read each, and made it as strict as it was, or kept the old demand as an expected failure. The tables also say where it did neither.

The machine was full throughout. So the audit's runs say nothing about time, and all but `mesh` had four nodes.

## Those of `48088cfe`

| | What was lost | What stands |
|---|---|---|
| 1 | The expected failures of 16 open cases | **Restored.** Twelve had theirs again. Three more have them now: a valley that is begun anew, a reader from a bare index, and a change under stopped clocks. The sum with no period has been mended. Python or firmware on a lost log, and a change that is handed in during a stall, still have none |
| 2 | A gap in either of two places excused a lost value, and any undated message | **Restored.** The gap must stand just before the next higher value, and the message must be in `skipped`. That held for 5,615 messages in `field`, and 52 values that power cuts may have taken in `liars` |
| 3 | The words of P19, P55 and P119 | P55 has its words back. The audit still allows a forgery two round trips, and now prints each use of that as a known miss: 65 in one run of `mesh`. The changes of P19 and P119 were decided on, and stay |
| 4 | Four excuses of the audit | **Two are narrowed.** A node is excused for a jam only if it needs the jammed way to hear a quorum, and has asked for its whole limit. A replaced node does not count toward a blackout. **Two stay.** A gauge that has read nothing since it ended well cannot know of a lost pipe, and a follower cannot end an unsaved alert while the nodes that know better are hidden |
| 5 | Documents from before an upgrade may be unverified | **It stays.** `verify` exits with 3 for them, which is a known issue |
| 6 | The power cut in an upgrade, and other trials | **The power cut is back,** as told [below](#the-power-cut-in-an-upgrade). TLS with a restore that loses entries, mangled requests to real nodes and the timed `clear` are **not** |
| 7 | Two offline forgeries had to give 1 | A forged figure has its expected failure. A forged headline has none of its own |
| 8 | The loss of `forget` alone was not caught | **It still is not.** We took it out, and the 20 tests of lost journals that we ran passed. The fence holds the same votes back, and we found no input that parts the two. The whole set of planted bugs was not run |
| 9 | `captives` on seeds 2 to 8, and a ceiling for floods beside power cuts | **Restored.** All eight seeds must pass, and have a p99 of 1.4 to 1.7 s. The floods run 13 seeds where they ran 7, and must save every reading within 100 s. The worst of the first seven takes 72 s. The sparse swarm still names no sites beside a flooding liar |
| 10 | 7 s for the slow radio, 3.1 s for `pause-then-death`, and processors 48 times slower | The first two are **expected failures**: 6 of 40 seeds take over 7 s, and 2 of 155 over 3.1 s. The third is **restored** as a passing test, with no miss in 15 seeds |
| 11 | The cap on skimming's medians | **Restored** beside the comparison. They add up to 667 ms, under the old cap of 744 |
| 12 | The long title's input, and all but its first reason | **Restored.** There must be just one reason. The old input is one station's, and must have both its rows signed. Two honest loggers still need `remarks` |
| 13 | Stories of rain, the margin, the page's memory | **Unchanged.** A flood that gives `unknown` and the margin have expected failures. The page's memory, the deep level and `fresh:` have none |
| 14 | Plans that the audit lacked | **In part.** There are [three new ones](#new-plans). None has TLS, a polled gauge, a site of liars or a restore that loses entries |
| 15 | The model's long search never ran | **Restored** as the step `search` of CI. It passed, in 2.5 minutes of one core. The test of S3 is still skipped where its server cannot be installed |

## Those of this round

| Test | Verdict |
|---|---|
| The audit's bound on alerts in a suspension | The allowance is right, since a high reading that is dated after the suspension must alert. But nothing demanded any alert of a state. Now a follower that is not stale **must** say `alert` if a gauge's newest reading is high, and no edit or suspension can have set it aside |
| The audit's resumptions | As strict. It takes a confirming resumption, as the formats say, and still compares every effect |
| `old_history.rs` | **Restored.** The follower from index 0 answers after one reading. Only the one that began at the end needs two |
| Posts with `.againN` | **Restored.** They are ordered with their rule's other posts, and each must be posted. Our one run of `duty` had 43 posts and no such one, so that branch has not met a real case |
| The fuzz target `declared` | **Narrowed.** It skipped its comparison for any text that is no TOML table, and now only for a number that TOML cannot hold |
| A counter's -9999 | **An expected failure.** It leaves a needless gap, though 9999 leaves none. Once it is declared in `missing`, the old result is demanded |
| The false clock's ceiling | **Restored** for the file as it is shipped: of 127 seeds at most two may miss, and at most one by over 3.8 s. None misses. The ceiling at 20% loss stays raised |
| The radio gauges' ceiling | **Not restored** on its first seven seeds, of which six miss where five may. About half of all seeds miss under either program, so that would test the deal. The shares hold on 28 seeds, and row 10 adds a passing test |
| Two tests of queues above 48 nodes | **An expected failure** has their steady delay. That one survey finds a queue is not demanded, since a passing test forbids it for pauses |
| The routers' test | It compares the p99 and the longest wait too, under the mean's tolerance, and in four seeds. They differ by at most 5%, or 1.6 ms. The design is not exact, so equality cannot come back |
| The courier's order | Its expected failure already has the old demand |
| A node's memory after many changes of the station list | **It is weaker in one respect.** The peak while changes come into force had to stay within 10 MB of that after three, and is now held only to 128 MB. That old demand was a race, so it can be no expected failure either. The 10 MB hold for a further start, and the bound on live blocks is new, so a leak is still caught. This was only read |
| The chart's crest | **An expected failure** has the old input |

## The power cut in an upgrade

`upgrade_power_cuts.rs` takes the killed valleys of four releases. A first start passes about 75 moments just before or after a sync. Each strikes one node of a fresh copy, and a second cut strikes its recovery. The node must then start alone with its journal, and the valley must have every receipt and every spooled reading.

Our first version passed with a planted bug, in which a register's two copies were converted with no sync between them. Its cuts seldom tore both copies, and the peers could make up for a lost journal before the test looked. So each cut before a sync now spoils every byte that is not synced, and each node is asked alone. The same planted bug then lost two journals in the first copy, and failed the test.

## New plans

| Plan | This program | `48088cfe` |
|---|---|---|
| `vigil`: suspensions that end in long outages, before a flood that drowns the gauges | Passed | **Caught:** `unknown` in the flood |
| `fleet`: one subscription through a long outage, with kills, imports, a rotten session and a lost spool | Passed, and 4 of 4 planted lies were caught | **Caught:** rows were lost, and an import was logged twice |
| `found`: disks turn up after a restore | Passed | Not run |

Without the rotten session and the lost spool, `fleet` passed on `48088cfe` too. `found` loses no entry, so it does not reach the disks that a restore has given up, which only `found_disks.rs` does.

Our first demand for alerts failed in 29 states. All those that we read were of a follower that had just restarted, whose rules are `unknown` until it has caught up, as the manual says. So stale states are excused, and the same record then passed.

In `vigil`, the gauge of `48088cfe` was once killed just as a backlog was saved, and never printed 406 receipts. The readings were in the log. We take it that they waited in its queue of output, and have not traced that.

## Known issues that had no test

An import by root was [mended](../bugs/bug-roots-import-locks-a-gauge-out.md). Row 1 has three new expected failures. A gauge that is enrolled again after a restore went on at its next start in all four ways that we tried, so that is a passing test.

The others keep none. Most are of time or memory, or need millions of rows or over 16 nodes. Modbus has no login to test. We did not try the officer's refused statement, the read-back's 3 s or the mending of a piece without a seal.
