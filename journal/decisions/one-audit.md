# One audit

## The problem

There were two black-box checkers in Go, written apart on purpose: [the audit](../reports/independent-check.md) and [the outside check](../reports/outside-check.md).
Each had its own verifier, valley, clients, record and judge. Marks, states, nonces and epochs would all have had to be written twice.
And each check met only its own checker's faults: nothing judged CoAP under power cuts, or a node's fence beside twins.

## The options

| Option | Verdict |
|---|---|
| Share only the verifier | Reasoned about. It leaves two judges, and both must learn that indices hold marks and that keys change |
| Move the outside check onto the audit's valley | Reasoned about. That valley had one loopback, so no twins, no address for each gauge, and no default limits |
| **One of each part, taking the stronger** | Built |

| Part | Taken from | Why |
|---|---|---|
| The valley | The outside check: a namespace for each process. The audit's volatile disks mount in it | Twins need it |
| The record | The outside check: parsed, in memory, and written only if the run fails | The audit wrote 3 GB for a run that passed |
| The verifier | The audit's, on the outside check's library for RFC 6962 | It had the test vectors |
| The layout | The audit's packages | The other was one package of global variables |

Three things stay double, since they are different tests and not copies.

- **Two gauges.** The eager one asks another node after 500 ms, and after 100 ms if it is refused. By arithmetic, 4,000 of those would send 40,000 requests a second in an outage. So the bulk load keeps the patient one.
- **Two ways to know what is promised.** One checker's stages declared it, and the other derived it from the faults. The judge now cuts a derived stage into declared periods, and one set of checks reads those.
  Deriving everywhere would be unsound: in a flurry of pauses, votes can add up with no quorum awake at any instant.
- **Two disks that lose power.** FUSE can tear sectors and time syncs, but refuses renames, which followers need.

## What it gave

The checkers had 36 and 102 planted lies. Three of the 36 repeated one of the 102, and one was about the signed answer that nonces have replaced.
The other 134 were carried over. With 21 new ones, on marks, time, nonces, rosters and two checks that had none, there are 155.

It saved no lines. The two had 10,300 of Go, and the one has 10,800, with the new formats, the plan `rosters` and plainer code.
What it saved is the second copy of every change.

- Every check now applies to every plan. The plan `power` had 27 checks with cases, and has 48.
- `audit/short` took 3.5 minutes on four cores of a machine at a load of 100.
- Go and Python both passed every vector of states, nonces and rosters from the documents alone. Those left open whether `seated_in` moves when only a node's Ed25519 key does, and how a revoked key is refused.

## What the new designs changed in the checks

- **The log never stands still,** since each question can add a mark. So the record closes before the final logs are read, and each node must hold all that was shown until then.
- **`/readyz` calls a round.** The plan `quiet` asked it every 50 ms, and so never rested. It now asks only in outages.
- **A last entry over CoAP takes a round,** so it may take 2 s, where a poll had 150 ms.
- **A gauge takes rows from its pipe before it syncs them.** Power cuts then lost 11 of 859 rows that had left the pipe. All the cases that were looked at had come in the last half second,
  and would have been lost with the pipe before. The check now excuses the last second's rows, unless a later row survived.
- **An upgrade cannot be undone,** so the plan `upgrade` takes one of four ways forward in each run, and no longer goes back.

## What it found

Three bugs are mended: `verify` refused the receipts of marks, `--follow` lost rows when a file was renamed or copied and truncated, and a killed gauge left receipts unprinted.

## What is left

- **The 48 disorderly gauges of `restarts.py` no longer reach its floor of 500 documents alone.** With seed 1 the earlier rules write about 700, and `406b4c37` writes 435 alerts and one all-clear,
  since a backlog that is out of order now gets none. So the trial also has 12 orderly gauges, and a floor for each kind of document.
