# The independent check

**The problem.** The drills share their code, and their authors' blind spots, with the node. So the promises were listed and
checked once more from the documents alone: [docs/promises.md](../../audit/promises.md). The formats proved enough. The verifier
accepted the node's first seal with no change.

## Choices

- **Record first, judge later.** The clients verify nothing, so they take little from the nodes under test, and a verdict can be
  worked out again or on a doctored copy. The cost is 1.3 GB for a full run.
- **Harm is noted after it is done, and a remedy before.** An outage then lasted at least as long as noted, and no check of the
  log's contents needs a tolerance for time. That is why they can run on a slow machine.
- **What an answer leaves out counts.** A stale node can answer with true proofs, or with none. So a 404, a "waiting" and a last
  number each bound the log that they came from.
- **p99 for each stage.** Over the whole run, the first three runs on one machine would have passed.

## Every full run

No promise about the log's contents was broken in any that ended with a log to read. The limits, load and seed were the same in all runs on one machine; the
project's own gauge and follower joined after the first, and the requests for lists and readiness at `468adc9`. Answers in lines joined at `0ae84cf`,
and one more client and one more stage at `b0fa72f`.

| Commit | Where | Missed |
|---|---|---|
| `bff4838` | One machine, load average 45 on 32 cores | p99 3.3 s while two emptied nodes caught up |
| `b4b970d` | Eight machines | At a bare quorum and 20% loss: p99 3.0 to 4.8 s, and 7.5 s to resume after a power cut |
| `4cd0138` | One machine, load 70 to 110 | p99 3.1 to 4.0 s in four stages |
| `bf1d286` | One machine, load 30 to 50 | p99 3.0 to 3.7 s in three stages |
| `b84c1ab` | One machine, load 40 to 90 | Nothing. The worst stage had a p99 of 2.2 s |
| `21ff08e` | One machine, load about 13 | Nothing. The worst stage had a p99 of 1.3 s. One node held 121 MB: see [memory](../decisions/memory.md) |
| `468adc9` | One machine, load about 6 | Nothing. The worst stage had a p99 of 2.5 s |
| `468adc9` | Eight machines, first plan | `resumes`, once: nothing was signed after the last outage |
| `468adc9` | Eight machines, second plan | Nothing. It took 4.2 s to resume after a power cut at 20% loss |
| `abde902` | One machine, load about 6 | Nothing. The worst stage had a p99 of 2.8 s |
| `a9f3e38` | One machine | Nothing. The worst stage had a p99 of 2.7 s |
| `0ae84cf` | One machine, load about 5 | Nothing. The worst stage had a p99 of 2.8 s |
| `0ae84cf` | Eight machines, faults out of step | Eight checks, for want of a final log: [the valley had stopped](#after-complaints-and-portions) |
| `6584b86` | One machine | Nothing. The worst stage had a p99 of 2.7 s |
| `6584b86` | Eight machines | Nothing. It took 4.96 s to resume after a power cut at 20% loss |
| `b0fa72f` | One machine, load 16 falling to 7 | Nothing. The worst stage had a p99 of 1.3 s |
| `b0fa72f` | Eight machines | Nothing. It took 3.5 s to resume after a power cut at 20% loss |

The first miss did not come back: that stage had a p99 of 81 ms on separate machines. The shared disk was the suspect, so the audit now
times its own syncs. That is a guess, and was never shown.

The busy machine was also my first guess for the later misses, and that was wrong. The records show rounds running on while the
sealed round stands still for 2 to 3 s, each time just after f nodes have returned and f others have failed. The audit meets
this by accident: a stage starts as soon as every node calls itself healthy, which is within 0.1 s of a cut's end.
A node that was one seal behind stopped voting on seals until its fetch had ended. Since `2ffc8dc` it goes on ordering.
One miss at `4cd0138` was of another kind: the backlog of a 15 s outage drained at about 8,000 readings a second, ahead of new ones.

The runs at `468adc9` and `abde902` on one machine were slower than `21ff08e` where authors are cut off or deaf, on a quieter machine. The audit's gauges give a
silent node 1.25 s before they try another, so a few such tries may be most of that wait. The new requests add load too. Neither was shown to be the cause.

At `b4b970d` the stage with loss was named a second after its faults began, so its worst wait is reported under the stage before.

## A second reading of the documents

Another reader, a model that had not seen the node's code either, found four promises with no check.

- **It catches up before it votes.** The first list held that votes cannot be seen. But a seal names its signers, and one that covers a reading
  signed after a node's death has that node's vote only from its next life. That is `fenced`.
- **A starting node asks a quorum before it answers.** This joined `catches-up`.
- **`/readyz`** is `says-unwell`, and **the lists without proofs** are `true-lists`.

Only the lists were at fault, in trials at a quarter of the load or less.

| Seen | What was done |
|---|---|
| 63 of 1,946 lists were short. A gap takes a place in a list, so a sensor whose last entry is a gap is missing from `/v1/sensors` | The node is unchanged. The API's document now says so, and the check demands exactly that |
| 3 of 14,308 lists named a size that was newer than their readings | Mended in `f297b87`. The same trial then had none in 14,750 |

## Eight machines again

A run before the last fixes was planned, but no machines were to be had. The final one borrowed eight of 8 cores, where a fault could
be aimed at only one at a time. So it differs from the run at `b4b970d`:

- The programs were held to 2 cores, but the tunnels between machines were not. The nodes had more processor time than before, and the
  gain at 20% loss (a p99 of 0.4 to 0.6 s, from 3.0 to 4.8) may owe something to that.
- For a blackout, all nodes were frozen at once, so that none could sync, and then lost power in turn. That took 2 to 3 s.
- The packet filter made the loss. The 20 ms each way also delayed answers to clients. The stage was named as it began.
- Peak memory was read twice a second.

My mistake was not to see that each slow step delays all that follow. The last blackout came a second after the load's 185 s had ended, and
`resumes` failed for want of a new reading. Every reading that was signed was saved. But that was the stage that had missed before, so
it could not be left untested. The second plan was written before either record was judged. It has the same two stages of loss, with
the same limits, and with 30 s of load after the blackout. It adds the project's gauge and follower, pauses, and three blackouts that each
wake a different quorum.

## After complaints and portions

The documents had one new claim that a client can check: `lag_ms` is in an answer's first line alone. Adding `says-lag` showed a hole: the audit's
own clients had never asked for lines. One now does, about ten times a second, and its receipts count in every check. The lag's value is not
checked. Once, 3 s after a start, an idle valley that had just saved a reading in 28 ms gave 842 ms.

One plan now joins the two before. It adds a stage in which all that the nodes send is lost at 20%, their answers to clients too. That had a p99 of 0.98 s.

**Its first run failed, by my mistake.** Freezes and starts followed each machine's clock, and power cuts followed a list whose delays add up. The two drifted 40 s
apart. Two nodes were emptied while the other five were frozen, and two of those were rolled back before any new seal. With four journals lost, the valley
stopped, and said so. The stages with loss had no service to test.

| Verdict | Checks |
|---|---|
| Failed, since no node served a final log | `durable`, `reaches-all`, `one-order`, `drains`, `idempotent`, `true-lists`, `gauge-keeps`, `follows-all` |
| Untested | `sensor-order`, `needs-quorum`, `fenced`, `stops-clean` |
| Held | The other twelve |

The record had grown to 10 GB, so it was judged without the gauges' 503s. Clients had seen a seal of 125,987 entries, and the stopped nodes' logs had
125,970, one round less. That last round should come back from the journals. I tried the way out of lost journals to see it, and spoiled the evidence: the next
run's nodes had the same keys and were still up, so the old ones began to fetch their log. **Those 17 entries were never seen to come back.**

The second run has the same timetable, load and limits. Only the waits between the list's steps were shortened, and each power cut then ended within 6.1 s of its time.
A reader who had no part in it confirmed, from the notes of the faults as they fell, that the first run lost four journals and that all twelve stages of the second ran under load.
The two lists of steps were no longer there to compare.
It has four blackouts under load, and lost nothing. It was made at `6584b86`, since one more fix had come meanwhile.

## The way out, and the state `told`

The audit had two holes. Neither was found by the audit.

**It had never met `told`.** Its one request for lines held a single entry, so no line could follow a receipt. A second client now sends a saved entry and a new
one together, up to five times a second. The check is `tells-once`: 497 cases on one machine and 650 on eight, with none broken.

**It could not have seen [the node that answered from an old log](../decisions/resuming.md#too-many-lost-journals).** The check was right, but no stage led there. With too many journals
lost, the sound nodes stayed up, and the true folders were then put back. The new stage leaves the newest readings on one disk, starts all the others
first, and then takes the documented way out.

| Seven nodes, 400 sensors, one run each | `catches-up` |
|---|---|
| `c1818ca`, just before the fix | **Broken** by 448 answers. The first was from 997 entries, where 999 had been saved |
| After the fix | Held |

I first put the stage near the end, which would have weakened the audit. It empties four disks of seven, so their final logs would no longer have shown that
damage was mended. It now follows the calm. It draws no random number, and the other stages are unchanged, but for a longer log.

**On eight machines,** the timetable, load and limits are those of `6584b86`, with the new client. The list of power cuts and partitions had not been kept, so it was
written again from the timetable. Each step now waits for the clock, and no delay adds up: every power cut ended within 2 s of its time. The nodes'
machines had 3 cores and the clients' 4, where all had 8, and the programs were held to 2 as before. The loss ends as the last stage begins; the timetable does not say whether it did before.

## After the syncs left the protocol's thread

**The problem.** Votes now wait for syncs that another thread makes. The audit could not have seen a mistake there: SIGKILL spares the page
cache, and even a real power cut shows an early vote only if it falls within that sync and then leads to a fork or a loss.

| Option | Why not, or why |
|---|---|
| Borrowed machines with real power cuts | Few can repeat it, and it depends on that luck |
| The drills' tearable disk | It is the project's own code, inside the node |
| A FUSE disk that records what each sync made durable | Chosen: `audit/run -power`. Every vote in every seal is then a test |

The checker knows no file's format. It looks for eight bytes of each signature and root anywhere in what was synced. Its first version looked in one place
only, and accused a sound node 1,639 times, because the journal's sector headers had split those bytes. It now accepts either of two places.

Three other promises were new, and cheap to check: a stranger who hoards requests keeps no gauge out, a page's `next` is true, and each answer names its network.
The hoarder's stage comes last but one and draws no random number. The other stages are as they were.

**The checks can fail.** Beside the doctored records, bugs were planted in real nodes, four to a valley.

| Planted bug | Caught by |
|---|---|
| A seal vote does not wait for its sync | `seal-synced`, 2,351 times, and nothing else |
| A seal vote does not wait for the checkpoint after a fetch | `seal-synced`, 21 times, and nothing else |
| An echo does not wait for its sync | `echo-synced`, 251 times |
| A sync is taken to cover later records | Both, 59 and 96 times |
| Nothing is synced | Both, in nearly every case |

With the last three, whole runs stalled after a power cut, and were stopped before their verdict. So their figures are from a run of two stages, the calm and
the slow disks, which the same program passed with no bug switched on.
In one of the whole runs the audit itself failed, probably to unmount a disk, and in two its nodes hung once it was killed. It now opens and mounts the FUSE device itself.

**The runs.** Seven nodes and 2,000 readings a second, on six cores of a shared machine. None broke a promise about the log's contents, or about syncs.

| Commit | Run | Load average | Missed |
|---|---|---|---|
| `19aba0a` | Plain | 530 falling to 230 | `timely`: a p99 of 8.3 s at a bare quorum and 20% loss |
| `19aba0a` | `-power` | 230 and falling | `drains` and `timely`: 15,799 readings got no receipt in two minutes |
| `def1e19`, with the look-ups bounded | `-power` | about 10 | Nothing. The worst stage had a p99 of 1.3 s |

**The first miss is not explained.** Two nodes had been deaf for 6 s, and became needed 0.07 s after they could hear again. No seal came for 7.4 s, and then one covered 122 rounds.
My first guess was a slow fetch. But in four replays of those two stages the laggards were level within 0.1 s, and the p99 was 1.0 s. Their checkpoint after the fetch
may have been slow, since the disk was shared. The audit's probe only overwrote one block, and would not have seen that. It now appends.

**The second was a collapse of the API.** I first took it for a log that had stopped, but the log was complete. After the outages, gauges asked for receipts of entries that were
no longer in memory. Up to 32 such submissions from one address may wait for the disk, each with up to 64 entries. With slow reads, that queue is longer than
the 1.25 s that these gauges wait, so most of the disk's work went to clients that had left. The gauges asked again 10,000 times a second, and the record grew to 17 GB. It was
judged without the repeated refusals. A submission now gets the receipts found so far once it has spent 400 ms at a disk for which others wait.
The run after that change had a much quieter machine, and other commits too, so it does not show that the change was the cure.

## The repeat after the last fixes

A model that wrote neither the node nor the audit made three runs at `ead4d64`, once each and side by side, at a load average of 4 to 16 on 32 cores.
None broke a promise about the log's contents, or about syncs. **One missed `timely`.**

| Run | Checks passed | The worst stage's p99 |
|---|---|---|
| Plain, on 7 cores | 25 of 25 | 1.3 s, with authors paused. At a bare quorum and 20% loss it was 196 ms, so the 8.3 s did not come back |
| `-power`, on 7 cores | 25 of 26 | **7.6 s, after the power cuts in a row.** Over the whole run it was 3.7 s |
| `-power -untimed -doctor`, four nodes on 4 cores | 22 of 22, and 31 of 31 lies caught | Not timed |

The record shows two parts to the miss.

- **No client saw a new seal for 3.4 s,** from 5.6 s after a bare quorum had started. No packet was dropped and no disk was slowed. Then eleven rounds were sealed within 20 ms.
  From signature to seal, the p99 was 3.9 s. The nodes' messages say nothing, and the cause is not known.
- **Old receipts still starve,** so the limit of 400 ms was not the cure. After the last outage, seven nodes gave 270 to 1,100 receipts a second to about 19,000 requests
  a second. A look-up that was cut short gave 1.3 receipts on average. One timed reading waited 44 s, though `drains` held.

**The changes to the audit are as strict.** The disk probe only prints a figure, and excuses nothing. The hoarder's stage changes no other stage's limits, load or random draws.

**A look-up that stops gives no wrong answer.** Its entries are `refused` as `overloaded`, with `retry` true, though they are in the log. They are never called saved, waiting or refused
for good, and the Rust and Python clients ask again. But the API's document does not give this meaning of `overloaded`, and the change came with no test.

**Not checked, and not listed as such.** `timely` also leaves out the times when every quorum needs a slowed disk, even by 30 ms. `true-answers` takes any `overloaded`, `not_ready` or
`too_far_ahead` as true if it has `retry`. The README's three minutes for `.ci/quick` have no check.

After the last change to the pace, at `8bf6e88`, the plain run passed 25 of 25 and the run with power cuts 26 of 26, each made once. The worst stages had a p99 of
1.3 and 1.4 s. Nothing had been mended, so that does not clear the miss above, and the longest wait for an old receipt was 51 s.

## After the elections

The ordering's liveness rules, the fetch, the look-up of old receipts, the gauges' client and the gate were all replaced. A model that wrote none of them, nor the audit,
then ran it three times plain and three times with power cuts, on a release build of `b795da9`. **One run of the six passed.** In none was a saved reading lost, a log forked, or a seal or echo
signed before its sync. One timer was then changed, and [two more runs](#after-the-last-fix) made.

Each run was made once, on eight cores, with up to four side by side and the same seed. *Steal* is the share of those cores' time that the host took from this virtual machine.

| Run | Steal | Idle | Passed | Failed |
|---|--:|--:|--:|---|
| Plain 1 | 1% | 24% | 23 of 26 | `timely`: p99 303 s in the worst stage. `resumes`: 9.4 s. `recovers`: a backlog took 318 s, and receipts 314 s |
| Plain 2 | 6% | 51% | 25 of 26 | `timely`: p99 10.4 s with authors cut off, and 9.0 s over the whole run |
| Plain 3 | 6% | 51% | 26 of 26 | Nothing. The worst stage had a p99 of 1.3 s. The long outage's backlog took 5.1 s, and receipts 2.6 s |
| `-power` 1 | 12% | 47% | 24 of 27 | `timely`: p99 80 s in the long outage. `resumes`: 5.2 s. `recovers`: its backlog took 88 s, and receipts 84 s |
| `-power` 2 | 11% | 47% | 24 of 27 | `timely`: p99 101 s in the long outage. `resumes`: 5.4 s. `recovers`: its backlog took 108 s, and receipts 105 s |
| `-power` 3 | 11% | 37% | 25 of 27 | `recovers`: receipts took 5.5 s. `tells-once`: 1 case of 382 |

Both shares include the minutes in which the record was judged, so the cores were busier than that under load. By my mistake, plain 1 shared six of its cores with
a swarm of simulations for its first five minutes. I then moved it to others.

### What the six runs found

**Old receipts still collapse.** In the first two runs with power cuts, every stage before the long outage had a p99 of 1.4 s or less. After it, hundreds of requests a second ran past the gauges' 1.25 s, with
some tens of entries in each. In the first of them, `/readyz` meanwhile mostly answered in about 10 ms. So a busy HTTP thread, [the earlier explanation](../decisions/old-receipts.md#the-disk-was-only-half-of-it), is not all of it,
though it fits plain 1, where `/readyz` took 0.1 to 1 s.
The code suggests another cause, which I have not tested. A submission first waits out `wait_ms` for its new entries, and only then looks for its old ones. That search has no deadline, and gives nothing until it has
found them all, in up to 16 spans. A gauge that leaves loses all that was found, and comes back with more. It also means that a node does not answer after `wait_ms`, as [the API](../../docs/api.md#submitting) says it does.

**A pause can stop the log for 9 s, with no liar.** In plain 2, two nodes were woken after 6 s, and 0.2 s later two others were cut off. Five correct nodes were connected, and no seal came for 9.0 s.
The timers would explain that length, though I have not shown that they did. A node that was paused between its echo and the certificate took that vote to have lasted 4 s, the cap. It then
waited twice the sum of that and *late* before it complained of a stuck round, and a bare quorum needs its complaint.

**A proof was sent twice.** An entry was refused as `number_taken`, with the proof of its rival. The answer's next line repeated both, where the check wants `told`. Both lines were true. The node marks
only saved entries as told, as it did before these changes, and no earlier run had shown it. The API's document speaks only of receipts, so either the node or the check may be the one to change. I changed neither.

### After the last fix

`fb3eb8d` limits what one slow certificate adds to the wait for a stuck round. Nothing else was mended. One run of each kind followed, side by side on eight cores each, on a release build that the fix's author made.

| Run | Steal | Idle | Passed | Failed |
|---|--:|--:|--:|---|
| Plain | 5% | 50% | 26 of 26 | Nothing. The worst stage had a p99 of 1.3 s. The long outage's backlog took 4.7 s, and receipts 2.1 s |
| `-power` | 4% | 52% | 26 of 27 | `recovers`: receipts took 4.3 s. The backlog took 7.7 s, and the worst stage had a p99 of 1.3 s |

The 9 s stall did not come back, but most runs before the fix had not met it either, so one run does not show that it is cured. Nor is the collapse of old receipts gone: that code
is unchanged, and the machine was quieter. **No run with power cuts has passed since the long outage was added.**

### The runs before the six

| Commit | Run | Steal | Result |
|---|---|--:|---|
| `8a8425c` | Plain, on 3 cores | 22% | 23 of 26. `timely`: p99 80 s, and 74 s even in the calm. `resumes`: 5.1 s. `recovers`: 64 s, and receipts 40 s |
| `8a8425c` | `-power`, on 4 cores | 35% | **The valley stopped for good** on the way out of lost journals. I ended the run before its verdict |
| `c68d7c6` with the cure, a quick build | `-power`, on 7 shared cores, with the gate beside it | 8% | 23 of 27. **`drains`: 253,549 readings never got a receipt**, and so `timely` and `recovers` failed. `resumes`: 7.1 s |
| The same | `-nodes 4 -sensors 100 -hold 5s -doctor` | 5% | 26 of 26, and 35 of 35 lies caught, that for `recovers` among them |

**The stop was a bug, and is mended** in `b795da9`. Rounds went on being committed, but the seal stayed at round 24. The same folders stopped again after a restart, and showed that the emptied nodes lacked vertices of
about 100 kB. A node that has only four peers to ask wants all the missing shards from each, and a reply of over 80 kB was refused even to a peer that had been given nothing. Vertices had only
just been allowed to grow so large in a small valley. A node now answers with as many shards as one reply may hold, and with that the same folders served within 12 s. My first guess, a deadlock
that had been mended minutes before, was wrong.

### The gate

The audit never runs `tidewatch gate`, so a script outside the repository did, beside the audit's load and faults. A follower had 40 rules, each on one gauge whose level jumps at random, and was itself killed or paused
for 1 to 9 s about twice a minute. The gate was asked up to 20 times a second, through the state file. An answer was *in a flood* if a seal over a high reading had been shown 5 s before, and no later low one was saved.
A low one counted as saved from a second before any client saw its seal.

| Beside | Answers | In a flood | Of those, `alert` | `unknown` | `clear` | `clear`, with every answer dated 10 s later |
|---|--:|--:|--:|--:|--:|--:|
| The run with power cuts at `c68d7c6` | 4,917 | 2,298 | 841 | 1,457 | **0** | 73 |
| A seventh run at `b795da9`, plain | 6,663 | 1,611 | 737 | 874 | **0** | 243 |

The last column shows that the check can fail. Its first version found 214 false answers, which were its own: it took the readings from the gauges' receipts, and in that run half of them never came. It now reads the final log.

The seventh run was made for the gate, and is not one of the six. It had ten cores, a quieter machine and 2% steal, and passed 26 of 26. Rules on rises, sums and agreement, and gates over MQTT, were not tried.

### The changes to the audit

They only add. No limit, load, hold or seed was changed. The long outage is in both lists, and `recovers` allows 3 s at p99 for receipts and 15 s for the backlog. With `-power` its kills draw from the
run's random numbers, so later stages meet other draws than before. Victims are still the authors first, of the lanes that have one.

`recovers` has three blind spots. It skips a quorum that lasts 15 s or less. Nothing requires the backlog to hold receipts that have left the nodes' memory. And `audit/short` leaves it out, with the other promises about time.

## After the old receipts were traced

[Old receipts](../decisions/old-receipts.md#traced) now come before the wait is over, and from far fewer reads. The proof of a `number_taken` is now told once: the node was changed, and not the check.
The author of those changes then ran the unchanged audit six times, one after another, on eight cores and release builds. These are all the whole runs that were made, and all passed.
The runs of the long outage alone, many of which failed, are in that entry.

| Commit | Run | Idle | Passed | Worst stage's p99 | Slowest to resume | Slowest backlog | Receipts, worst p99 | Memory |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `ab1f2b8` | `-power` | 62% | 27 of 27 | 1.0 s | 2.6 s | 4.5 s | 1.3 s | 75 MB |
| `ab1f2b8` | Plain | 62% | 26 of 26 | 1.3 s | 2.8 s | 3.3 s | 1.0 s | 65 MB |
| `8051f70` | `-power`, with a compiler at low priority on two of its cores | 52% | 27 of 27 | 1.1 s | 2.5 s | 4.0 s | 1.3 s | 69 MB |
| `8051f70` | Plain | 68% | 26 of 26 | 1.3 s | 2.7 s | 3.6 s | 1.4 s | 63 MB |
| `8051f70` | `-power`, with other tests on two of its cores for the first 20 s | 65% | 27 of 27 | 1.0 s | 2.8 s | 4.4 s | 1.5 s | 75 MB |
| `8051f70` | Plain | 69% | 26 of 26 | 1.3 s | 2.1 s | 3.1 s | 0.9 s | 66 MB |

**These runs had an easier machine than the six before.** The host took none of its time, where it had taken up to 12%, and the old code too passed the long outage alone on these eight cores. So the
evidence for the cure is the comparison on three and four cores. Nor did any run there last for minutes with the log complete, so we have not shown that the longest collapses had no further cause.

## After the fence and CoAP

Since those runs, the restart fence, the fetch, the elections and the gauges' client had changed, and nodes had begun to take readings over CoAP. A model that wrote none of that, nor the audit,
read what had changed in the documents and ran the unchanged audit on release builds. These are all the whole runs that were made. Each had eight cores, and the six at `bb44f27` ran two at a time. The host took none of their time.

| Commit | Run | Idle | Passed | Worst stage's p99 | Longest timed wait | Slowest to resume | Slowest backlog | Receipts, worst p99 | Memory |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `bb7ea26` | `-power` | 66% | 27 of 27 | 1.0 s | 2.0 s | 2.3 s | 3.4 s | 1.1 s | 71 MB |
| `bb44f27` | Plain 1 | 68% | 26 of 26 | 1.3 s | 2.3 s | 2.2 s | 3.1 s | 0.9 s | 66 MB |
| `bb44f27` | Plain 2 | 68% | 26 of 26 | 1.3 s | 2.3 s | 2.2 s | 3.1 s | 0.9 s | 70 MB |
| `bb44f27` | Plain 3 | 69% | 26 of 26 | 1.3 s | 2.3 s | 2.2 s | 3.2 s | 0.8 s | 71 MB |
| `bb44f27` | `-power` 1 | 67% | 27 of 27 | 1.0 s | 2.0 s | 2.6 s | 3.6 s | 1.0 s | 73 MB |
| `bb44f27` | `-power` 2 | 67% | 27 of 27 | 1.0 s | 1.8 s | 2.6 s | 3.6 s | 1.0 s | 73 MB |
| `bb44f27` | `-power` 3 | 66% | 27 of 27 | 1.0 s | 3.0 s | 2.3 s | 3.4 s | 1.1 s | 75 MB |

The worst stage was that with paused authors in each plain run, and that with the authors' disks slow in the others. `audit/short` passed on the same code, and caught all of its 30 lies.
The machine was as quiet as for the runs before, so these do not show that the collapses of `b795da9` are gone from a busy one.

**The audit sees little of what is new.** `fenced` cannot see a vote that leaks from behind the fence by way of a later head. That bug existed for a while, and was found by reading.
An early 202 is checked for what it says, and not for when it comes. No client of the audit speaks CoAP. All three are now [listed as not checked](../../audit/promises.md).

### Readings over CoAP

A program outside the repository, written from [coap.md](../../docs/coap.md) alone, ran seven real nodes for 90 s at 2,000 readings a second, once at each commit. It verified with the audit's `proof` package.

- 3,949 gauges encoded their messages with `plgd-dev/go-coap`, and half of them sent confirmable ones. They retried about as the firmware does, but never slowed down, and left a node that said "waiting".
- 40 gauges ran libcoap's `coap-client` for each request, and gave a node 2 s.
- Ten sensors raced rival payloads through random nodes, and one client sent forgeries.

Two nodes were killed, two paused, one rolled back and one emptied. Then all were killed for 10 s, and a bare quorum started. Last came 20% loss of all datagrams, and two more kills during it.

| | `bb7ea26` | `bb44f27` |
|---|--:|--:|
| Entries in the final log, which all seven nodes served alike | 180,000 | 180,047 |
| Receipts: in all; to libcoap; for a rival payload | 159,000; 1,312; 1,809 | 159,035; 1,286; 1,857 |
| Receipts whose entry, index, path or seal did not match that log | **0** | **0** |
| Honest readings missing or out of order, and forgeries taken | **0** | **0** |
| Answers to requests without an Echo; of those, longer than the request | 16,452; **0** | 16,394; **0** |
| Receipts with one bit flipped that the check refused | 976 of 976 | 992 of 992 |

No answer was false, but **these gauges missed 3 s.** The table has the p99 from signing to receipt, at `bb7ea26` and then `bb44f27`. Each stage lasted 8 to 10 s. libcoap's figures rest on 160 to 200 readings each.

| Stage | go-coap | libcoap |
|---|--:|--:|
| Calm | 0.15, 0.04 s | 0.18, 0.04 s |
| Two killed | **3.4, 3.4 s** | **4.4, 4.4 s** |
| Two paused | **3.4, 3.4 s** | 2.4, 2.4 s |
| An old disk and an empty one | 0.14, 0.21 s | 0.04, 0.23 s |
| 20% loss | 1.8, 2.4 s | **18, 18 s** |
| 20% loss, and two killed | **4.0, 4.1 s** | **11, 11 s** |

The median with go-coap stayed under 40 ms, so the log was not slow. The 3.4 s is two dead nodes in a row at 1.7 s each, which one gauge in 21 meets when two of seven die. The longest waits there, of about 8 s,
fit a gauge that draws again a node that it has just left. The firmware itself was not run here. `coap-client` starts afresh for each request, so it must first get an Echo, and any of four lost datagrams costs it the 2 s.

## After two mends to timeouts and elections

Two changes to the protocol followed those runs. A timeout vote that is cast between two rounds now counts (`7d5ea52`), and a candidate waits longer before it echoes itself (`623c429`).
So a model that wrote neither ran the unchanged audit again, on a release build of `623c429`. These are all the runs that were made. Each had eight cores, and they ran three at a time.
The cores were 66% idle, and the host took 0.01% of their time.

| Run | Passed | Worst stage's p99 | Longest timed wait | Slowest to resume | Slowest backlog | Receipts, worst p99 | Memory |
|---|---|--:|--:|--:|--:|--:|--:|
| Plain 1 | 26 of 26 | 1.3 s | 2.3 s | 3.1 s | 3.2 s | 1.1 s | 85 MB |
| Plain 2 | 26 of 26 | 1.3 s | 2.3 s | 2.2 s | 3.1 s | 0.9 s | 81 MB |
| Plain 3 | 26 of 26 | 1.3 s | 2.3 s | 2.2 s | 3.1 s | 0.9 s | 91 MB |
| `-power` 1 | 27 of 27 | 1.1 s | 2.1 s | 2.8 s | 4.1 s | 1.1 s | 71 MB |
| `-power` 2 | 27 of 27 | 1.0 s | 3.0 s | 2.5 s | 3.6 s | 1.0 s | 70 MB |
| `-power` 3 | 27 of 27 | 1.0 s | 1.7 s | 2.3 s | 3.4 s | 1.1 s | 69 MB |

The worst stages were the same as before. **Three figures are worse than at `bb44f27`,** though within their limits. The slowest resumption rose from 2.6 to 3.1 s, and the slowest backlog from 3.6 to 4.1 s,
each in one run. Memory rose in all three plain runs, from 66 to 71 MB to 81 to 91 MB. No cause was traced: a run that passes keeps no record.

A reading of both changes found no wrong answer, deadlock or panic. It found one possible delay, which was not tested. After four slow rounds in a row, a candidate holds back its own echo for as long as the quickest of them took,
up to 4 s, even if the quorum is quick again. Where its echo is needed, that could cost an election. One quick round ends it.

## After resting

Nodes now [rest](../decisions/resting.md) while there is nothing to order, which the audit's load never lets them do. So `audit/run -quiet` was added. It changes no limit, load or seed of the other runs.

**One failure was never explained.** The author of `-quiet` was making runs of all kinds on the node of `35563b2`, and noted that one had really failed. The machine was then restarted, and all
their records were lost. We do not know how many runs there were, nor which run or check failed. It may have been the burst below, but nothing shows that.

A model that wrote neither the node nor the audit then made the runs below, on a release build of `4d4ca06`. These are all of them. Six ran at a time, each on cores of its own but with one disk, and the host took under 0.3% of their time.
Three plain runs and three with `-power` had eight cores each, and passed every check.

| | Limit | Plain 1 | Plain 2 | Plain 3 | `-power` 1 | `-power` 2 | `-power` 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Checks passed | | 26 of 26 | 26 of 26 | 26 of 26 | 27 of 27 | 27 of 27 | 27 of 27 |
| `timely`: the worst stage's p99 | 3 s | 1.3 s | 1.3 s | 1.3 s | 1.0 s | 1.0 s | 1.0 s |
| The longest wait of a timed reading | | 2.3 s | 2.3 s | 2.3 s | 2.0 s | 1.0 s | 1.0 s |
| `resumes`: the slowest | 5 s | 2.2 s | 2.3 s | 2.1 s | 2.3 s | 2.6 s | 2.4 s |
| `recovers`: the slowest backlog | 15 s | 3.2 s | 3.3 s | 3.1 s | 3.7 s | 3.6 s | 3.6 s |
| `recovers`: its receipts, at p99 | 3 s | 1.0 s | 0.9 s | 0.9 s | 1.4 s | 1.0 s | 1.2 s |
| `bounded`, in MB | 128 | 67 | 74 | 66 | 68 | 62 | 74 |

| Quiet runs | Cores | Seeds | Passed | p99 of all gauges at once, in each run, s | Slowest lone reading | Slowest to resume |
|---|--:|---|---|---|--:|--:|
| Plain | 2 | 1 | **5 of 6** | 2.7, **3.2**, 1.4, 2.0, 1.6, 2.0 | 2.0 s | 2.3 s |
| `-power` | 2 | 1 | **5 of 6** | 2.9, **3.4**, 1.5, 2.0, 2.1, 1.9 | 2.0 s | 2.5 s |
| Plain | 4 | 2 to 4, 8 to 10 | 6 of 6 | 1.0, 0.7, 1.1, 0.6, 0.6, 0.8 | 2.0 s | 2.1 s |
| `-power` | 4 | 5 to 7, 11 to 13 | 6 of 6 | 0.8, 0.8, 1.1, 0.9, 0.7, 1.0 | 2.0 s | 2.3 s |

The runs on two cores were all planned beforehand. Those on four were added to look for the lost failure with other seeds, and do not take their place.

**Two runs missed promise 4 in the burst.** No node had failed, 3,995 gauges each opened a connection at once, and seven nodes shared two cores with them. Both runs were among the first four, which began
in the same second. The check is right, and was not changed. Nor was the node. Most requests ran past the gauges' 1.25 s and were sent again. In the plain run even `/readyz` took 1 s at the median, and in the other
only 11 entries had been shown under a seal after 2.7 s. The audit's own probe took up to 0.9 and 0.4 s for a sync, but that includes its wait for a core.

The burst was then run by itself nine times, with the processor time counted.

| Cores | Runs | p99, s | Nodes' processor time, s | Clients', s | Cores busy |
|--:|--:|---|---|---|---|
| 2 | 5 | 1.4 to 3.0 | 1.9 to 3.0 | 0.9 to 2.5 | 84 to 97% |
| 8 | 4 | 0.4 to 0.6 | 1.4 to 1.9 | 1.3 to 1.8 | 68 to 79% |

So the burst is 2.6 to 5.5 s of work, and two cores are full for as long as it lasts. We infer that the failed runs lacked processor time, though it was not counted in them. The repeated requests probably add to the work.

**A lone reading often takes 2 s** when the quorum needs a node that has just restarted. That is [the wait for its fence](../decisions/resting.md#what-is-left), and is within the limit.

**`-doctor` does not suit a quiet record.** On one, with `-untimed`, it caught 23 of 26 lies. The other three alter a rogue's answer, a challenge and a list with a next page, none of which that record held.

## After the doubled requests and tickets

[Three changes](../decisions/hamlet.md) to the node followed: `a53f490`, `a5d8386` and `b3b79ea`. A fourth was [taken back](../decisions/bursts.md) whole. A model that wrote none of them ran the unchanged audit on a release build of `6158c84`.
**All twelve runs passed.** They were planned beforehand, all had seed 1, and none was repeated. They ran in two batches of six, each on cores of its own but with one disk.
The host took 0.02% of the machine's time in the first batch, and 1.4 to 1.7% in the second.

| Run | Cores | Batch | Checks passed | Worst stage's p99 | Longest timed wait | Slowest to resume | Slowest backlog |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain 1 | 8 | 1 | 26 | 1.3 s | 2.3 s | 2.1 s | 3.1 s |
| Plain 2 | 8 | 1 | 26 | 1.3 s | 2.3 s | 2.1 s | 3.1 s |
| Plain 3 | 8 | 2 | 26 | 1.3 s | 2.3 s | 2.2 s | 3.8 s |
| `-power` 1 | 8 | 1 | 27 | 1.0 s | 2.0 s | 2.7 s | 3.7 s |
| `-power` 2 | 8 | 2 | 27 | 1.0 s | 2.1 s | 2.8 s | 5.4 s |
| `-power` 3 | 8 | 2 | 27 | 1.1 s | 3.0 s | 2.3 s | 5.0 s |

| Quiet run | Cores | Batch | Checks passed | p99 of all gauges at once | Slowest lone reading | Slowest to resume |
|---|--:|--:|--:|--:|--:|--:|
| Plain | 4 | 1 | 19 | 0.8 s | 2.0 s | 2.1 s |
| `-power` | 4 | 2 | 21 | 0.9 s | 0.7 s | 2.2 s |
| Plain | 2 | 1 | 19 | 1.9 s | 2.0 s | 2.1 s |
| Plain | 2 | 2 | 19 | 2.3 s | 0.3 s | 2.2 s |
| `-power` | 2 | 1 | 22 | 1.4 s | 0.5 s | 2.2 s |
| `-power` | 2 | 2 | 21 | 1.9 s | 0.7 s | 2.3 s |

A check counts only if the run gave it a case. Of the quiet runs, only the one with 22 gave `recovers` any.

**The miss on two cores stands.** If one run in six misses, four runs in a row pass about half of the time.

**Three figures are worse than at `4d4ca06`.** The slowest backlog rose from 3.7 to 5.4 s, of 15 allowed, and the slowest resumption under load from 2.6 to 2.8 s, of 5. The longest timed wait rose from 2.3 s
to 3,006 ms, in a stage whose p99 kept the limit. All three were in the second batch, so the host may be the cause, but a run that passes keeps no record to trace.

**A reading of `b3b79ea` found no wrong answer, deadlock or panic.** It only withholds a refusal while an answer for the same piece is in the outbox, and the peer asks again by its own timer. Its test fails when the change is undone.
A copy of a request that comes just after the answer has left can still be declined, if the peer's share is used up. If that answer is also lost, the piece goes to another peer, which costs only time.

## After the round of bug fixes

A model that wrote neither the fixes nor the audit ran it on release builds of `569861b`, and of `34a453f`, which has the round's last change to the node's behaviour. **All six runs passed.** All had seed 1, and none was repeated.
These are the first runs with `-power` since the journal [writes each batch twice](../bugs/bug-n14-rot-in-the-last-batch.md). Each shared its cores with up to three other runs, of the audit or of [the outside check](outside-check.md#after-the-last-fixes),
but for the plain run at `569861b`. Builds and tests ran on the same machine, whose load on 32 cores is given.

| Run | Commit | Cores | Load | Checks passed | Worst stage's p99 | Longest timed wait | Slowest to resume | Slowest backlog | Its receipts, at p99 | Memory |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| `-power` | `569861b` | 8 | 33 to 88 | 27 | 1.1 s | 2.1 s | 3.2 s | 5.0 s | 1.6 s | 66 MB |
| `-quiet` | `569861b` | 8 | 38 to 88 | 19 | 0.7 s | 0.8 s | 2.2 s | | | 38 MB |
| Plain | `569861b` | 8 | 5 to 52 | 26 | 1.3 s | 2.9 s | 2.1 s | 3.1 s | 0.9 s | 61 MB |
| `-power` | `34a453f` | 12 | 14 to 36 | 27 | 1.0 s | 2.1 s | 2.6 s | 4.2 s | 1.2 s | 65 MB |
| Plain | `34a453f` | 12 | 7 to 24 | 26 | 1.3 s | 2.3 s | 2.1 s | 3.4 s | 1.2 s | 66 MB |
| `-quiet` | `34a453f` | 12 | 7 to 36 | 19 | 0.5 s | 0.5 s | 2.1 s | | | 36 MB |

The column for receipts has the worst of each run's backlogs. The quiet run on two cores, which has missed before, was not repeated. One plain run at `558aba0`, earlier in the round, passed too.
