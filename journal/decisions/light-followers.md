# Following three gauges on 20 kbit/s

## The problem

A gate that watched three gauges read the whole log: 3.3 Mbit/s in the valley, since hex in JSON doubled it. The aims were 20 kbit/s for three gauges, 1.1 times the raw entries for
the whole log, and 3 s from signing to gate with 4,000 followers, at under 10% more work for a node. Marks already held a chain for each gauge.

## The format

| Choice | Bytes, by arithmetic, for three scattered gauges on 1,000 nodes | Taken |
|---|--:|---|
| Keep the full follower's prover, and ask for an update after each proof | about 4,000 a cycle, which is 20 kbit/s: two seals, two marks, two paths | only for catching up |
| One request for the nonce and the update | about 3,000 | yes |
| The mark's audit path | 400, growing to 640 in ten years | no |
| The follower keeps the log's right edge | about 400 at any age, and a fork shows by itself | yes |
| Leave out the state tree's unchanged siblings | nothing in a flood, where all change | not built |
| Rows as differences from the last | about 15 for 44 | yes: it decides the time to catch up |

A node keeps nothing of a follower, so any node can go on, and CoAP needed no more than a path.

## A chain is not enough

The plan was that the same entries, indices and times give the same documents. That is false, because rules also take the *steps* of log time. A leap of over 60 s means an outage, and starts every count
of silence again. A follower that sees only some marks sees leaps that never were, so a node could hide a drowned gauge by answering seldom.

- Sending every mark that moves the time is exact, and costs 10 MB for each day of catching up.
- Rows prove times too, but a node that pages an update does not know the earlier pages' rows.
- **Taken:** marks at most 60 s apart, and both sides of each true leap. That is 1 MB a day. Gauges that fall silent in one step now do so in the order in which they fell due, so the steps between make no difference.

The bound on when an entry was logged had the same flaw. From a later mark it would be too loose, and a gauge with a clock an hour ahead would look alive. A light follower uses the earliest bound that the missing marks could have given.

`crates/tidewatch/tests/light.rs` compares the two followers on random logs with leaps, eras, gaps, packs and an unmarked start, through restarts and a node that twists every update.

## Trouble made work

The first policy passed every drill, and took 15.6 kbit/s on an open link. Then it was put on a link of 20 kbit/s, with 4,000 gauges:

| Policy | kbit/s on a link of 32 | On 20 | Stale on 20 |
|---|--:|--:|--:|
| First: a late nonce is drawn again with its update, and a second request waits for news | 19.6 | 19.2; 19.1 | 91%; 84% |
| One large answer at a time; patience from the last proof; no waiting for news where updates are large | 13.5 | 12.8 | 0 |

The trace showed three copies of the same update in the queue, and then connections timing out. The parts of that mend were not measured apart.

In a resting valley of 100 at 20% loss, simulated, views then reached 5.6 s. Drawing at most 2 s after the last draw gave 4.9 s, and bounding the patience by the answer's size gave 4.6 and 4.8 s. A full follower's policy gives 4.2 s.
The first of those changes let two nonces under way each bring on a draw, for ever: 19.4 kbit/s with 40,000 gauges on the thin link. With that mended it is 13.4.

So a light follower does not share the full one's schedule of draws, which asks eight further nodes as soon as a proof takes a second. They share the proofs, the view, the sizing of pages and all that runs the rules.

## 1,000 nodes

The question was whether 4,000 followers keep 3 s, and what they cost. One run of each, of 45 s at `79f2c95c`, which is before the mends above:

| | `valley` | `followers` |
|---|--:|--:|
| Saved, p99 | 691 ms | 616 ms |
| Reached its follower, median; p99; greatest | | 1.1; 2.4; 5.6 s |
| A node's processor, ms/s | 72.2 | 73.1 |
| Sent to other nodes, kB/s | 384 | 380 |

Its four followers add about 9 kB/s to a node's traffic. The oldest view was 6.3 s, so some follower was stale for a second. That was not traced.

## The whole log, and Python

Binary frames alone would cost about 1.1 times the entries, with seals, proofs and packets' headers. Writing the unsigned part as differences, and leaving out known hashes, gave 0.84. The two were not measured apart.
Each seal costs a packet, so the figure is 1.10 at 200 readings a second and 2.0 at 20. Holding pages back would mend that, and would delay every alert.

