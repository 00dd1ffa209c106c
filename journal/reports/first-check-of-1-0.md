# The first independent check of 1.0

## The problem

The journal, the mempool, the checks of signatures and the datagrams had been rewritten for speed. Packs, light followers, histories, archives and unsealed alerts had never met faults in
[the audit](../../audit/README.md). The checker wrote none of them. It took what to expect from the documents and the commands' help, and the shapes of their JSON from sample output.

**No run within the bound forked the log, lost a saved reading, logged a forgery or opened a gate in a flood.**

## The runs

Build A is a release of `086d2211`, and B one of `cda7ed2e`. Build C is a debug build of `b944af35`, with the new rules for floods, and D one of the branch that added unsealed alerts. The seed is 1, but for the upgrades.

The host had 32 cores, and a load of 40 to 290. **So a miss of time below says nothing about the product,** and a check of time that held did so on at most seven nodes.

| Plan | Build | Nodes | Verdict | Planted lies caught |
|---|---|--:|---|--:|
| `known`, `twins`, untimed | A | 49, with 16 twins | Passed, over 1.2 million events | |
| `flood`, untimed | B | 49, with 16 twins | Passed | |
| `control`, with f + 1 twins | A | 13 and 49 | The fork was caught | |
| `power`, untimed, 1,000 gauges | A | 7 | Passed, over 1.1 million events | 2 of 2 |
| `rosters`, untimed | A, and D with `-office` | 7 and 4 | Passed | 4 of 4 |
| `upgrade` from 0.1.0, seeds 1 and 2 | A | 4 | Passed, in time too | |
| `upgrade -office`, untimed, seed 3 | D | 4 | Passed, once the judge was mended | |
| `upgrade -office`, untimed, seed 4 | B | 4 | **Broke `light-follows`.** A second run, made to see the documents, did not | |
| `restore` | B | 7 | Passed, in time too | |
| `liars -office` | B | 7 | Passed, in time too, once the plan was mended | 20 of 20 |
| `chaos -wire`, `disks`, untimed | A | 4 | Passed | |
| `mistakes` | A | 4 | **Broke `no-reflection`** | |
| `short`; `field`, `flood` | A; B | 4, 4 and 7 | Only late answers: `in-time`, `coap-in-time` | 78, 8 and 24: all |
| `rest`, `quiet` | A | 7 | Those, and `timely` | |
| `mistakes`, with the new P90 | B | 4 | Passed | 11 of 11 |
| `twins`, `flood`, untimed | C | 13, with 4 twins | Passed | |
| The two plans of `audit/short` | C | 4 | Passed | 49 and 29: all |

The trials `blackouts`, `spools`, `follows`, `errors`, `rot`, `values`, `restarts`, `frozen`, `api` and `copies` passed on A.
The other plans and trials were not run, nor `-erratic`, the planted bugs, the fuzzers or a swarm. No later commit was checked.

## What it found

1. **A stranger who replays datagrams gets answers,** where P90 promised none. They are the challenges that [find a moved node](../decisions/nodes-behind-nats.md): 81 of 35 bytes, for 45,236 bytes sent.
   That is meant, so P90 and its check now state the new bound. Both are looser than they were.
2. **A light follower that restarts in a blackout can write other documents than a full one.** Ten had the same identifiers and another text. All were written before its rules had read the log again.
   With the cache removed on purpose, ten differed in the parameter `from` alone, and none of a full follower that was restarted alike.
   That `from` is true of the rules that stood in meanwhile. So P104 and `light-follows` now allow for it, and are looser than they were.
