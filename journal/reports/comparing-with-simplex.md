# Giving Simplex its best chance

Beating CometBFT says little about newer designs. Commonware's Simplex finalizes a block in three message delays, is written in Rust, and is
published as crates, so we made it the second peer. The results are in [benchmarks/peers](../../benchmarks/peers/README.md); this is how its side was set up.

## The application is ours

Simplex orders digests. Getting readings to the leader, and building, sending and storing blocks, are left to its user, so a slow application
would have been blamed on Simplex. Wherever we had a choice, we took the one that favours it:

- A reading goes straight to the leader, with no gossip.
- A validator votes to notarize on the header alone. It checks the signatures as one batch and syncs the block meanwhile, and needs both only before it votes to finalize.
- Blocks go into one file, with one sync for all that are waiting. Commonware's `marshal` would add recovery, and more syncs.
- Timeouts are 10 s, so a slow leader is never given up.

## Tuning

We made 79 trials of 4 s on 32 cores, in two searches that changed one or two settings at a time and kept the lowest p99.
[peers-tuning.jsonl](../../benchmarks/reports/peers-tuning.jsonl) has them all. Each figure below is one trial, in milliseconds, so small differences mean nothing.

**The signature scheme.** Our first guess was threshold BLS, for its small certificates. It never won.

| Clean network | Ed25519 | BLS multi-signature | Threshold BLS |
|---|--:|--:|--:|
| 16 nodes, pace 15: p50 | 26 | 58 | |
| 16 nodes, pace 10: p50 | 68 | 101 | 89 |
| 64 nodes, pace 80: p99 | **137** | 164 | 215 |
| The same: kB sent a second | 5,185 | 850 | 805 |
| 128 nodes, pace 300: p99 | 1,197, on an unsteady host | **524** | 551 |

**The pace**, which is the least time between two blocks. Every view costs each node a vote to every other, so too fast a pace builds a queue, and too slow
a pace makes readings wait. "None" starts a view as soon as the last is notarized.

| Clean network | Pace: p99 |
|---|---|
| 64 nodes, Ed25519 | none: 163. 45: 1,175. 60: 229. **80: 137.** 110: 167 |
| 128 nodes, multi-signature | none: 781. 170: 935. **230: 461.** 300: 524. 420: 657 |

**The rest mattered less.**

| Setting | p99 | Kept |
|---|---|---|
| One lasting leader, or a new one for each view | 53 and 54 at 16 nodes; 137 and 145 at 64; 105 and 221 at 16 with loss | one leader |
| One thread, or two | 271 and 137 at 64 nodes; 431 and 461 at 128 | two, but one at 128 nodes |
| BBR or Reno, with loss | 105 and 131 at 16 nodes; 212 and 346 at 64; 554 and 589 at 128 | BBR under loss |
| TCP's least timeout of 1 ms or 5, with loss | 212 and 176 at 64 nodes | 5 ms there |

With delay, proposals may run several views ahead of the last notarization, or the round trip would set the pace. We chose that number by reckoning, and hardly searched it.

CometBFT had not met delay before, so it got 11 new trials. At 16 nodes with delay, more neighbours and longer sleeps took its p99 from 494 to 347.

## What went wrong

- **Our delay wronged Simplex.** The threads that release delayed packets competed with the nodes for CPU. At 64 nodes, Simplex's many packets then waited
  up to 372 ms at p99, not 25, while Tidewatch's waited 30. The probes showed it. With twice the threads, at the highest priority, Simplex's packets waited 31 to 45 ms in the
  measured runs. Its best p99 there went from 363 to 278, though a TCP setting changed too.
- **Simplex stalls at 16 nodes, and we do not know why.** Many trials had a usual p50 and a p99 of 1 to 4 s, with the machine half idle. Its write-ahead log makes and deletes a
  file for each view, so we guessed that deleting was slow. With no file ever deleted, the p99 was 1,349 and 803, against 85 and 1,411, so the guess was wrong.
  Syncing the disk before each trial did not cure it either. We still suspect the one disk that all nodes share, but have not measured it.
  The stalls make the search at 16 nodes partly luck, and the results tell the reader to judge Simplex by its best run.
- **The host withheld up to 35% of the CPU during the second search.** That search chose Ed25519 for 128 nodes on a clean network, and the measured runs had a p99 of
  541 to 670 with it. The first search had found 431 with multi-signatures at a pace of 230. The settings in the code are those that were measured. Tidewatch had 161 to 187.

## What we learned

A leader with votes from all to all is faster than Tidewatch in a small valley that loses no packets. Tidewatch's samples and aggregation cost hops, and pay
for themselves only with loss or with size. One result needs explaining: with delay, Tidewatch's p99 is worse at 16 nodes (425) than at 64 (342). We have not looked into it.
