# What was known before we began

The question was whether anyone already orders 2,000 signed readings a second among 1,000 voting nodes, within 3 s at
p99, with up to a third lying and a fifth of the packets lost. We found no such system. This page keeps what we learned
while looking; [choice-of-design.md](choice-of-design.md) says what we made of it.

Figures are marked by where they come from:

- **Published:** someone else's result, which we read and did not reproduce.
- **Calculated:** our own arithmetic.
- **Measured:** we ran it, on a shared 32-core AMD EPYC virtual machine, with throwaway programs that are not in this
  repository.

The survey was short. We read two papers whole (Bluestreak and Starfish); of the others we saw abstracts, repositories,
issue threads or second-hand accounts. "We found none" means no more than that.

## The size of the job (calculated)

A reading is about 100 bytes, so every node must take in 200 kB/s, or 17 GB a day. That is little. The hard part is the
count of voters, and of chances to fail:

- There are 170 million readings a day. A scheme that draws lots for each one, and may fail once in 1,000 years, needs
  odds of 1.6e-14 a draw.
- A quorum is 667. If 250 nodes are gone and 20% of packets are lost, one send brings 600 votes, which is too few. Repeating
  votes is therefore the usual case, and has to be cheap.
- If only 667 are alive, every vote is needed. Each must be sent seven times for one collector to have 99% odds of
  holding them all.
- 667 Ed25519 signatures take 43 kB. One BLS sum with a bitmap of its signers takes 173 bytes.
- Bracha's broadcast for each reading would bring each node 4 million votes a second.

## Sampling

Murmur, Sieve and Contagion (Guerraoui and others, DISC 2019) run Bracha's steps over random samples. A node's work grows
with log n, and each guarantee may fail with some small probability (published). We could not get the paper's curves,
so we worked the odds out ourselves; [experiments/](../../experiments/README.md) repeats that. They are poor: against 100 liars in 1,000, with a quarter
of the nodes silent, a private sample needs about 470 members for odds of 1e-9, and against a third no sample will do
(calculated, for a simplified Sieve).

Others' experience agrees (published). Algorand's committees have 1,500 to 5,000 expected seats, more than our whole
valley. Topos built a product on sampled double echo, with samples of 6 in its Docker set-up, and removed the sampling
in May 2023; the reason it gave was a merger of networks, not a failure. And arXiv 2605.10372 states that broadcast by
sampled committee cannot tolerate a full third in an asynchronous network.

## Ordering (published)

| System | Most nodes | Result | What it leaves open for us |
|---|--:|---|---|
| Red Belly | 1,000 | 3 s, 30,000 tx/s | not stated as a p99; a later study finds it slowed by loss |
| Gosig | 5,000 | 23.9 s, 3,000 tx/s | eight times too slow |
| Bluestreak | 400 | median 720 ms at 4,000 tx/s, 2.9 MiB/s a node | TCP between all pairs, and no test with loss. With 33 of 100 crashed, the median swings to 7-9 s |
| Mysticeti | 400 | 0.95-1.5 s, 15 MiB/s a node | a rival team reports up to ten times the latency at 1% loss |
| Raptr | 100 | 610-755 ms, little changed by 1% loss | has a leader |
| Shoal++ | 100 | under 1 s at 100,000 tx/s | every node checks a certificate from every node, each round |

We found no DAG protocol run on more than 400 real nodes, and no latency for 100 or more nodes at 15% loss. The reason
for the first is plain: when every node writes a vertex that names two thirds of the others, the edges alone come to
over 20 MB a round at 1,000 nodes (calculated). The DAG papers still gave us the rule that each node reads the order
off the graph alone, and Shoal++ the trick of running several DAGs out of step.

## Gathering votes (published)

Handel's raw results are the best evidence that 1,000 nodes can all vote. With a quarter down, it gathers two thirds of
1,000 signatures in 0.5 s, at 24 kB and 26 checks a node. Sending to everyone takes 218 kB, and libp2p gossip takes 2.75 s.
But we need several certificates a round and several rounds a second, and 26 pairings for each is more than a node can
pay. Ethereum's shape is cheaper for most nodes: groups, with a few aggregators in each. We took that shape.

