# An overlay that needs no reputation

## The problem

Gossip was fast only while relays were honest. A vote went to a few gatherers and was repeated until it got through, and nodes
chose gatherers and relays among the peers whose votes they had lately seen. Liars that voted on time and passed nothing on kept a
third of those places. [The bench](honest-bench.md) showed the price at 1,000 simulated nodes: `starve` had a p99 of 8.1 s, and
`lurking-authors` three times the median of `valley`. Each earlier attack had earned one more rule about whom to trust.

## The options

| Option | Verdict |
|---|---|
| Judge relays better | Set aside by argument. A liar can behave until it is chosen, and nodes that judge differently no longer meet. |
| Many paths at once, and only a failure detector | Chosen. |

We began from a model that sends each vote to 11 aggregators and each sum to 6 collectors. These parts of it were changed.

| In the model | Built | Why |
|---|---|---|
| An aggregator that is short swaps single votes with the others | It sends them its sum, as in Handel | One message carries it, and a collector needs no new rule for it. |
| A collector near a quorum calls on the missing voters | Left out | A liar could make the whole valley answer. Sharing sums fills the same gaps. |
| Each repeat goes to new aggregators | Two attempts in three go to the first ones | Voters that have tried a different number of times must still meet. |
| The round's shuffle names the collectors | The statement's hash does | Nobody can jam them before the vertices exist. The last author can [try digests](../reports/gossip-review.md), at a cost of seven retries to its round. |
| A node that holds a vertex and saw no push of it pushes it | Left out | Asking many peers for a few shards each was enough, and a liar cannot turn that into a broadcast. |
| A certificate goes to a few nodes of each group | Its maker sends it to 128, and all forward it to their neighbours | One rule serves every size. |

Vertices also stopped carrying the certificates of their edges, since every node now has them in time.
The trial at `e1f71ba` has a switch for most options here, and `4375ce6` is the version that was kept.

Forged votes needed nothing new. Sums travel unverified until one fails, and then the valley verifies for ten minutes. Always
verifying cost 17% more CPU at 200 nodes. A ban now lasts an hour, so that liars cannot make every node search for them again and again.

## What it bought

Simulated, one run each, p50 / p99 in ms. These are of the first overlay, before the congestion controller was finished.

| Case | Before | After |
|---|--:|--:|
| `valley`, 100 nodes | 216 / 428 | 211 / 411 |
| `valley`, 250 | 308 / 624 | 302 / 611 |
| `bare-quorum`, 250 | 353 / 1,099 | 313 / 1,060 |
| `thin-links`, p99 of two seeds | 1,580 and 1,830 | 1,560 and 1,730 |
| `lurking-authors`, 200 nodes on 5 machines, 12 s, over several seeds | 720 to 1,058 / 1,700 to 1,900 | 549 to 1,069 / 1,300 to 3,300 |

So fair weather is no slower, and the median under lurking liars hardly moved. **We had blamed that median on the relays, and were mostly wrong.**
A lurking author sends its vertex at the last moment and the round waits for it, however quickly the vertex then spreads.
[performance.md](../reports/earlier-figures.md#the-new-gossip) has the real runs, which agree.

## What failed

- **Sums multiplied.** With every aggregator sharing every improvement and answering every repeat, a node sent 550 to 950 sums a second.
  Now it shares only when it is short and has three new votes, and waits longer after each send. That gave 110.
- **Counting only the shards that came in time** as the yield raised the parity, cost 25% more bytes, and saved no time.
- **Sparing authors as relays** gained nothing.
- **A small valley's author always sent to everyone itself.** On 1 Mbit/s that carried about 190 readings a second. It now does so only if its link is quick enough.
- **Neighbours at random offsets** split the valley in two whenever all offsets were even. The count of the odds found it: at 40 nodes a
  certificate missed 3 nodes in 1,000. The first offset is now 1, and it misses 2 in 10,000.
- **Our liars went soft.** They relied on a vertex leaving in one step, so behind the pacer they were mostly honest, and `starve` looked
  cured on thin links. [Another model](../reports/gossip-review.md) found that.

## Old rules, each run without

Simulated. The first four are of `valley` at 40 nodes.

| Rule | Without it | Kept |
|---|---|---|
| Pass over dead peers | 42% more bytes | yes |
| Send an offer twice on lossy links | 21 to 24 ms more at p99 | yes |
| Send a vote twice on lossy links | 15 ms more at p50 | yes |
| Feed each relay twice | 7% more bytes, in repairs | yes |
| Fetch from peers that have served, and drop those that fail | A catch-up of 7.0 s took 8.0 and 8.2 | yes |
| Greet peers when one's votes are in no certificate | The same p99 in `churn`, `bare-quorum`, `thin-links`, `stolen-keys`, `slow-disks`, `bad-gear` and `lurking-authors`, and up to 10% fewer datagrams | no |
| Probe faster when stuck | The same in the first four of those, and in `backlog` and `hamlet` | no |
| Stop repeating offers in a stall | Not one figure changed in those six | no |
| Ration repeated offers | No change either, up to 300 nodes | for now |
| Poll for votes when a seal is overdue | No change at 40 nodes | for now |

The ration guards an author's downlink in a surge at 1,000 nodes, which the controller cannot see, and we have not run that without it. The
poll needs a comparison in the swarm. Smaller samples, by two aggregators or three neighbours, were no slower in fair weather; we kept
the size that [the odds](../../docs/protocol.md#the-odds-of-sampling) call for.

**The protocol did not get shorter.** It has 8,180 lines where it had 7,700, and 132 constants where it had 142. About 340 of the new lines are for
syncs that do not block, the margin, and remembering verified entries. Most of what is left to delete concerns authors.
