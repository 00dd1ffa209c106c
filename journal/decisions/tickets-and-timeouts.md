# Secret successors, and one way to give up a slot

## The problem

At `21dd1e9`, 1,000 real nodes missed the 3 s under lying authors (4 to 8 s) and when the authors were frozen as they came up (32 s).
[The contest with the lottery](slots-or-lottery.md) had left three jobs: make an eviction cheap, hide the successor, and stop trouble from making work.

An eviction took 2 to 3.5 s because six timers could end a slot, and they ran one after another: *late*, a grace, *together*, half a grace, and at worst
*overdue* and *lapsed*. Each had been added to mend the one before. Nodes also worked out for themselves which slots a dismissal had orphaned, and they often differed.

## The safety argument, first

Nothing that safety rests on has changed: one echo and one ready for each slot, justified edges, the ordering rule and the seals. That argument never asked *when* a
node votes nil, or *whose* vertex it echoes. So who holds a lane, and when a slot is given up, can change freely. To keep it so, `safety` is now the only module that records or
signs a vote, it has no clock, and [a model checker](../../docs/testing.md) drives it with every timer left to chance.

## The design

**A timeout vote names the round that failed.** Its certificate therefore tells every node the same two things: the lane's slots before that round plus three are orphans, and the next
term starts there. No node can have entered that round, unless the failed slot closed meanwhile.

**That certificate is the only reason to vote nil.** A node echoes nil in the orphans at once. If the round finds no quorum, it signs the other lanes apart and readies nil in the
orphans. Every correct node comes to sign those two statements, so nothing is left for a further timer to do. The grace, *split*, *overdue*, *lapsed*, the polls, the haste and the signing of single lanes are deleted.

**The best ticket wins the term.** A ticket is a BLS signature on the lane and the term. Its holder shows it on entering the term's first round, after a delay that grows with its rank,
waits a round trip and a half for offers, and writes. Nothing settles an election: the author is simply the holder of the best ticket known, and gossip makes that the same everywhere.

## Options that we weighed, and did not build

| Option | Why not |
|---|---|
| The timeout vote is itself the nil, as in Simplex | At a bare quorum one slow node then sinks every slot. That was [the cascade](splits.md). The separate vote costs one certificate, about 130 ms. |
| Skip a passed slot on a third vote, with no anchor | It helps only until the liar splits the readies instead of the echoes, which it can choose to do. |
| Take a slot's anchor from its own lane | Unsafe as the edges stand. The proof needs all slots of a round to share an anchor, or an anchor may link a slot that another anchor has skipped, and say nothing of the round before. |
| Let the seal stand in for an anchor's readies | Unsafe, since a head does not say which slots were kept. Two signers can reach one wrong head by different guesses. |
| Name the successor in the timeout vote | It is then known a certificate's time before it can write, and two certificates can name different nodes. |
| Give the successor the waiting readings in advance | Whoever sends them knows who it is. The emulation in the contest had this for free, and a real node cannot. |
| Let the first certified vertex settle the author | A liar with the best ticket gets one strike either way, and the rule needs state that a restart can lose. |
| Terms that never end | Liars could ask for dismissals until they held every lane, and keep them. Terms last ten minutes or more. At the old two minutes, a liar would win a lane every 72 s. |

## What real nodes showed

Each figure is one run of 25 s on 1,000 nodes and 24 machines of 8 cores, as p50 / p99 of `saved_ms` in seconds. So short a run is mostly its first evictions, and the machines differed
between rows by a fifth or so. Rows A and B used a build without link-time optimisation, which we later found to cost a third more processor time.

| | Change | `lurking-authors` | `starve` | `sniper` |
|---|---|--:|--:|--:|
| | `21dd1e9` | 3.4 / 7.8 | | |
| A | The design above, and only timely shards count toward the yield | 5.3 / 14.6 and 1.6 / 3.5 | 0.8 / 4.8 and 0.8 / 5.5 | 3.1 / 11.4 and 4.8 / 16.6 |
| B | A reading never moves because a vertex is slow; repair follows the plain round trip | 1.8 / 4.9 and 2.3 / 6.0 | 1.1 / 4.3 | 1.7 / 6.2 |
| C | The release build; hedging gauges; late shards are not relayed; all repeats follow the plain round trip | 1.3 / 2.7 | 0.6 / 1.9 | 1.0 / 2.8 |
| | C, but votes are repeated more slowly while seals are slow, as before | 1.4 / 3.0 | | |
| | C, and the slowed pace stops at 350 ms | | 0.6 / 1.9 | |

Commit `07364a0` is row C, with its switches (`RSTRAIN=1`, `PACEMAX=350`) and its trace (`TRACE=50`). We traced twenty nodes in each run. From a slot's timeout to its round's closing now takes 0.3 to 0.6 s. The rest of the misses had other causes.