## Spreading data through loss

Solana's Turbine sends 32 data and 32 parity shards over two hops (published). Under our weather that is not enough:
with 15% loss and a quarter of the relays dead, 21% of such groups fail to decode, and 99.9% success needs 2.7 times the
data (calculated). Waiting for a timer and pulling, as gossipsub does on its 1 s heartbeat, is too slow alone. So we
expected to need both: some parity pushed, and repair that the receiver asks for.

## Two peers, run on our load (measured)

We ran CometBFT 0.40.1 and the Mysticeti prototype at 2,000 transactions a second of 100 bytes, on loopback, with no
signature on the transactions and no client hop. Loss was made by the kernel. Cells are p99 in seconds; most are one run,
and from 64 nodes up the machine's CPU was the limit. Mysticeti at 128 needed its round timeout raised to 10 s.

| System | Network | 4 nodes | 16 | 64 | 128 |
|---|---|--:|--:|--:|--:|
| CometBFT | clean | 0.08 | 0.14 | 0.67 | 2.4 |
| CometBFT | 15% loss | 6.5 | 5.8 | 9.2 | never |
| CometBFT | 15% loss, TCP resends after 5 ms | 0.38 | 0.23 | 1.1 | never |
| Mysticeti | clean | 0.007 | 0.93 | 1.3 | 10.3 |
| Mysticeti | 15% loss | 14.9 | 9.1 | 22.9 | never |
| Mysticeti | 15% loss, TCP resends after 5 ms | 0.93 | 3.2 | 4.3 | not run |

It would have been easy to read the rows with loss as a verdict on those protocols. They are mostly a verdict on TCP,
which waits at least 200 ms before it resends after a timeout. Two things follow. Tidewatch should own its retries, over UDP.
And a fair comparison must give the peer the short timeout, though that only works because loopback has no delay.
This first tuning was also too timid: [benchmarks/peers](../../benchmarks/peers/README.md) later made CometBFT
two or more times quicker in small valleys, and its figures replace these.

## Where such systems have broken (published)

The reports that we found are mostly about restarts, pruning and storage, and seldom about the voting rule.

| What happened | What we took from it |
|---|---|
| Sui's validators derived different commits in January 2026. A second quorum, over checkpoints, turned a fork into a six-hour halt | Readers see only what a quorum has signed after ordering: the seal |
| After a restart of all nodes, Commonware's each resent its vote but did not count it, and stayed one short for ever (monorepo PR 4275) | Test a blackout with exactly a quorum returning |
| Ava Labs' Simplex was reported to sign a conflicting vote on its resend path (issue 280) | A resend repeats the journal, and never decides again |
| A wiped or restored Sui node could sign twice; old snapshots got past the first remedy (PRs 18009 to 24698) | Ask the peers at every start, and treat a forgetful node as faulty until it is past all that it may have signed |
| CometBFT's advisories: a false height in sync, a chunk not tied to its proof, a bitmap of the wrong length | Check each piece of history against a seal as it arrives, and check every length |
| Ed25519 libraries disagree on crafted signatures, and so do single and batch checks | One rule, ZIP-215, everywhere; compare payloads, not signatures |
| TigerBeetle found that faults which heal hide livelocks | The simulator freezes its faults, and then demands progress |

Operators' complaints in those projects' trackers are about catch-up that hangs, disks that fill, and bandwidth: one
Tendermint validator sent 42 GB in three hours.

## What flood authorities already use

Gauges hang on data loggers, and their values travel as CSV, MQTT or SenML. Alarms are on level, rate of rise and
rainfall over a window, and go out as CAP 1.2. Verifiable logs use the Merkle tree of RFC 6962. We kept to those at
the edges, and sign only fixed bytes of our own. Flood radio, such as ALERT2, is far too slow to carry a node's traffic,
so a node is a powered gateway with an IP link. We spoke to no authority: this comes from public documents and general knowledge.
