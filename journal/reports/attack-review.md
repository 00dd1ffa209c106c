# Attacking the protocol

A model that wrote none of the code read the specification, the protocol, the store, the proofs, the node and the
client as the attacker of [SECURITY.md](../../SECURITY.md). The method was to take each sentence of the safety argument and
look for the line that makes it true, then to ask of each message what it costs its sender and its receiver.

It found no fork. It found one way to lose saved readings, and eight lesser attacks. Each has a test that was seen to fail
without its fix, except the flood of false signatures: that was shown on real processes, and its test came with the fix.

## A seal that no disk could back

The argument says that a node signs a seal only with the entries, or all that derives them, on its disk. The journal
was pruned to the later of the log's round and the DAG's floor, on the thought that a node behind the floor will fetch.
But the *log* can be behind the floor while the *tail* is not:

1. Liars collect seal votes and keep the seals. A node has its log at round 10, and its tail at 30.
2. They show it the seal of round 40. Its floor rises to 25, and a checkpoint prunes the journal that far.
3. It orders rounds 31 to 41 from the DAG, with no fetch, and signs the seal of 41. Rounds 11 to 25 are only in memory.
4. They do this to each correct node before its next checkpoint, and cut the power.

Receipts then exist for readings that nobody holds, and the valley waits for ever for a log that it cannot fetch. Now
the journal drops rounds that the log lacks only once a fetch is the node's one way on, and a fetch ends in a
checkpoint. Random faults would hardly find this: it needs 1.5 s of rounds with no seal, and then one from just ahead.

## The rest

Figures are from four real nodes on one busy machine, one run each. Tests are in `crates/puppet/tests/executions`,
unless a crate is named.

| Needs | Attack | Fix | Test |
|---|---|---|---|
| nothing | 4 MB/s of false signatures, posted to each of two nodes, took the valley from 29 rounds a second to one in 15 s | 128 entries a step; 27 rounds a second under the same flood | node: `bridge.rs` |
| nothing | HTTP/2 requests whose answers are never taken held 13 MB a connection, or 100 MB asking for the OpenAPI document | a bound on open requests; 32 connections took 83 MB in all, not 429 | node: `limits.rs` |
| a recording | a datagram of an earlier epoch opened, its votes failed, and its correct sender was banned | link keys cover the epoch | protocol: `link.rs` |
| a node | the authors before and after the one in office had their vertices relayed to all, at four times parity, and could not be dismissed: 16 Mbit/s into every node for each, by calculation | relay only for the office, and only useful parity | `relays.rs` |
| a node | an author showed the few nodes that wait for a reading a vertex with it, and the rest one without, every round | after one such lie, only its certified vertices count as likely | `censors.rs` |
| a node | asked to start at the log's end, it fed a follower old readings with true proofs | witnesses say where the end is | tidewatch: `lies.rs` |
| a sensor | a gap that must wait kept one with the same end out of the authors' pools, so correct authors seemed to censor | the longer gap wins | `censors.rs` |
| a sensor | it pleaded a long gap and outran it with readings, to the same effect | any progress of a sensor ends its grievance | `censors.rs` |

The two worst for availability needed no key at all. Both queues were bounded, but one in requests and not in time, and
the other left out its own refusals.

**Found and left.** A node takes up one plea every 250 ms, and a script confirmed that a liar can use every turn. A
ration for each sender fails because correct nodes pass the decoys on, and one for each sensor fails because liars can
plead any reading that they overhear. It matters only while all lanes are liars', and was [closed later](../decisions/backlogs.md#pleas).
SECURITY.md lists the other limits, which come from reading and were not measured.

## What held

These are arguments, not proofs.

- **One statement for several lanes.** Votes are decided and journalled lane by lane, and signing only groups them.
- **The fence.** Every way into a round needs a certificate or a seal three rounds back, also after a restart. A peer
  that was once lost answers as sound only when its seal has passed its own fence.
- **Making a sound node give up its journal**, which done widely would stop the valley. It takes a certificate with that
  node's signature on a vote that it lacks, above all that it may have pruned.
- **A seal vote in place of readies.** Take the correct signer that has decided furthest. All correct signers have
  readied every vertex of the later rounds, so none of those can be passed, and that signer's head is the true one.
- **Framing by sums.** Liars' bad votes can cancel in a sum, but the sum is what a gatherer checks and sends.
- **Panics.** No field of a message or a request reaches an index, a shift or a sum before its bound is checked.

## The last changes for speed

Another reviewer read every later change to the protocol, up to `21ff08e`, and found no loss, double vote or fork.

| Change | Why it is safe | Test, seen to fail without the line that it guards |
|---|---|---|
| Only a new vote, head or claim about the past forces a sync | Each is journalled after all that it rests on. A vote repeated after a restart was synced, with its grounds, the first time. | `a_vertex_that_came_last_is_synced_before_the_vote_for_its_seal` |
| A vertex leaves without a sync | It binds nobody, and its author's echo still waits for one. A second vertex costs the author its term, and brings no ban. | none of its own |
| Ordering goes on during a fetch | Whichever appends first ends the other, in the same step. Until a piece is appended, the journal keeps all that the log lacks. | the three in `fetches.rs` |
| The fence lifts sooner | Only the fence of a sound journal, on which safety never rested. That of a lost one is kept apart. | `restarts.rs`, as before |

