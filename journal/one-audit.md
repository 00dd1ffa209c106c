# One audit

## The problem

There were two black-box checkers in Go, written apart on purpose: [the audit](independent-check.md) and [the outside check](outside-check.md).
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
- **A last entry over CoAP once took 6.05 s,** where 2 s are promised. That was in the plan `quiet-power`, in a resting valley of four, 1.6 s after another node had restarted. Four rounds with nonces were sealed meanwhile. It is not traced.
- **The plan `known` failed twice at `406b4c37`,** with seven nodes and the audit on four cores that were about 5% idle. In the better run 688 of 134,761 answers were late, 477 of 70,923 over CoAP were,
  and `coap-once` saw 6 second answers. The cases that were printed came just after all nodes had started, when the audit itself ran 520 ms late. `coap-once` also goes by how long the first answer took,
  so full cores may explain all three. That is not shown: run it on an idle machine with a release build.

## Wrong guesses

- The merge gave every wait 30 s, the stricter of the two limits. `quiet` then failed twice, waiting for a rest: after an empty disk and a restart, rounds went on every 1.5 s for longer than that. That wait has its two minutes back.
- A forged threshold in the vectors' roster passed the Go verifier, which looked like its bug. All three holders had signed, so a threshold of three was met.
- When `restarts.py` fell to 210 documents, it was given three times the gauges, on the guess that the new rules only wrote fewer. That hid a bug: floods had no alert of their own while doubt held an all-clear back. It has its 48 again.
- An `alert` that outlasted low readings by 5.5 s was put down to the follower's restart. The audit's own gauge had dated two readings alike, which [delays the end of an alert](../docs/alerts.md).