| Seen in the traces | Cause | Cure |
|---|---|---|
| Vertices carried twice as many entries as the log took | A reading left any lane that was a round late, so the slower the valley, the more it carried twice | It moves only at a dismissal, or when a vertex leaves it out |
| Starved nodes took over a second to repair a vertex | Slow seals stretched the retry to 260 ms, and repair is what the seals were waiting for. The pause also grew while requests were bringing shards | The retry ignores the seals, and backs off only when nothing comes |
| Liars drew 50 MB of shards from every node at the start | Each peer's burst was sized for history | A burst of shards shrinks with the valley, and whoever echoed a vertex gets none of it |
| A quarter of the relayed shards came after everyone had the vertex | Correct relays passed on what lying ones had held back | A relay that has had the whole vertex for a retry passes nothing on |
| Nodes were up to three rounds apart, and echoed different winners of one election | Each slowed its pace by its own wait for the seal, without limit | They time the seal from the round's closing, which all see alike, and stop at 400 ms. A ticket brings everyone into its round |
| Padding authors stayed for 5 s | Their waste was counted when it was sealed, and they slowed the seals | It is counted as each vertex arrives |
| Certificates for readies that nobody needed | Rounds that were waiting for an anchor fell back on their readies too | Only anchors, and rounds whose seal is overdue, send readies |

With those cures, and [gauges that hedge](hedged-requests.md), runs of 25 s gave a p99 of 1.4 s for `padding` (7.5 before), 2.1 to 3.4 s for `lurking-authors`, 2.2 s for `sniper` and 2.7 s for `foresight`.
[Performance](../reports/earlier-figures.md#elected-authors) has the whole scenarios. One run of `survivors` before these cures took 2.9 s: for three seconds after the kill, each certificate took one to two.
Later runs took 0.9 to 1.1 s, and we did not find the cause.

## Our mistakes

- **We measured on the wrong build for three rounds.** The quick build took 98 ms of processor a second where the release takes 73. On machines that are 85% busy, that is the difference between a queue that drains and one that does not.
- **We took the eviction for the whole problem.** With cheap evictions alone, `lurking-authors` was no better, and once far worse.
- **The first rules could deadlock in four ways,** and livelock in one. A second model found them with the swarm and by reading. In each, some nodes waited for a lane that the others did not complain of. Each deadlock has an execution now.
- **Two savings were deadlocks.** We skipped the signatures of entries whose numbers were sealed already, since those can never be appended. But nodes seal at different moments, so a forged
  copy made a vertex valid at some and broken at others. And we refused repair to whoever had echoed a vertex, forgetting that it may have lost its disk. Reading found the first, and the audit the second.
- **A loser could end the winner's term.** The echo waited for better tickets, but complaints did not, and waste was charged to the lane. Liars hold a ticket that counts in nearly every
  term. Showing it early, with two headers or one vertex of sealed entries, had every node complain before the winner had written, term after term. Another model found it by reading. Both ways have an execution, and no drill's liar plays them.
- **A slow quorum was never measured,** because a dismissal restarted the clock that timed it, and the slowness caused the dismissal. `slow-quorum` took 13 to 16 s, and now takes 4.3 to 5.7 (four simulated seeds). Part of
  that was room: three lanes of 48 kB could not carry the load in rounds of 600 ms. Letting a full author offer its own readings to other lanes changed nothing, and was taken out.
- **A round with orphans left the pace where the last slow round had put it.** Under the sniper every round has orphans, so rounds stayed half as long again as they needed to be.

## What it costs

- A split that nobody can prove takes the whole *stuck* timer to end, and then every author of the round is dismissed.
- A dead author's readings wait for its dismissal. The log was waiting for that anyway.
- A successor is known for about 100 ms before its vertex has left. A sniper that strikes four times a second hits about one in three.
- An author that has wasted its allowance limits itself, so that liars cannot have it dismissed by feeding it repeats. That holds for entries that are ordered, and not surely for those that are sealed, which count four times.

## Still open

[The next entry](slow-authors.md) takes up most of these.

- **An election can fail again and again where a node underrates the round trip.** In seed 300579 of the swarm at `b795da9`, one node's median round trip is 8 ms, while the node that the quorum needs is 130 ms away.
  So it writes and echoes its own vertex before the better ticket comes. That seed stalled for 45 s, and the audit for 9 s, because one certificate that had spanned an outage set the *stuck* timer to over 8 s.
  With that sample capped, in `fb3eb8d`, the seed stalls for 13 s. The waits of an election should follow the quorum's slowest member, and do not yet.
- **An author that serves its favourites is never dismissed.** We sketched a complaint against a lane that is last by a wide margin, round after round. A liar would sit just under that margin, which saves
  about 170 ms a round, and a correct author on a slow machine might not. It was not built.
- **Liars that hold every lane can carry nothing for several seconds,** since censorship is counted in rounds and they also slow the rounds. That is the miss of `ambush`.
- **Liars in office can strike in turn,** each as the anchor of the last. No drill does that yet.
- **A quorum of 1,000 that restarts together loses its first election,** because the nodes that started last are still behind their fences. `regroup` took 11 s to its first seal.