## A check that was replaced

The simulator once demanded that all correct nodes vote for one head in a round. When a seal vote became a guess, swarm
seed 175 failed that check, and the protocol's author replaced it. A second model, which wrote neither, judged the change.

**The old check was wrong.** A node may guess that a certified slot is kept while a quorum passes it; its vote then
seals nothing. The old check fails 3 of seeds 0 to 499 (175, 352 and 363). In each, a correct node had voted to pass a
slot that the guess spans, and no promise broke.

**The new check was not as strict.** It forgave every wrong vote from too few nodes to seal, whatever the cause. But a
guess can only go wrong through a pass. So now a differing vote is forgiven only if a correct node voted to pass a slot
after the last round that the voter had decided. Everywhere else the old check holds again. Seals are compared too, since
a head that is decided and sealed in one step was never seen as decided. All 500 seeds pass.

| Planted bug | Seeds of 100 that fail: as replaced | now |
|---|---|---|
| one node votes for a wrong head in every 50th round | 0 | 44 |
| a round is foreseen with one lane still unknown | 2, as stalls | 4 |
| undoing a guess leaves the sensors' numbers as guessed | 1 | 1 |
| a node votes again after a wrong guess | 0 | 0; seeds 175 and 352 catch it |
| a node guesses without having readied | 0 | 0; a script in `seals.rs` catches it |
| a passed slot is foreseen as kept | 0 | 0 |

The first is now in `mutants/order.toml`. The last three act only when a certified slot is passed or nearly so, which the
swarm seldom brings about. The last one only wastes a guess: a node must still have readied what it votes for.

## Two more tests that were changed

A model that wrote neither change checked both.

**The script in which every author has failed once** (`authors.rs`). It dismissed each node in turn, and then expected an echo
for the first author's vertex. Once an author wrote into a round that was still young, the scripted node took that slot in its own
term, and a node must not echo twice in a slot. So the old script was wrong, and the change, which leaves out the dismissal that puts the
node in office, was justified. It still dismisses the author in question. But it no longer took the node through its own term, so
a second script now does, and expects the echo one round later. The planted grudge fails both.

**The bad nights on real processes** (`bad_nights.rs`), moved to the harness of the program's other tests. Its history shows no
failure behind the move, and the faults, the junk's seed and the assertions were kept. Some got stricter: 90 s of patience for 120, a clean exit on SIGTERM,
and only INFO in a quiet log. The full disk strikes node 0 and not node 1. Two checks were lost, and are back: the test verifies each
receipt itself, and all four nodes are healthy, not just serving, before a fault.

## The simulator's own changes

Checked by a model that wrote none of them. The first three are in [swarm-bugs.md](swarm-bugs.md). With the checks made
stricter as below, seeds 0 to 1,999 pass.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| An event amid other absences gets a fixed node | Yes: it failed runs in which no node did wrong | **No.** It struck one node where up to three were drawn. It now strikes as many. Such an event still cannot aim at the authors. |
| A seal is shown only once its step has ended | Yes: it charged the old process's answer to the new one | **No.** The seal of a step cut short was never shown, though a real reader can see it. It is now shown, as of the step's start. |
| A sync is slow only if it begins under the fault | Yes: the freeze demanded progress of a disk that was still slow | Yes. No limit moved, and every sync under the fault is as slow as before. |
| `power_cuts_at_every_write_and_sync_lose_nothing` runs on until its cut comes | Yes: it failed when all was saved before the second cut | Yes. Every cut must come, within 60 s, and then every node must serve the whole log again. |
| The freeze's 60 s are back | The limit was right; dropping it was wrong | Yes, and the 30 s on stalls is stricter than at first. No test held it; `a_freeze_fails_a_backlog_that_drains_too_slowly` now does. |
| A wrong guess of a head is excused only after a vote to pass | See above | Nearly. One correct node's vote was excuse enough, though a pass takes q − f of them. It now takes that many. |
| Twins that are too many sign any head that a correct node votes for | No. The liar was too weak, and it was the liar that changed | Yes. The test's seed and assertion are as they were, the fork must still be sealed, and with f twins or fewer the new code never runs. |

**One planted bug is no longer caught by the swarm**: `swarm-wiped-node-votes-in-a-stall` gets through its seeds 1 to 999, with
these changes and without. So `mutants/run` reports a miss. We left the range as it is. Seeds 1,000 to 5,999 catch it six
times, so a thousand seeds are too few for it. A script in `restarts.rs` is written for the same bug. Since then
`mutants/scenarios/wiped-in-a-stall.toml` has taken the place of the seeds: the same edit, and the same check in the simulator.

## The AVX-512 signature code

We found no way to make the vector code, now in `crates/ed25519`, accept a bad signature.

