# The outside check of sites, officers and outlets

A model that had written none of the product, and read none of its Rust, listed [the promises](../../audit/promises.md) from the manual and ran [the audit](../../audit/README.md) on a release build of `fa25e972`.
Timed runs had 2 to 8 cores of their own, on a machine whose other 20 were full of builds.

**Within the bound, no run forked the log, lost a saved reading or logged a forgery.** The 49 runs recorded 19 million events, 3.5 million entries and 2.8 million honest readings, all of which were saved.
Every stage that promises 3 s kept it, and the worst p99 was 1.5 s. No node held over 118 MB. Both controls forked the log and were caught. Two promises about officers broke, and some about time.

## What ran

33 runs passed as first judged, and 16 were red. A red seed is bold. Only `changeover` and `duty` used a seed twice, after a change of the audit.

| Plan | Seeds | What was red |
|---|---|---|
| `mesh` | **7102**, **8200** | A stale check, and finding 5 |
| `chaos -sites 3` | **7113**, 8200 | Finding 4 |
| `wayout` | 7111, 8200 | |
| `restore` | 7112, 8200 | |
| `upgrade` from `8bd0aed1`, in all four ways | 7104 to 7107, 8200, 8201 | |
| `changeover` from `8bd0aed1` | **7127**, 7127, 8200 | The new plan's own faults. The change paused the log for 2.4 s |
| `duty` | **7101**, **7122**, **7128**, **7129** with sites, **8200** | The new plan's own faults twice, then findings 1, 2 and 6 |
| `duty -untimed`, on 4 nodes | 7129, 7141 to 7143 | |
| `twins`, on 13 nodes and on 7 | **7124**, **8200** | The audit's stalls, and findings 6 and 8 |
| `power`, at 2,000 readings a second | **7123**, **8200** | The audit's stalls, and finding 7 |
| `known` | **7137** | Findings 7 and 8 |
| `field` | 7126, **8200** | Finding 6 |
| `liars -office` | 7121, **8200** | A wrong check, and finding 3 |
| `rosters -office` | 7125, 8200 | |
| `control`, on 13 nodes | 7103, 8200 | |
| `flood`, `rumours`, `retention`, `clocks`, `mistakes`, `outages`, `disks -sites 3`, `relapse`, `short` | 7130 to 7133, 7135, 7136, 7138 to 7140 | |
| `mesh`, after its check was mended | 7134 | |

Of 229 planted lies, 227 were caught. The two others were aimed at `feeds-once` in its first run, where a wrong unit had stopped that check at its first breach. Later runs caught them.

## Findings

1. **A light follower can switch its rules at a later index than all others** (P75, P77, P104, P131). It had started just before a change of the roster that enrolled officers, and took about 5 s to get that change, where others took 0.1 s. Meanwhile it read on past the closing mark without the new officers' sheets.
   A trial with no faults met it in 2 of 216 such starts. One follower said `clear` under the old threshold for about 3 s, and then had its alert at index 1678 where the others had 1295. Its view was not renewed meanwhile, so P73's 5 s held.
2. **`verify` can leave a true document unverified after its rule was edited** (P80, P134). It exits with 3, with evidence or with the nodes. That was 2 of 150 documents in a trial with no faults and an edit every few seconds, and once in `duty`. All three were of a rule with `agree`.
   It looks as if `verify` reads the whole past under one version, but that was not traced.
3. **The gap for a power cut's lost rain can stand up to three rows from the loss** (P66). It came late twice, when the gauge was killed again within about 0.1 s of its start. On the earlier build `ead3df92` it once came early, behind an old spool. No gap was missing.
4. A request with old entries and a forgery took its whole wait, and not half, at a node that was cut off meanwhile (P39). That was 1 case of 25,233.
5. Behind a backhaul that the load overfilled, about 60 requests to `/l` had no answer in 9 s, where the manual gives 5.03 after about 5 s.
6. At 20% loss, a node now and then says 5.03 to a forgery, since no quorum has confirmed its roster within 0.3 s. That was about one case a run. The manual allows it, and the audit goes on counting it as late.
7. In an outage, nodes say `overloaded` while only 3 to 11 of a gauge's readings wait (P42). That is a known issue, and was 126,374 cases in `known`.
8. On cores that were at most 17% idle, answers came up to 0.9 s late (P38, P55). That is a known issue too. In `known`, a stall of the audit fell in the same three seconds.
9. When officers lower a threshold just after an all-clear, the new alert can be dated before that all-clear. No promise forbids it, but a receiver that orders documents by `sent` keeps the all-clear.

## The new plan

