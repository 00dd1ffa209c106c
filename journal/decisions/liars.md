# Liars that try to win

A liar that only breaks rules is banned at its first message, and tests little. So each act was written by reading the
protocol for what a node believes *before* it has a certificate. All figures are simulated, one run each.

## Where a liar lives

Hooks in the protocol would have been shortest, but a correct node would then carry code for lying. A liar written from
nothing would need its own catch-up and DAG, and would fall behind every change. So a liar is a correct engine whose
messages are decoded, changed and sent on. It rebuilds its own vertex from the shards that the engine hands it, and
reads the deadlines from the engine's status. The cost: an engine that knows too much, as the forks below showed.

## Three holes that they found

None could fork the log. The first two were guessed from reading, and their scripted tests failed before the fix.

**Late answers to probes.** Timers followed the median of 15 round trips, on the thought that a third of the valley
cannot move a median. But a third of the valley is 8 of 15 samples at one node in eleven, and a bare quorum needs every
node. In the script, answers 3 s late made the round trip 3,004 ms. A larger sample only thins this out: at 63 it is
still some two nodes of 667. Liars cannot slow the quickest answers, so the median is now capped by those.

**Decoys.** A node took any vertex of a neighbouring term as what its slot would probably hold. The next author in line
could sign one with a victim's readings. Nobody echoed it, but nodes thought the readings were on their way, and asked
for its shards in place of the real vertex's. Now only the author in office counts.

| `bare-quorum.toml`, 40 nodes, 400 sensors, 20 s | p50 / p99 before | after both fixes |
|---|---|---|
| all 13 liars `late` | 1,284 / 3,367 ms | 789 / 2,846 ms |
| all 13 liars `censor` | 216 / 3,210 ms | 214 / 2,360 ms |

**Asking for history.** A node served up to 1.25 MB/s of it, which is all of a 10 Mbit/s link, and it is not told its
link's rate. The swarm found this in two of its first 1,500 seeds with liars. A lower cap would have slowed every honest
catch-up, so the node now reads its own queue from its probes, and halves what it serves.

| 7 nodes, 2 flooding, 10 Mbit/s, 10% loss | p99 |
|---|---|
| fixed budget | 3,718 of 6,000 readings never saved |
| halve on a queue, grow 10% at each probe | 4,763 ms |
| and a budget that tells heavy users apart | 4,986 ms |
| and change at most every 150 ms | 4,535 ms |
| and grow 3% | 3,144 ms |
| the same two liars silent | 1,300 ms |

Our first guess, that flooders starved correct peers of replies, was wrong: the fairer budget changed nothing here. The
step that mended the second seed was the pause, since a stuck node probes in haste and so undid its own caution.
A flood on thin links still costs more than the 3 s promise allows.

## Forking with f + 1 was the hard part

We expected two vertices and votes for both to be enough. In ten seconds it never forked, because correct nodes gossip:
the side that finishes a certificate first shows it to the other, which then follows. Each of these was needed:

1. Keep the liars' votes from correct gatherers, so that only liars finish certificates.
2. Hold a certificate until its rival is done. A time limit on that failed: lone seals then came out in a stream, and the
   side that had fallen behind spent the whole run fetching.
3. Keep seals from the liar's own engine, which put them in its next vertex.
4. Let both copies of a twin hear correct authors, or one side waits for repair in every round.
5. Send to the far side first.

Flushing twins on a common beat forked 5 of 8 seeds at 4 nodes and 3 of 8 at 7. With the steps above, `equivocate` forked
in 12 of 12 runs and `twin` in 9 of 10, where the tenth ran out of time. Holding seals and twins' votes is only of use when the
correct nodes are no quorum, so with f liars or fewer they do neither.

After a change to the protocol's timing, the test's own seed no longer forked with twins. The two correct nodes voted for different
logs for half a minute, but no seal came of it; our reading of the trace is that neither had the log of its side's copies. Holding
slots for 2 s mended that seed and broke another, 19 forks in 20 runs either way, so it was luck and we dropped it. Now twins in step
also sign whatever head a correct node votes for. That forked 30 of 30 runs, and the test is as it was.