- **Limbs.** The multiplier drops bits above 52, and only a carried value, below 2⁵¹ + 19 × 2¹³, or a decoded one can
  reach it. The widest column is 267 × 2⁵², below each limb of the 2¹⁰ p that a subtraction adds, and the sum stays
  below 2⁶³. The tests try those very extremes against big integers.
- **Digits.** Weights are reduced, so adding 0x88…8 cannot overflow, and the table covers −8 to 8. Spare lanes weigh zero.
- **Points.** The formulas are complete. Decoding checks the root in all eight lanes, and the last test refuses z = 0.
- **Weights.** Each has 128 bits, hashed from every claim's k and s; k binds R, the key and the message. A forger has
  one chance in 2¹²⁸ for each batch that it tries.

An acceptance by this code is final, so it is part of what must be trusted. Its tests run only on a CPU with IFMA, as
the reading model's was. Run them on one after any change.

## Dependencies

`cargo audit` 0.22.2 found nothing in the 265 crates of the lock file, against the RustSec database of 21 August 2026,
the newest to be had. With an old `h2` put into the lock file, it did complain. Yanked versions, and the Python client's
two dependencies, were not checked. Once `const-hex` had come in, 0.23.0 found nothing in 270 crates, against the same
database, and again complained of an old `h2`.

After the voter's rewrite, each of the ten fuzz targets ran for 300 s, now with a seed for every kind of message. Nine found
nothing. The tenth overflowed a count in the judge of drill records, which is mended; no node runs that code.

## Three last changes to tests

Each was read by a model that did not write it, and found justified and as strict.

- **The drill's load loop** never heard a surge end while it lagged. One older gap remains: a surge begins and ends when the loop
  hears of it, not at its scheduled time, so a lagging machine can sign fewer readings than the scenario asks.
- **The shim's test** lost a race for a port. Only its set-up now retries.
- **The freeze's own test** needs a backlog that drains too slowly, and `21ff08e` made its backlog drain in time. It now has
  1,000 readings a second, not 500, with the same limit and assertion.

## The review of drafts, polls, quotas and the door

A model that wrote none of it read every change after `db895b9`, and found no fork, loss, forgery or panic. It found
three ways to hurt progress. Each has a test that was seen to fail without its fix.

| Needs | Attack | Fix | Test |
|---|---|---|---|
| a node and a sensor | `bc76b4a` let a full pool refuse an entry before checking it, but a refused plea was still passed on. Fill one sensor's run and plead a forged gap: the node's peers ban it for ten minutes, which stalls a bare quorum. | pass on only what was taken | `censors.rs` |
| one author | `bc76b4a` gave an author another round for each vertex with 16 entries of the sensor. Sixteen *logged* ones did as well, so the victim waited for pleas, which dismiss the correct authors too. | only new entries count, each once | `censors.rs` |
| two nodes | Vote keys k and −k both have proofs of possession. Each vote holds, but `blst` refuses their sum, the identity. A gatherer that had checked both could be banned for it. This was there from the start. | the identity holds for keys that cancel | proof: `bls/mod.rs` |

The first two came from one change for speed. Each line was right where it stood, and broke what a caller had assumed.
The third test shows the refused sum; the ban follows from reading `sift`. No quorum's keys can cancel, so seals are
judged as before.

What held, by argument:

- **Drafts.** No ban rests on one: a collector drops all drafts before it searches. Every certificate is still checked whole.
- **Polls and haste** lead only to nil votes, dismissals and signing lanes alone, which timers already allow.
- **Batches of vertices.** A vertex enters the DAG only after its check, and a failed batch is checked again vertex by vertex.
- **The regulars' key** is at all times the sum of the regulars' keys, whatever signers a liar claims. Liars can only make it slower.
- **The sum by buckets** replaced the table of digits described above. A digit's size is at most half its range, so it
  has a bucket, and the top bit of a weight is zero, so no borrow is lost. The published vectors, all 196 small-order
  pairs and the mixed-order cases get the same verdict alone, in both kinds of batch, and from `ed25519-zebra`. A new
  test feeds it the runs of ones that hashed weights seldom have.
- **The door** cannot wait for ever: a closed connection ends its requests, and so frees its seat.

The lock file has not changed since `cargo audit` ran, and no newer database was to be had. It was not run again.

