# A bare quorum among 1,000 nodes

With no liar, `survivors` took 3.03 s at p99 on 1,000 real nodes, and `storm` 6.2 s. `ambush` took 12.7 s. This time we traced every node, with its requests for shards and its repeated votes, both simulated and real.
Commit `7efb1fa0` has that trace, and the first trials behind switches. Each real figure is one run, on 24 machines of eight cores.

The question for those machines was which node holds up the first certificate after the kill. The simulator has no machines as uneven as theirs, and took 0.3 s for that certificate where they took 1.3 s.

## `survivors`

Once a third are dead, a certificate needs all 667 who are left. So each round takes as long as its unluckiest node.

1. **Dozens of nodes missed a header in every round.** Only three or four shards of a small vertex bring it. A node that lost those held the other shards, and waited as if nothing had been written: 170 ms longer than one that lacked a shard.
   It now asks half a retry after the first bare shard. This came with bare shards, so 0.1.0 did not have it.
2. **Votes often needed a second attempt,** and some node always needed repair. While the quorum cannot spare one node in 16, votes now go twice, and small vertices get more parity and more headers.
3. **Nodes gave up a dead author's slot before its nil echoes could meet.** They went apart after two retries, and a vote is first repeated after three and a half. A slot that is passed needs an anchor, which cost 0.55 s.
4. **One dismissal filled all five lanes with the same readings,** for three rounds. Copies are now made only under a light load, or while new authors keep failing.

Each row adds to the one before. The valley has 199 simulated nodes and 4,000 gauges on five machines, and runs for 5 s.

| Seeds 1 to 3 | p99, ms | Median, ms | kB/s |
|---|--:|--:|--:|
| Before | 800, 938, 1,227 | 458, 486, 543 | 463 |
| Ask for the header | 738, 952, 1,116 | 400, 455, 457 | 464 |
| Go apart later | 738, 903, 1,072 | 400, 443, 444 | 465 |
| No copies under load | 739, 903, 1,072 | 404, 443, 445 | 465 |
| Pass over the absent after two certificates, not eight (not kept) | 731, 986, 1,087 | 407, 462, 441 | 448 |
| Votes go twice | 682, 818, 1,075 | 366, 396, 436 | 447 |
| More parity, headers and spare requests | 646, 806, 1,077 | 344, 364, 381 | 510 |

On 1,000 simulated nodes, all of them together took the p99 from 1.55 to 0.95 s.

**On real nodes they took the median from 0.80 to 0.63 s, but the p99 from 3.3 to 5.5 s.** Nearly every late vote came from two machines, whose nodes fell 1 to 2 s behind after the kill.
The other nodes had time to spare, and repeated eleven statements every 180 ms, to ever more root aggregators. We reckon that at over twice the usual datagrams, which the slow machines had to receive.
After 1.3 s the three living authors were dismissed because no certificate had come, and their slots split in every combination. So we added two rules:

5. With two levels of aggregators, the second repeat waits three times as long as the first, and later ones four times.
6. The nil echoes for an author that seems dead get up to 0.9 s, and the other lanes' timeouts are put off by as much.

With all six, on one set of machines:

| 1,000 real nodes, p99 in s | These rules | 0.1.0 |
|---|--:|--:|
| `survivors`, seed 2 for 25 s | 0.75, and 1.18 with the trace on | 1.00 |
| Its median | 0.41, 0.46 | 0.51 |
| Its worst second at the kill | 1.09, 1.39 | 0.96 |
| `valley`, seed 1 for 22 s | 0.62, 0.67, 0.65 | 0.66 |

The first run of `survivors` and the last two of `valley` also had a dead band in the node's slowing down under pressure. Rules 5 and 6 were not run apart. In both traced runs, the kill cost only the dead author its lane.

### We had compared unlike runs

**We took `survivors` and the 2 s after `valley`'s kill for regressions from 0.1.0, on runs in which 0.1.0 had lost no author.** The same seed kills the same nodes. But the first authors follow from the network's id,
and that covers the pace, which went from 200 to 160 ms. We noticed because 0.1.0's worst second on real machines was quicker than a dismissal is in the simulator.