`duty` has no list of expected outcomes. A meddler with two officers' keys draws statements at random: approvals of its own, enacted, withdrawn and unknown proposals, blank reasons, unknown fields, old dates and torn sheets. Two more officers use the project's command.
The judge works out each statement's effect from the final log, by [the formats](../../docs/formats.md#12-officers-statements) alone. It then holds every state of four followers against the log **at that state's own index**, so no check of the rules needs slack in time. That is how finding 1 showed.
The first run drew no approval of a revoked officer's proposal and no withdrawal that held, as its counts showed. The first is now forced, and the second drawn twice as often.

## Faults of the audit itself

- **It froze whenever its list of events grew,** for up to 4.3 s, and blamed the nodes: 4,022 late answers in one run of `power`. The gaps fell at the same counts of events in five records, which gave it away. Its measure of its own lateness did not see them. Earlier runs that found late answers had this fault too.
- It gave a node no time to confirm its roster while routes were sought or a backhaul was overfilled. It now allows the manual's two round trips, and counts no 5.03 as late in those stages, which promise no time.
- It called an unsaved alert false that stood while its follower's nodes were hidden. Such an alert cannot end, as in an outage.
- It missed a blackout whose nodes had all been replaced, and expected a gap from a gauge whose power was cut before it had read a row.
- It sought a gap by the log's order, though an old spool signs the start of its backlog again behind the rest. It now seeks it beside the neighbouring values, which is the same place in a log that is in order.
- Its list of newest readings knew no imports.
- The new plans first wanted webhooks in the order of their indices, had a wrong unit and a wrong word, doubted a command that named its saved statement, and let more nodes sleep than `apply` can spare.

## Not covered

No run had over 13 nodes, TLS, a fleet's list, a gauge that polls, a slow gauge's period, a restore that loses entries, a site that liars own, or officers among lying nodes. No bytes were counted on a backhaul.
`years`, `rest`, `quiet`, `quiet-power`, `lull`, `dry`, `hung`, `ailing`, `handover`, `behind`, `jitter`, `far` and `beyond` were not run, and nor were the planted bugs or the swarm. The tests that [the coverage](../../audit/coverage.md) names for the new promises were chosen by their files' names.

## Repeated after the fixes

Findings [1](../decisions/waiting-at-the-closing.md), [2 and 9](../decisions/a-change-of-rules-in-the-duty-room.md) were mended. The checker's own script then repeated 14 plans on a release build of `6d0a5ecf`, with the new seed 573976 and 16 cores.
One change of the product came later: a gauge signs one more gap behind a row that it skips for its name, which no plan has.

**No run within the bound forked the log, lost a saved reading or logged a forgery.** They recorded 6.1 million events and 1.1 million entries. The worst p99 of a stage that promises 3 s was 1.5 s, and no node held over 102 MB.

| Plan | Verdict |
|---|---|
| `liars`, `rosters`, `chaos` with sites, `duty`, `field`, `wayout`, `restore` | Every check held |
| `upgrade` on two seeds, and `changeover`, all from `8bd0aed1` | Every check held |
| `control` | The twins forked the log, and were caught |
| `power`, `twins` | **P42 broke,** in 8 and 36 cases of `overloaded`. Those that were printed are like finding 7 |
| `mesh` | **P42 broke** once in 33,482 cases. Behind an overfilled backhaul, a request to `/l` waited 8 s and was told that the node was catching up. That is like finding 5, and is not traced further |
| The trials of findings 1 and 2 | Both pass |

The swarm ran 24,300 new seeds from 5,000,000 on, with the final protocol, and none broke a promise. Of those, 700 had sites, 1,800 had missing links, 8,000 rested, and 2,200 changed the roster. [The planted bugs](planted-bugs-of-2-0.md) have their own report.

## A fresh machine

All of `.ci/run` ran in a minimal Debian 12 that had only a C compiler, git, curl and Rust. It installed the rest, said that it skipped the test of S3, and took 30 minutes beside other work. That includes the Debian package's trial in a new system.
There `cargo install --git` also built the program from a local URL. Outside the checkout, four of its nodes saved and verified a reading, and three of them saved another.

Two of 3,038 tests were red in that run:

- One took an officer's id for 9, but the ids of officers who are enrolled together follow their random keys. It failed 9 times in 15, and none in 12 once it looked the id up.
- One got 503 for a receipt, 10 s into a test that takes 30 to 60. At that point it asks a node that may still be catching up after the set-up's restore, so it now waits for health first. Twelve further runs did not show it again, so that cause is inferred. The test now prints the node's reason.