### The tests that changed meanwhile

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `788343c`: twins need fork only two runs of four | No. The liar was too weak: a copy could seal its side's log first. | **No**, and it excused `equivocate` too. `9e91b55` demands a sealed fork of every run, on the old seed and three more, and mends the twins: seeds 1 to 48 all fork, at 4 nodes and at 7. |
| `788343c`: the freeze's own test has eight times the load | Yes. It needs a backlog that drains too slowly, and its own now drained in time. | Yes: the same limit and assertion. |
| `26b2cc1`: a scenario replaces 999 seeds for one planted bug | Yes. The seeds met the bug by luck, and had stopped doing so. | Yes: the same edit and the same check. It no longer shows that the swarm finds it unaided. |
| `0cfe3fa`: a drill's load follows the plan's times | Yes. A late drill signed other readings than its file asks for. | Stricter. Waits still run from when a reading was due. |
| `97d5032`: liars and the simulator's checks know drafts | They would have missed the new message | Yes. A draft is forged, delayed and searched for double votes as a sum is. |
| `d9fa0f3`: events that never fired are named | No, but it tested a function that nothing used | **Nearly.** No test showed that such an event fails a run. `c2fd2a6` adds one. |
| `932fabd`: a simulated sensor spools what its client has no room for | Yes. It failed a run where a real gauge loses nothing. | Yes. The reading must still be saved, and its wait runs from when it was due. |
| `6274705`: lying authors use relays for large vertices | They follow the protocol's new route | Yes |
| `d0fda21`, `71beb3e`, `9fa2355`: the swarm's tally, large valleys, a drill's busy cores | They add reports and draws | Yes. No verdict changes, and each old seed draws what it did. |
| `bb78862`: the audit's new check of lists leaves out gaps | Its first draft followed `api.md`, and failed: a gap hides a sensor's newest reading. `9734a9e` changed the document, not the node. | It is exact for the narrower promise. The audit's older checks are unchanged, and now see lists too. |
| `37499cc`: the test of a deserted censor has a dead home, and three seeds for ten | Yes. It passed without its fix. | **No**: it dropped seeds, and the censoring home. Both cases now run on all ten, and pass. |

The simulator's prices for work are as they were.

**A test grew weaker with no edit.** Once peers had quotas, `requests_for_history_cannot_fill_a_thin_link` passed without the
slow start that it was written for, as its log is short. Only `mutants/run` showed that. The test stays, and a script in
`fetches.rs` now catches the planted bug.

**So did a scenario.** At `468adc9`, `mutants/run` caught 57 of 58 planted bugs, and missed the node that checks no signature.
The lone forger of `forger.toml` soon loses its lane, and with that bug it gets a forgery logged in only 8 of seeds 1 to 16. Seed 1
had stopped being one of them. Two forgers of seven manage 24 seeds of 32. `forgers.toml` gives them all five lanes, and
catches it in 32 of 32, with the same edit and the same check. Other planted bugs still use the old file.

The reading model itself wrote that scenario, the script in `fetches.rs`, and the change to the twins.
A second reader (a model) checked all three. The twins change only where they are more than f, and the test's assertion is the
original one, on more seeds. The script is an addition, beside the old test. The scenario keeps the planted bug and the
verdict that must show. The same reader checked the audit's `lists.go`, which demands the exact list for the size named.

### The last changes

Readers who had not written them checked these.

| Change | Verdict |
|---|---|
| `6845ec2`: early dismissal in large valleys | No fork, loss or panic, but a likely loop of dismissals on full machines. [Taken back](../decisions/splits.md), with its test. |
| A peer out of quota may finish a piece | Nothing checks that it had begun one. A liar gains 1,024 entries from each node, and is charged for them. |
| The test of a deserted censor checks its last state too | Stricter |
| `597d2df`: the HTTP/2 library is tested without its debug assertions | The test of crowds and the release are unchanged. The assertion that failed is on a counter in state that is being freed. The tests also lose the library's other assertions. |

## The review of complaints, orphans and portions

A model that wrote none of it read every change after `b78c702`, and found no fork, loss, forgery or panic. It found two ways to
hurt progress where every correct node is needed. Each has a test that was seen to fail without its fix.

| Needs | Attack | Fix | Test |
|---|---|---|---|
| one author | Show one node two headers for the furthest round that it accepts. Peers a moment behind drop its warning, and it never warns again. It later echoes nil alone, nobody is dismissed, and the round waits until it lapses. An author not yet in office could also have every node pass on its headers, in every round. | warn only once the round and the term have begun | `complaints.rs` |
| two authors | Get dismissed at different moments. Nodes then set different lanes apart, and wait ten retries before they sign each alone. | sign each alone once two are in doubt | protocol: `signing.rs` |

The first was shown on one scripted node; the stall follows from reading.

### How slow can liars make it?

The `late` liar still aimed at deadlines that no longer bind, so it got two more aims. The figures are from the simulator: 168 nodes, a pace of
200 ms, 600 sensors, 20% loss, and 55 `late` liars that begin in all five lanes. Runs last 24 or 30 s, so they show the worst half minute and not
a whole night.

| The author aims at | p99 in s, by seed |
|---|---|
| the deadline, as before | 2.7, 3.4 |
| the moment when nodes abandon its orphan | 3.3, 2.7 |
| a quarter of the correct nodes, at 0.55 of *late*; the rest must ask them, and it stays in office | 1.4, 1.5 |
| the same at 0.7, which sooner or later gets it dismissed | 3.9, 3.2 |
| any of these, drawn for each term, as it does now | 3.0, 2.7, 2.1, 2.8, 3.2, 2.1, 3.5 |
| the same, with the second fix | 2.7, 2.7, 2.2, 2.4, 2.8, 2.2, 2.7 |

