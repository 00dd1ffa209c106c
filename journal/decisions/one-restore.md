# One restore, in place of trusting lost journals

How does a valley go on after it has lost more journals than it can spare?

## The problem

There were two ways. With a disk left, the operator set `trust_lost_journal` on some empty nodes, which then voted as if they never had. With none, the authority restored the valley from an archive.

Trust went on in the same epoch, with the same keys. So whatever only the lost disks had sealed stayed valid beside what came after. After three lost disks of four, the documented steps gave two verified receipts for one number.
Each mend added a witness that trust had to hear first: clients' seals, the signers of those seals, the archives, empty archives, notes of later rosters, strangers' datagrams. Five known ways to fork or stop the valley remained, each a witness that could be silent.

A restore has no such case. It ends the epoch, so all that it does not keep is refused by every verifier. But it kept less. With two disks of four lost under load, the survivors' logs lacked a saved reading in 8 runs of 12, and trust kept it in all 12.
A node signs a seal once the round is in its journal, and logs the round only when the seal comes back. So the newest saved readings are in journals, and in no log.

## What was built

Each stopped node makes an *offer*: the end of its log with its seal, the later vertices and certificates in its journal, and a nonce. `propose` checks all of it, and runs the protocol's own `Ledger` on the pool, on top of the longest log.

| Step | Why |
|---|---|
| A node first replays its own journal | After a kill its checkpoint can be a minute old, and the offer would hold that minute |
| The rule and the fast path order the pool | Every signer of a seal had the makings of its head. So any disks that meet every quorum give back all that was sealed |
| A round that no rule can order keeps the vertices that are there | With fewer disks, a survivor often has a round's vertices and not its certificates |
| The change names the heads of those rounds | A guess can be wrong. The closing alone rules out only longer logs, so a true seal of a shorter, other round would have gone on verifying |
| The log takes the new entries only at the node's next start | Otherwise a try that is given up spoils the last disk for the next |
| An empty node votes without the log | It fetches the log afterwards, as a newcomer does. `seal` demands one voter that holds it all |

The heads and nonces are comment lines of the change's text. New fields would have stopped every gauge and follower of 1.0.0, which refuse a change that they cannot parse.

## What each part gains

In the simulator, `SEEDS=0..1000` of `the_journals_of_any_disks…` cuts links at random, kills four or seven nodes, and keeps some disks. The table counts the runs that gave back the newest head that any node had logged.

| Disks that are left | Runs | The longest log, after its own journal | With the rule and the fast path | With guesses too |
|---|--:|--:|--:|--:|
| More than can be spared | 500 | 399 | 500 | 500 |
| Fewer | 501 | 272 | 330 | 414 |

On real nodes, `RUNS=30` of the two tests `…lost_under_load…` has four gauges write 200 readings a second each, and kills the four nodes in a random order, up to 30 ms apart. A copier runs every 200 ms, and its archive is given too.

| Disks lost | Receipts | In no log or archive | Void after the restore | Readings missing in the end | The follower went on |
|---|--:|--:|--:|--:|--:|
| 2 of 4 | 14,531 | 119, in 7 runs | 0 | 0 | 30 of 30 |
| 3 of 4 | 14,673 | 145, in 9 runs | 21, in 1 run | 0 | 29 of 30 |

In that one run the survivor had died first. The 21 readings came back at other indices, their old receipts were refused, and the follower reported the fork. No receipt verified for a wrong index.

A valley that 1.0.0 had run was restored three times in a row under 3,000 readings a second, with two disks lost each time. Its gauges and follower of 1.0.0 went on, and so did Python. The commands took 1.3 s.
The nodes were healthy 4, 6 and 10 s after their start, with 6,000, 29,000 and 56,000 entries to fetch on a loaded machine. That is the learner's pace, and slower than the fetch that trusted nodes used. So the manual advises filling a long log from an archive.

## Options that were not taken

- **Deliver the restore to running nodes, by `roster apply`.** It needs no shell on the nodes, but a voting node would have to sign a closing that its own ordering never reached, and an offer could go stale while it travels. A stopped node's lock and note settle both.
- **Have every voter hold the log.** That takes an archive of the survivor's whole log first, and a copy of it at each empty node, before anything can start.
- **Close the epoch at the last round that is sure, and name no heads.** It needs no new rule in verifiers. But it voids the receipts of all guessed rounds, though most guesses are right, and it puts marks of later rounds before the closing.
- **Let a change without nonces hold for an hour,** so that the old commands need no offers. Two tries within that hour would still share their rounds. Instead `propose` makes the offers itself where all nodes are in one folder, which is what the old commands assumed.

## Wrong guesses

- A nonce alone does not tell two tries apart, since verifiers know a try only by its date. What the nonce does is force a new `propose`, which then waits out its own second.
- We took a closing that is logged and not yet saved as a change for a tiny window. When the nodes were killed just after an order was handed in, `propose` refused for that reason in 5 of the first 10 runs. An offer now completes the change from its staged text, and none of 14 runs was refused.
- The pool looked a certificate's lanes up before it had checked their range. The test that flips a bit in a copy of each record found that panic at once.
- An offer at first made an empty data folder for its nonce. A lost disk that turned up could then not be moved into place, so the nonce of a node with no folder waits beside it.
- A running follower that goes back to a restored roster seemed harmless. But the lost change may have enrolled a gauge under an id that the restored valley gives to another, and a rule would then watch the wrong river. So it stays stale until it is started again.
- We tried to have archives doubt every segment that ends within the guessed rounds. A true segment can end there too, in the middle of a round, and its archive would have had a hole.
  Only the restored log can tell the two apart, so a copier whose archive ends there under a lost seal asks the nodes, and moves those segments aside if they differ.

## What an independent check found

| Find | Why it was missed | What changed |
|---|---|---|
| The audit's control showed no fork | Its twins had used trust. Without it they saw their originals' votes and stood back, and CI's short audit has no twins | Twins run as the hidden `drill-twin`, which a build without drills lacks |
| One fast clock could date a restore ahead, and no later try voided its receipts | Only the holders saw the date | Each voter checks the date by its own clock, unless `--date` gave it |
| A left-out archive that ended within a wrongly guessed round stopped its copier | It was known by reading, and had no test | See above |
| A cut in an empty node's vote lost its offer, so the holders had to sign again | No test cut a step short | The offer holds while the new folder is blank |
| The audit passed over a restore's closing in its check of synced seals | The closing's voters need not hold the log | It now wants the entries synced by a quorum before a client is served that seal |

Having `verify` ask the nodes about every seal after a restore would also catch a try that `--date` has put ahead. It was not built, since every later receipt would then wait up to 20 s wherever the log needs a token.

## The price

A restore needs the holders and a stop of all nodes, where trust needed one line in a config. About 1,150 lines of source went, and 1,650 came, so this part grew. Of what went, the protocol lost its only way to vote on a journal that it knows to be lost.