Python read 4,300 entries for each second of a core, because it checked each signature again with eight calls into libsodium. The Rust follower never did, since a quorum has. Without that it reads 34,000 to 50,000.

## Two findings of the check

**Correct nodes were said to send entries that do not verify.** It was seen only on upgraded logs, which misled: two more upgrades, with each refused answer printed, showed none.
A new valley of four, with 32 followers and nodes that were paused in turn, showed 26 in a minute. In all 26 a proof had shown a later mark than the follower's node had, and that node answered `Nothing`.
Leaving it is right, and the follower now says that it lags. The check's own three cases kept no answers, so that they were the same is inferred.

**After a restart in a blackout, documents differed from a full follower's.** One of the ten was rebuilt until it gave the recorded hashes. It differs only in `from`, which is 23907 for 0.
When the cache is behind the bookmark, stand-ins serve the head from 3 s after the start until the rules have read the log again, and they truly name the index at which they began.
A blackout uses up those 3 s. Then a full follower's rules need only pages, and were first in each case seen. A light one's have a second follower, which must have its own nonce sealed, and so races the head.

Stand-ins know no earlier readings, so more than `from` can differ. In a further upgrade with seed 4, a light follower that was still reading again raised a sum's alert at 24587 for 24586, and an all-clear at 24174 for 23802.

## The same documents after a crash

A test now leaves the cache one shower behind the bookmark, and restarts the follower twice in a blackout, behind nodes that take 2 s over each old update.
It raised a sum's alert at index 13 with 33 mm, where a full follower has index 10 and 36 mm. We had expected one cause, and the code showed four:

| Cause | Mend |
|---|---|
| The 3 s ran from the start | They run from the first new entries, which wait meanwhile. Gates hear `unknown` |
| A light rebuild needed a quorum, for its nonce | The bookmark says how long the log is, so it reads that far with no proof. It draws no nonce until then, since it would leave a node that fails one |
| One slow liar outlasts 3 s | A rebuild from the cache has 30 s, if it is light or has at most 2^18 entries to read. A full one then reads as a follower does, which leaves a liar in seconds |
| Each start wrote the cache at once, without the rules that were reading it. A second kill so lost it, for full followers too | The old cache stays until its rebuild is through |

Reading with no proof, our first idea, would have left the race whenever all nodes return together. The mends were not run apart.

Two other designs were only reasoned about. One follower could go back to the cache's index, with no stand-ins. But with a sum over 4,000 gauges that is ten minutes of log, during which no flood shows.
Or stand-ins could serve gates alone, and leave all documents to the rebuild. That needs a further index in the bookmark, and makes a warning wait for a thin link.

Reading the code also showed two smaller faults. A node could open an extract with an older time, which let a waiting all-clear out early. And a light rebuild could miss the last step of log time, and so tell of a silence twice. Only the first has a test.

With the checks as strict as they first were, nine runs of the audit with `-office` held `light-follows` and `marks-unsaved`: `upgrade` four times, of which three with seed 4, `flood` three times, `field` and `liars`.
The two documents of the rule `storm` that once differed were not kept, so they stay untraced. That rule is a sum, which stand-ins get wrong as in the test.

Documents can still differ if a rebuild takes over 30 s, or over 3 s after an edit or a lost cache. A cache that is lost in a log of over 50,000 entries also changes `from`.

**Documents among liars.** Receipts were asked first of the log's node. If that held them back, each document waited 0.5 s, and its sender then rested 1.6 s as if the link were thin: 21 took 45 s in a test.
They are now asked of the node that gave the last. A liar that answers just within the 0.5 s can still do this. Changing node after every slow answer would stop it, but would cost a far follower a new connection for each document.

**One verifier.** Histories and updates each walked a sensor's chain with checks of their own. They now share one walk, in Rust and in Python, and one climb of the state tree.

## What is left

- Python opens a connection for each request, which over TLS costs more than the update.
- A follower holds at most 2^20 unproved rows. A log that has kept no states for longer than that cannot be followed lightly from its start.
- Below a node's floor, the node borrows every piece from an archive, though the archive could find one gauge's entries by itself.
- `verify` still reads the whole log to check a document.