We expected the author that stays in office to be the worst, and were wrong. The long waits come at dismissals, and most of all at several
together. With the fix, the longest wait of a reading was 3.7 s, and the longest time without a seal 1.8 s. The single aims were not run again.

- **Complaining sooner did not help.** We tried a timer of twice what the round's quicker vertices took, at least *silent*. With the fix, four seeds gave
  2.9, 3.0, 2.8 and 2.4 s, and without it one gave 6.1 s. Sooner complaints only bring more dismissals at once.
- **Waits that grow with slow seals cost about 0.35 s** here: without them the same four seeds gave 2.4, 1.8, 2.3 and 2.1 s. Full machines need them.

### What held, by argument

- **A dismissal is no quorum, and nothing takes it for one.** It moves a term, and marks its signers as live. Heights, fences, forgotten votes and seals
  read other certificates, and clients count a seal's signers themselves. Nil votes were always safe, whatever prompts them. But the scripted valley is too
  small for the two sizes to differ, so a test in `vote.rs` now holds each kind of certificate to its own.
- **Headers.** One is checked before it is kept or passed on, and covers the network and the epoch. So nobody can frame a correct author, or get a
  node banned for a warning. Answers to rival votes come out of the voter's quota.
- **Portions.** A quota is spent only by datagrams under its own peer's link key, so liars cannot spend a laggard's, short of replaying its own. More than f
  correct nodes hold all that was sealed, and with fewer in reach the trickle still ends a fetch.
- **A false word that the log is slow** cannot raise a sensor's patience over 1.8 s. It does make the sensor try one node at a time, not three.

**Found by reading, and left.** A dismissed author can show its vertex to a few nodes in its successor's first round. That splits the slot, and may cost
the successor its lane, once for each term of a liar's. And while the log is truly slow, a censor keeps its excuse until 20 readings wait, and other nodes get
them one at a time. We took that for the cause of the few very late readings on full machines, but ending the excuse at two readings
left the longest waits of three seeds at 9.4, 5.9 and 7.3 s, against 9.7, 5.9 and 5.2 s.

### The tests that changed meanwhile

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The new test in `ration.rs` failed at 5.54 copies, and its bound went from 5.5 to 6 | Yes. At 1,000 nodes the rules give 4.5 copies, 0.44 by the trickle, and 0.43 to 0.85 in whole pieces: 5.37 to 5.80. Thirteen pieces from 999 nodes are 5.54. | 6 was a little loose, and is now 5.8. The test leaves out the two pieces on credit, which add 0.85. |
| `81b12af`: liars time datagrams by the network's own distances | No. The liar was too weak. | Yes. The network's delays, the seeds and the assertion are as they were. |
| Four planted bugs in `executions.toml` follow their lines | They no longer applied | Yes: the same bugs and the same tests, which still catch them. |
| `6563965`: a real drill kills its liars before it demands one size of all logs | Yes. Liars could keep the log growing between two machines' last reads. | Yes for every honest reading: with the liars at work, all must be saved, served by every correct node, and read back, in the same 120 s. Only entries sealed after that may reach a node once the liars are gone. |

The reading model itself changed two liars, and no test of theirs. `late` keeps its old aim for a quarter of its terms. And after the first fix, three
equivocators of seven failed to fork the log in seed 2. They took a certificate for another lane as the rival that they wait for. Now they compare lanes,
and seeds 1 to 24 all fork, at 4 nodes and at 7.

### Those changes, checked by another reader

This reader wrote none of them, and had not read the node's code. The liars' test file and `scenarios/` are as they were at `b78c702`: no limit,
timing, workload or seed has changed. Each change was also undone and run against the node of `0ae84cf`.

| Change | Found | Verdict |
|---|---|---|
| `1feb9bb`: equivocators wait for a certificate's true rival | The old liar fails as reported: no fork at 7 nodes in seed 2. It failed to attack, so the fault was the test's. The new one holds a certificate as long or longer, and all four seeds fork. With the old liars, the five other tests pass too. | As strict. |
| `ec3415a`: `late` has more aims | The tests' liar at 4 nodes keeps the old aim for all 28 vertices. At 10 nodes it does for 22, and aims to stay in office for 39. **None of those tests draws the aim at orphans from the start.** At 168 nodes, as above, seeds 1 to 4 give a p99 of 3.2, 2.6, 2.1 and 2.5 s with the old liar, and 2.7, 2.6, 2.3 and 2.6 s with the new. | Broader, and as hard on average, but not in every seed. **The old aim alone still takes more than 3 s in seed 1,** so the seven figures under 3 s above are no bound. |
| `889d996`: the ration's bound goes from 6 to 5.8 copies | Only that number changed. Its arithmetic was not checked again. | Stricter than 6. Looser than the 5.5 that first failed, which the table above argues was wrong. |
| `8e66449`: a planted bug's scenario cuts two nodes off, where it paused them | Times, load and the words demanded are the same. Over seeds 1 to 8, the old scenario catches the bug once and the new one eight times. The true node passes both in all eight. | The old one seldom reached the state that it describes. The new one is stricter. |