3. **On an upgraded log, light followers say of correct nodes that their entries do not verify.** That was three times in two runs, and never in four logs of a new valley. They went on at another node. The judge does not look for it. Those nodes [only lagged](../decisions/light-followers.md#two-findings-of-the-check), and the message now says so.
4. **Among liars, a sum's documents can come at about one a second.** A full follower that kept being killed fell 37 behind. Documents may be late, so no promise is broken. It is not traced.

## `coap-once` was the judge's fault

It took a first answer later than 1.4 s for one that had waited. But a request can lie in a busy node's socket, and its copy is then rightly answered too.

- In `rest`, 410 cases failed. All 77 that were confirmable at `/w` had been answered in their acknowledgements, so none had waited. None of the 201 whose two copies were both acknowledged had a second answer.
- `copies.py` makes both cases. With the quorum paused, 12 of 12 got one receipt. With the node paused and the entry logged, 12 of 12 got two.

The judge now goes by acknowledgements, at any delay. It can no longer see a doubled receipt where there are none, which is left to that trial. The records of `rest` and `quiet` then pass the check.

## Each promise

*Held* means that its checks had cases and no breach. *In part* means the same of checks that reach only some of it.

| Promises | Verdict | Evidence, and what is left |
|---|---|---|
| P1 to P9, P11 | Held | Every run. `known` alone had 594,000 proofs and 244,000 receipts |
| P10, P12, P13, P87 to P89, P91 | In part | Twins and replays are the only liars among nodes. No clock jumped |
| P14 to P17, P19 to P21 | In part; **broken** by [the known limits](../../audit/promises.md#known-limits) | They held in `short`, `field`, `flood`, `restore`, `upgrade` and the last `liars`. The misses of `rest` and `quiet`, which are P16's plans, mean nothing |
| P18, P25, P26 | Held | `drains`, `needs-quorum`, `catches-up`, `not-stale`, `not-old`, `frozen.py` |
| P22, P85, P93 to P96, P107 to P109 | Not checked | |
| P23, P36 | In part | Only laggards of a few thousand entries, and slow disks only untimed |
| P24 | In part | A rest of 42 s had two rounds, and cost 524 bytes a second |
| P27 to P29, P34, P35 | In part | `fenced`, `seal-synced` and `echo-synced` in `power`; `mistakes`. Votes show only in seals |
| P30 to P32 | Held | `power`, `disks`, `blackouts.py`, `errors.py` |
| P33 | In part | The short form of `outages`, and not `wayout` |
| P37, P40 to P49 | Held | Their checks, in every run that made them |
| P38, P39, P55 | In part | No answer was early. Some were late in most timed runs, which means nothing |
| P50 to P52, P61, P62, P67, P68 | In part | `says-unwell`, `api.py`, `liars`, `errors.py` |
| P53, P54, P56 to P60 | Held | The timed runs, `copies.py` |
| P63 to P66, P69, P70, P73 | Held | `gauge-keeps`, `follows-all` and `gate-safe` wherever those programs ran; `liars`, `field`, the spool's trials |
| P71, P72, P74 to P76, P78 | In part | `field`, `liars`, `flood`. `says-stale` and `operators.py` were not run |
| P77, P79, P80 | Held | `same-alerts`, `restarts.py`, `values.py`, `refuses`, `true-tools` |
| P81 to P83, P86, P92 | In part | `mistakes`, `stays-up`, `api.py`. No false copy was audited |
| P84 | In part | The most was 79 MB, with no attack on memory |
| P90 | **Broken** as it stood | Finding 1 |
| P97, P99, P100, P102 | Held | `true-marks`, `keeps-time`, `rosters` |
| P98 | In part | Both bounds held in marks, histories and evidence, with true clocks only |
| P101 | Not checked | `rosters` was untimed |
| P103 | Held | Three runs of `flood`: 2,739 rows, in 38 packs among other entries, through kills and power cuts |
| P104 | **Broken** as it stood | Findings 2 and 3. Its gates were right throughout. Its bytes were not measured |
| P105, P110 | Held | Every run with `-office`, across an upgrade, changes of roster and lying fronts. Archives were folders |
| P106 | In part | Every receipt held after a restore from a level archive. No restore lost entries |
| P111 | In part | A flood behind a backlog raised a marked alert, which outlasted low readings and restarts. No old reading was offered, and no cut parted a gauge from a node |

## Wrong guesses

- Evidence seemed to have readings too many. A stretch may end after the mark `as_of`, and they were true.
- `unknown (not saved)` was taken for a breach. It is right where one gauge of two that must agree is high.
- The documents of 0.1.0 were compared with those of later followers, which word them otherwise.
- Finding 4 first looked like 37 lost documents. The plan had ended the follower while they were queued, and it now waits for them.
- Shortening the list of promises dropped the very clause of P90 that finding 1 broke, and some others. They were put back.
- The fronts rearranged only JSON, which followers no longer read. They now also ask their node another question, whose answer is sound in any format.