| Authors that the kill takes, by seed | 1 | 2 | 3 | 4 | 5 | 6 | 9 | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `valley` at 200 ms | 0 | 0 | 0 | 1 | 0 | 1 | 1 | 1 |
| At 160 ms | 1 | 1 | 1 | 2 | 2 | 1 | 1 | 1 |
| `survivors` at 200 ms | 0 | 0 | 0 | 2 | 0 | 2 | 1 | 1 |
| At 160 ms | 1 | 1 | 2 | 2 | 3 | 2 | 1 | 1 |

So the table of real runs above favours 0.1.0 too. The stall of 3 s was a true fault, but whether 0.1.0 had it was never measured. Compare two programs on a seed that costs both as many authors.

### What else was tried

| Trial | Result |
|---|---|
| Going apart later for every unseen orphan, and not only a silent author's | `rip` 5.1 s against 4.1, on six seeds |
| No copies under load, even while new authors keep failing | `sniper` on 199 nodes 3.1 and 3.0 s, against 2.6 and 2.7 |

A liar can use the sixth rule: it can fall silent, and hand its vertex to a single correct node at the last moment. That would add up to 0.8 s to one dismissal. No liar of ours plays it.

## `storm`

All of its late readings are from the surge of 10,000 a second, in which the median stayed at 1.1 s and the log never stalled. The storm of loss, the split and the cut links were all within their limits.
The gauges of three machines had a p99 of about 10 s, and most others 2.5 to 5 s. Two of the three were the busiest of all: 71 and 76% over the whole run, against about 55%.
A watched node served nothing new from second 14 until the surge ended. So those nodes lacked the processor time to follow the rounds, and no author was at fault. That is a matter for catching up.

## `ambush`

Most of the tail passed before any correct node had the reading. **We guessed at the gauges' budget of copies, and that was wrong.** A trace of single gauges showed helpers that named a lag of 3 to 4.5 s, while rounds took 1.2 s.
Censors claim to be full. A node then counted the wait of its own censored readings as the log's lag, and held every copy for half as long again. So censoring a few gauges also stopped all those whose own nodes lied.

A node now disbelieves that claim while readings are being pleaded and the log takes under half of what its own link would allow. Pleas also end two terms of five, since each change of author took over 2 s, and one in three brought another censor.

| 199 simulated nodes, seeds 1 and 2 | p99, s | Of that before a correct node has it |
|---|--:|--:|
| Before | 4.3, 5.8 | 3.6 |
| The cures for `survivors`, which all rows below have too | 4.3, 6.3 | 3.9 |
| A gauge may overdraw by five copies, not two | 4.3, 6.4 | 3.9 |
| It owes nothing once a copy is taken | 4.3, 6.2 | 3.9 |
| It leaves its node sooner | 4.2, 5.9 | 3.7 |
| A slack round adds nothing to the lag | 6.4, 5.0 | 2.7 |
| And pleas end two terms | 4.4, 3.1 | 1.9 |
| A slack round names no share either, and pleas end one term | 3.2, 4.7 | 1.4 |
| And pleas end two terms | 2.9, 3.2 | 1.1 |

**On 1,000 real nodes `ambush` still takes 7.2 s** in its first 45 s, though the longest stall is now 2.1 s. That run was not traced. `sniper` took 2.5 s.

Those rows lack the condition on pleas, which came later: without it, an honest backlog on thin links lost its shares too.

## `thin-backlog`

Its test has 127 seeds, of which one or two missed in most deals, and six in one of ours. In the seed that we traced, a node lacked five shards of one vertex, and asked ten times with no answer.
Repairs leave last and expire after 1 s, and a backlog keeps every link full for longer. The node then had to fetch all later rounds again, over those same links.
Shards of a sealed round now share the third of the link that history has. The worst p99 of the 127 seeds fell from 14 s to 1.2 s.

## The pile of rounds

[R2](../bugs/bug-r2-dismissals-pile-up.md) is still open. We worked through three designs on paper, and built none.

| Design | Why not |
|---|---|
| A hard cap on rounds | An attacker that spoils the last three rounds leaves no anchor, and the valley never resumes |
| A timeout vote that also votes for the newest head, so that liars cannot give one and withhold the other | The test's liar has every slot of one chain passed. No round is then decided, and there is no newer head |
| f + 1 nodes attest that a range of rounds may be omitted, and all forget it | A passed slot may be certified too, and then a later vertex links it. So the chain of links is as long as the pile, and whoever decides its foot needs all of them |

The third could work if the attestation also named where each chain of links ends. That is a new kind of certificate in the ordering rule, the journal and the model check.