## The review of the routes

A model that wrote none of it read every change from `6584b86` to `b0fa72f`, and found no fork, loss, forgery or panic. The main change was that
only voting nodes relay and gather. It rests on the signers of certificates, and **whoever finishes a certificate first chooses its signers**. Liars can be first,
as they need only half the correct votes, and they can give each node a different one. That opened three attacks on progress. Two are closed, with scripts that failed without the fix.

| Needs | Attack | Fix | Test |
|---|---|---|---|
| f nodes | Show each node eight certificates that lack its vote alone. Its peers count on it, but it takes itself for not voting. It passed on no shard, where it should have sent 77, and handed down no certificate. | a node that is called on plays its part | `relays.rs`, `timing.rs` |
| one node of four | Keep a correct node out of the certificates. As peers take turns, a lone one that is not voting was never probed. That leaves one correct peer and the liar to be timed, and the liar sets every wait. | a small valley probes all peers in play | `timing.rs` |

Both were shown on one scripted node, and the stalls follow from reading. The reading model wrote these fixes, `4f867a3` and `35aec67`.

### Found and left: two halves that see only each other

Liars can show each half of the correct nodes certificates from the other half and themselves. The halves then route differently, most shards are
dropped, and no gatherer hears a whole group. No liar of ours does this. So commit `4b8557c` forces those views on the nodes, as if the liars won every race:
168 simulated nodes, 55 of them `lurk`, 600 sensors, 20% loss and 10 s.

| p50 and p99, in s | Seed 1 | Seed 2 |
|---|--:|--:|
| One view | 0.8, 1.9 | 0.9, 1.9 |
| Two views | **2.3, 4.1** | **1.9, 4.7** |
| Two views, routed as before through all nodes in play | 1.0, 3.1 | 1.0, 2.0 |

Every reading was saved. But **the new rule made this attack worse**, since greetings no longer mend a group's view. We expected a stall, and were wrong.
A cure might count the signers of a second certificate for the same votes, at the price of checking it.

Liars can also leave out one and the same half for everyone. A certificate has q signers, so they then hold at most half the places on the routes, not a third, and
one full certificate undoes it. Nothing is gained against safety: a seal counts the whole roster, and a vote's later repeats go to all in turn.

### How much of the gain beats only one liar?