- **A last entry over CoAP once took 6.05 s,** where 2 s are promised. That was in the plan `quiet-power`, in a resting valley of four, 1.6 s after another node had restarted. Four rounds with nonces were sealed meanwhile.
  It has not come back, and is not traced. The slowest answers of 1,300 simulated valleys with restarts, wipes, pauses and cuts, leaving out those asked during a fault, took under 2.3 s: a dead author holds a round of nonces for the rest's 1.5 s.
  Three runs of that plan with 40 gauges and a limit of 2 s on every such request had 11 slower ones, all from a node that was cut off. A further 1,300 questions to real nodes amid restarts had none.
  The audit had given a resting valley 7 s, as it does a node in doubt. A calm one now has 2 s.
- **A node that is stopping says for some milliseconds that it is "starting or catching up".** The code and the retry are right, and the words are not.
- **`outages` and `power` have not passed their checks of time** since marks, for want of a machine with cores to spare.

## The first whole run

This was a release build of the code that had marks, nonces and epochs, with seed 1. The host had 32 cores and a load of 40 to 160. Some plans had four cores to themselves, and the others had what was left.

| Plans | Verdict |
|---|---|
| `control`, `short`, `relapse`, `field`, `dry`, `chaos`, `behind`, `hung`, `wayout`, `handover`, `liars`, `mistakes`, `rosters`, `lull`, and `upgrade` in its four ways | Passed |
| `twins` on 31 nodes, `known` on 49 | Passed, with `-untimed` |
| `disks` | Three answers were late at a load of 118. A second run passed |
| `far`, `jitter` | The p99 was 3.03 to 3.21 s where a quorum needs links of 300 ms |
| `known`, `twins`, `rest`, `quiet`, `power` | Only checks of time failed, with under 20% of the cores idle. `rest` and `quiet` also failed `coap-once` |
| `outages` | It failed those too, and `true-excuses`: `overloaded` within 0.1 s, by reading from a full queue that the judge does not know of, and the stopping node above. With 1,000 gauges it passed, with its planted lies |

No run lost a saved reading, forked the log, logged a forgery, proved an old view fresh, or opened a gate in a flood. The planted lies of `power` were not tried.
Two more runs of `outages` never got out of an overload, one of them before the third mend below. In the other, at the lowest priority on the full host, the follower ended behind, and the gauge was killed with rows waiting.

It found three faults in the audit itself.

- **Its own queues counted as the nodes' lateness.** In `known`, 1,810 of 193,000 answers were late. Nearly all ended within two seconds of a quorum's return, at five nodes alike, when the audit itself ran 771 ms late.
  With the audit at a higher priority than the nodes, 13 of 199,000 were. Those were one node's as it gave out a backlog's receipts, or on cores that were 1% idle. The first run also shared its cores with another plan.
  A second answer over CoAP is the same lateness: the judge takes a slow first answer for one that had waited, and a node rightly answers a copy of one that had not.
- **`control` did not end.** It read each log up to the longer fork's size, and each question about the end added a mark to the shorter.
- **It could spend all its time in `bind`.** Each request that timed out left a closed connection, and each new one searched those for a port. `power` then took 360% of four cores for itself, and did not end. With the port chosen at `connect`, it ended after seven minutes.

## Wrong guesses

- The merge gave every wait 30 s, the stricter of the two limits. `quiet` then failed twice, waiting for a rest: after an empty disk and a restart, rounds went on every 1.5 s for longer than that. That wait has its two minutes back.
- A forged threshold in the vectors' roster passed the Go verifier, which looked like its bug. All three holders had signed, so a threshold of three was met.
- When `restarts.py` fell to 210 documents, it was given three times the gauges, on the guess that the new rules only wrote fewer. That hid a bug: floods had no alert of their own while doubt held an all-clear back. It has its 48 again.
- An `alert` that outlasted low readings by 5.5 s was put down to the follower's restart. The audit's own gauge had dated two readings alike, which [delays the end of an alert](../../docs/alerts.md).
- CoAP was thought to starve beside HTTP, since it yields after each request. Once the audit's own delay was gone, 2 of its answers were late, and 11 over HTTP.
- A simulated node seemed to need 5 s for a nonce after a cut had ended. The times had included the warm-up, and the cut was still on.
