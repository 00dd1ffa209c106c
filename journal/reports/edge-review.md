# Trying to break marks and epochs

Marks, store format 3, upgrades, [epochs](../decisions/epochs.md) and a new fetch all changed the log's core at once. They were read afresh for ways to fork the log, lose a saved reading or log a forgery.
No way to do so was found among the nodes. The worst faults were in what clients believe, which the swarm does not judge.

## What was real

| Fault | How it showed | Mend |
|---|---|---|
| **Two rival changes were both said to be in force.** `apply` waited for any later epoch, so a stolen gauge could be called revoked and go on logging | Two revocations at once on four real nodes. The nodes agreed on one, and both commands succeeded | `apply` holds the transition against its own change, and fails |
| **A retired quorum could mislead a client that had the new roster.** Any head smaller than the closing verified, and the forger chooses the size | A test forged a receipt, a page, proofs of freshness and a last number. The client took them all | In a node's answer, an earlier set of nodes counts only for the log that it closed |
| **One datagram could take 35 ms of the protocol's thread.** Each of 32 parts of a change's text hashed the whole tree for its path. Any peer may ask, and so may a retired key | Timed alone on the largest text, on a busy machine: 33 to 39 ms | The tree is kept, and the paths take 4 µs |
| **A node dropped a closing that it held,** if it was shown the seal of a later round. It gave up its journal, and had to fetch. Signers of that later seal still had the entries, so this cost copies and time | A scripted node logged 0 of 4 entries | After an order, the seal of any later round is one of the tail |

For retired keys there were three options. Refusing them only in proofs of freshness leaves a gauge that frees a reading on a forged receipt. A consistency proof up to the closing takes another request and a new format.
Refusing every such seal in an answer costs an honest client one more question at a change of nodes, since nodes always answer under their newest seal. That was built, and a gauge takes such a node as late, not as a liar.
A kept receipt must stay valid, so `verify` can still be fooled. [SECURITY.md](../../SECURITY.md) says so.

## Wrong suspicions

| Suspicion | Why not | Tried by |
|---|---|---|
| A rival order or a reading is logged after the order, perhaps after a power cut | The authority's number is part of the tail, and is derived again | A script, and real nodes |
| An order, a mark or a reading of writer 2^20 reaches a panic through `/v1/entries`, or a wild id through the new routes | Each was refused | Real nodes, before and after a change |
| A reading that was checked under the old roster is trusted under the new | The machine itself checks, its cache ends with it, and waiting entries are sifted at every edge | Reading |
| The closing mark's authors differ between nodes | A vertex's digest covers its author | Reading |
| A learner forgets that its journal was lost, since only a machine records that | The journal's head says so until a record is durable | Reading |
| A liar's height puts a fence into a later epoch, and locks the node out | An answer counts only once certificates bear it out | Reading |
| A rolled-back node skips its fence in the next epoch | That takes a liar as well as a sleeper, and [the rollback counts toward f](../../docs/storage.md#the-fault-model) | Reading |
| Votes or ticks are replayed after a change of gauges, which keeps the signing domain | Each names a round, and so an epoch | Reading |
| Posted transitions pile up in memory | The API takes only the checked end of the present epoch | Reading |
| A piece of long entries needs more than 128 parts, so no learner can copy it | The longest needs about 85 | Reading |
| A fetch, a salvage, a mend or an upgrade gives another state than ordering does | They share one function, and a mend touches no state | Reading, and a script that replays 200 marked rounds |

`sim --swarm --changing` broke no promise in 7,086 seeds from 770000 before the mends, or in 3,044 from 880000 after them. It found none of the four faults.

## Found by reading

- **A peer that asked for no part of a piece was charged for one part,** and the node read the whole. A request for a piece now pays 4 KiB for the read, as a fetch does.
- **One change could take a key from one gauge and give it to another.** A gauge may now gain only a key that no gauge has or had.
  Such rules apply when a change is signed or staged, and no longer to one that is in force. Otherwise each new rule would strand the valleys whose past breaks it.
- **A node that was handed an order can keep it,** and put it in force at any time until another change ends the epoch.
  That is a limit of the design, since an order names an epoch and no time, and [the guide](../../docs/rosters.md) says what to do.