A change to the client broke it again: one side sealed a few milliseconds early, and its seal overtook the other's votes. Seconding only
the oldest round made that worse. The cause was a liar's idea of distance, which differed from the network's by 3 ms at four nodes.
With one formula for both, 60 of 60 runs forked within their first second.

The many-path overlay broke it once more, at seven nodes. Twins had relied on the old routes to bring each of them every vote,
but votes now go to a sample of aggregators, and every node forwards a new certificate at once. Showing each voter the seal
votes of its side still left 3 seeds of 24 without a fork. So we replaced the mechanism with one that knows nothing of routes. Twins
that are too many tell each other every vote that they hear, sign whatever a correct node has signed, complaints apart, and release
a topic's certificates together once all correct nodes have voted. The timers and the count of repeated votes are gone, and the test
is as it was. Of seeds 1 to 100, all forked at four nodes and 99 at seven. In seed 88, which we stopped after 8 s where the others took
under 2, the four correct nodes were voting for four different logs, so none could be sealed.
With f twins or fewer, none of this code runs.

## What the checks cost

The model check first looked like 195 million runs of the rule. Choosing a vertex's edges only when the rule reads them
brought all three shapes to about 15 s. The fuzzer's first 40 s a target found one bug: a measurement such as `4e49` was
written out as fifty digits, which could not be read back.

## What each act does in each role

| Act | As an author | As a voter, aggregator or relay | To sensors and returning nodes |
|---|---|---|---|
| `silent` | nothing | nothing | takes readings, and drops them |
| `equivocate` | a vertex for each side | signs every version, and shows a certificate only to its signers | |
| `twin` | two copies, a vertex each | each copy votes with its side | deals sensors out between the copies |
| `forge` | one false reading in each vertex | false offers, pleas and shards | false refusals |
| `censor` | drops half the sensors; signs decoys when it holds a good ticket | drops their offers and pleas | promises to carry them |
| `withhold` | one shard too few | looks alive and echoes; passes on nothing | takes readings, serves no history |
| `late` | just in time; right at the deadline; in time for just enough nodes to stay in office; or just before it is dismissed | votes and certificates at the deadline; readies nil; answers probes late | holds readings for 1 s |
| `lurk` | as `late` | as `late`, but votes for every third seal in time | as `late` |
| `bad-votes` | | false votes, sums that claim a whole group, false seals | |
| `flood` | nothing | requests, replays and junk at the link's rate, or 50 Mbit/s if it has no cap | takes readings, and drops them |
| `false-clock` | | a clock that stands still for one side of the valley, and races for the other | |
| `false-jitter` | | as `false-clock`, with two replies a second apart for one side, and at one instant for the other | |
| `oust` | | timeout votes against every correct author, in the six oldest unsealed rounds; no other vote, sum or certificate | |
| `false-trip` | | as `oust`, and a round trip of zero in its replies to probes | |
| `fickle` | | as `oust`, with replies to probes 0.8 s late, for 5.5 s in every 7 | |
| `overwork` | | false warnings; true votes, one by one, to nodes that are not aggregators | |
| `burst` | | every eighth round, a datagram of probes to every node, each asking for a dozen certificates | |
| `in-turn` | one shard too few, while no liar holds a lower lane | no vote, sum or certificate | |
| `rip` | shows its ticket late and to one side; in turn, gives its vertex to one node as the timeout votes leave | as `oust`, and relays nothing | |
| `false-base` | based on the round before | | |
| `drop-nonces` | no nonces, no paths, or false paths | passes on no plea for nonces | |
| `false-nonces` | | calls rounds and pleads for nonces without end | |
| `far-call` | an empty vertex 1.5 s late | calls three rounds ahead, with true entries | |
| `spoof` | | | says that the valley has hardly begun; false, stale, cut-off or dripping history |