The part that comes from the routes, nearly all. `lurk` is `late` with a prompt vote for every third seal, which keeps 388 to 395 nodes of 400 voting. We also tried every
second seal, every second or third echo, and voting only when about to drop out. Each kept over 380 voting, and we took the one that did most harm in one seed.
[Once correct authors hold the lanes](../decisions/playing-for-time.md#a-liar-that-keeps-its-place), it takes the median back to about where it was.

The table is for the first 12 s of `late-authors.toml`, with 400 simulated nodes on 24 machines of 4.5 cores, at a CPU factor of 1.4. All rows have the new timers.

| Liar | Mean p50 | p99 in s, by seed | Mean voting |
|---|--:|---|--:|
| `late` | 1.36 s | 3.1, 3.2, 4.2, 4.6 | 357 |
| `late`, routed as before | 1.46 | 5.1, 2.6, 3.4, 3.6 | 388 in play |
| `lurk` | 1.32 | 2.6, 2.5, 4.4, 4.6 | 392 |
| `late`, feeding its shards to the true relays | 1.44 | 2.3, 2.9, 5.1, 3.2 | 351 |

These seconds go to dismissals, and the seeds differ by far more than the rows do. The last row asks whether `late` had got weaker by accident: it picks its feeders among live nodes, and
those that are not voting may now drop its shards. Four seeds show no such effect. The swarm does not draw `lurk`, so its seeds mean what they did.

### What held

- **Half the voting nodes die as the others return.** Repeats of a vote reach every gatherer in turn, voting or not. With 32% of 168 nodes paused, and another 32% killed as those woke, the longest stalls of four seeds
  were 2.6, 0.6, 1.6 and 0.7 s. Routed as before, they were 4.6, 0.7, 1.2 and 1.3 s.
- **Counting only sound answers at a start** asks for as many answers as before, of a stricter kind. A liar that calls itself lost does no more than a silent one.
- **History that leaps in a stall** stays within the old budget, and each peer within its portion.
- **A lane that lags** costs its author 0.6 s of shunning and no complaint. Liars who slow its shards can draw readings to their own lanes, and are shunned for a minute if they leave one out.
- **The sensor's new trust** only chooses whom to ask. Receipts are checked as before.

Only the first was measured. The swarm passed 2,380 seeds. `cargo audit` 0.23.0 again found nothing in 270 crates, and complained of an old `h2`; no database newer than that of 21 August 2026 was to be had.

### The tests that changed since `0f0f0b0`

No limit, timing, workload or seed of an existing scenario or simulated test changed, nor did the drill's checker.

| Change | Verdict |
|---|---|
| The test of the price of history uses a shared helper | As strict: the same round trips, and the same four prices. |
| The program's test harness takes a number of nodes | As strict. Old tests still get four, and every wait covers them all. |
| Three planted bugs follow their lines | The same bugs, and the same tests catch them. |
| The client's scripted world has a censor that lies about the lag | An addition. The other acts answer as before. |
| The audit accepts `told`, and has a stage with trusted journals | Stricter. Only an answer in lines may say `told`, and a new check says when. A trusted node counts as not correct, as the emptied one did. |
| `late_replies_to_probes_do_not_lengthen_the_waits` failed under the new timers | The node was mended, and the test is untouched. |

The reading model itself changed two. The scripts in `relays.rs` share a helper with the new one, and keep their assertions. And with the two fixes,
`one_liar_too_many_forks_the_log_and_the_checker_sees_it` failed at 7 nodes in seed 2. The equivocators had parted four correct nodes three ways, so no second seal could form, and
they sat on the first until the load had ended. Since `51ae5dd` they give up a seal that can have no rival, and try again. That code runs only with more than f liars.
The test's seeds and assertion are as they were, and seeds 1 to 24 all fork at 7 nodes.

A second reader checked that change, by reading alone, and found it as strict: a stall still fails the test, and no run with f liars or fewer can reach the new code. It did not reproduce the three-way
split. The same case had already failed at `dd9f21b`, before the two fixes, and nobody has found which commit first moved it.

## The review of resting, delta coding and late tickets

A reader who wrote none of it went through the changes since `69403ed`. It found no wrong answer, and three faults. Each has a test that failed before its mend, and a planted bug.

| Fault | Mend |
|---|---|
| **A liar could keep a resting valley asleep while a reading waited.** A lying author that had seen the reading wrote it into a vertex three rounds ahead, behind an entry that the log could not take. That vertex was no call, and the reading's node thought the reading on its way. It would have waited for three heartbeats | Only the vertices of rounds that have begun excuse a node from calling. We did not just pick a better entry for the vertex's call, since a later vertex can change which entries follow |
| **A fetch of two seconds from a resting valley lifted the fence** of a node whose disk may be old. It called no round until it had caught up, and so took the rest for a stall | It calls from the start of its catch-up |
| A confirmed author and the holder of a better ticket answered each other's tickets without end, until the second held a certified vertex | A ticket is answered only with a better one |

Two weaknesses are left. Both come from reading, and were not measured.

- A lying author can call three rounds ahead with an entry that is then logged. A reading that comes next cannot call, so the others hold their timers, and the liar can delay it by 1.5 s more than in a busy valley.
- A node calls nothing while it is still asking. If that and the rest together take 2 s, its fence still lifts. It has caught up by then, and an undetected rollback counts toward f in any case.

These held, by reading:

- **Delta coding** has one encoding for a list, and a body grows by at most 2.3 times when it is decoded. A vertex whose header misstates its size is invalid.
- **Elections.** Nodes that differ on an author agree at the next certified vertex or time out, and a timeout vote names no author. So every term can end.
- **Signatures.** A remembered entry is compared whole, and a remembered hash by its whole message. The halves of a key's weight add up for points of any order.
- **The firmware** releases a reading only on a checked receipt. A spool that is an old copy can still have a reading wrongly *covered*, if a liar has kept back entries of its earlier life. [The documents](../../docs/firmware.md#what-it-calls-saved) exclude such a spool.

### The tests that changed since `69403ed`

| Change | Verdict |
|---|---|
| The checker judges each answer as that of its process | As strict, and stricter in one way. The running process is judged as before, an earlier one is still held against its successors, and an answer that names none fails the drill. |
| The checker takes a radio gauge's claims | An addition. Each claim must be in the served log, under the claimed seal. |
| `relays.rs` sends 499 readings, not 399 | As strict. Delta coding had shrunk the vertex, and its three planted bugs are caught. |
| `written()` gives the entries' size | As strict. One test uses the size, in a ratio, and catches its planted bug. |
| `commit_round` names the node as author in its own lane | As strict. The four planted bugs of the tests that elect the node are caught. |
| Three planted bugs follow their lines | The same bugs, and all are caught. |
| The test of a ticket late in the term catches up by a seal alone | As strict for the one case in which such a ticket still wins. A new test has the other. |
| The Ed25519 tests have moved, and the fuzz targets `signatures` and `sums` are new | Stricter. Every old case is there, for each backend, with more sizes and Wycheproof's cases. |
| The firmware's tests | Stricter on what is called saved, with the same link and limits. One is looser in time: a backlog of 300 must still be logged in 30 s, but has 60 s to be settled, since each reading now needs its own receipt. |
| The CoAP tests use another unknown path, and mangle requests to four paths, not two | As strict, though each old path gets half of the 4,000 turns. |
| The puppet's valley is always busy, and the stale node and the alert go by `stall_ms` | The old tests mean what they did, but say nothing of a valley at rest. The fuzz target `node` does rest. |
| Each kind of liar may find its occasion in any of three seeds | As strict on the promises, which seed 1 must still keep. Looser on the occasion, and for every act though only `spoof` needed it. |
| A fifth of the swarm's seeds are quiet, and have no lying sensors | **A lighter load for those seeds,** 12 of the 60 in the test. All 60 also passed with their old loads. |
| A drill's sensors take turns on threads of their own | The same verdicts and limits. An overworked drill sends fewer needless repeats, which is a lighter load, though a truer one. |
| A new CoAP test stops the rig's seals | As strict: the same comparisons, now under one seal. |

**Two planted bugs were missed,** of the 38 that were run. Both rest on lucky seeds, which any change of timing moves. The reading model left those seeds as they were.

| Planted bug | Where it still showed |
|---|---|
| `swarm-passed-taken-as-skip`, in seeds 1 to 1,099 | In 5 of the next 2,900 seeds, first in 1439. The model check catches the same bug. |
| `one-order-twin-meets-a-short-quorum`, in seed 4 | In seeds 12 and 13 of the first 24, where it used to be a quarter. Seed 4 fails on the short seals, but has no fork. |

### What was restored

A test may not be loosened to let a change pass, so the three that were have their old terms back.

| Test | Now |
|---|---|
| The swarm | Every seed draws the scenario that it drew at `69403ed`. Resting valleys are an addition, `--resting`, of which the tests run 60 seeds and CI runs 30 s. Seeds 1 to 6,999 pass, and so do 2,389 resting ones. |
| Each kind of liar finds its occasion | In seed 1 alone, as before. `spoof` failed that, since it lied only on a hello. It now also shows its old seal to a peer that speaks again after a silence. It lies in each of 40 seeds of four nodes, and in none of 8 seeds of ten nodes in which nobody restarts. |
| The firmware's backlog of 300 | Settled within the 30 s, and still with a receipt for each reading. The firmware [asks for four at once](../decisions/radio-gauges.md), and takes 19 s where it took 40. |

With the old loads back, both planted bugs were still missed. We then ran the other 13 that a simulation must catch, and found a third. It stalled 21 of its 59 seeds, but none of them named the double vote that is asked for.
Each of the three now has a range that includes its old one and holds several catching seeds. The edits and the words that must be said are the same, and the untouched code passes every seed.

| Planted bug | Seeds before | Seeds now | Of which catch it |
|---|---|---|--:|
| `swarm-passed-taken-as-skip` | 1 to 1,099 | 1 to 6,999 | 7 |
| `swarm-votes-not-recalled` | 1 to 59 | 1 to 1,499 | 12 |
| `one-order-twin-meets-a-short-quorum` | 4 | 1 to 100 | 13 |

A wider range asks more of the untouched code, but lets the swarm take longer to find a bug.

### A second reader's check of those changes

**The ranges were widened in order to pass, as `241f461` had done once before, but the old tests were wrong.** A reader who wrote none of this planted the same bugs at `69403ed`. None has become rarer.
A seed fixes the faults, but not the votes that are under way when they strike, so new timing moves the catches. The old seeds had about one chance in three, three and seven of holding one.

| Planted bug | Catching seeds at `69403ed` | At `4d4ca06` | Now required |
|---|--:|--:|--:|
| `swarm-passed-taken-as-skip` | 2 of 6,124 | 7 of 6,999 | 2 |
| `swarm-votes-not-recalled` | 10 of 1,499 | 12 of 1,499 | 6 |
| `one-order-twin-meets-a-short-quorum` | 9 of 64 | 13 of 100 | 7 |

The untouched code passed every seed. One catch in so wide a range would hide a simulator that had become much worse at finding the bug, so `mutants/run` now asks for about half of the usual number.
That is still fewer catches for each seed than the old ranges asked, but `69403ed` did not reach that rate either.

The swarm's loads and the firmware's backlog are as strict as at `69403ed`, or stricter. **The test of every liar had its old text, but asked less of `spoof`:** it passed with neither the false answer nor the false history counted,
since the old seal is now occasion enough. A new test fails in that case.

`audit/run -quiet` changes no verdict on a record under load. In a quiet record two checks ask less. `says-unwell` allows 26 s, not 6, which is a real cost of resting.
And `resumes` skips a quorum in whose first second nothing was signed, so a reading signed in its next four seconds must be saved, but is not timed.

## Two planted bugs that their seeds no longer caught

When all planted bugs were run at `599d25f`, these two were missed. Each relied on one seed, and we did not trace why that seed now passes with the bug planted.

- **`candidate-waits-only-for-near-nodes`** was caught by replaying a seed of the swarm. That test stays, and the bug is now caught by a scripted one, which times how long a candidate holds its own echo.
  That checks the rule, and not that elections fail without it. [Another test now does](../bugs/bug-c4-far-candidate-test.md).
- **`one-order-wiped-node-votes-in-a-stall`** was still caught by a scripted test and by the model checker, but not by seed 1 of its scenario. Of seeds 1 to 16, thirteen catch it.
  The scenario is unchanged. All sixteen must now pass without the bug, and ten must catch it.
  We chose ten after seeing thirteen, and have no earlier figure for these seeds, so a decline is neither shown nor ruled out. With 200 gauges in place of 20, all sixteen caught it.
