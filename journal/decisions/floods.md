# What a liar can draw from the whole valley

## The problem

In `bare-quorum.toml` on 1,000 real nodes, 33 flooding liars had each correct node send 1.9 MB/s, against 0.5 in `valley.toml`.
On shared machines that was processor time which the votes needed. We had [quotas](backlogs.md#a-flood-on-a-thin-link), and had tuned them on four
nodes. Each was for one pair of nodes, and held all that a laggard could need. So a liar that asked 667 nodes got 667 of them.
[A flat cap](splits.md) on what a node serves had not helped, since it slowed 250 honest laggards as much as 33 liars.

## The choice

A node answers for a **portion**, 1/f, of what one peer can need: of the log, of the pace at which a laggard fetches it, of the
vertices that are held, and of the replies. More than f correct nodes hold whatever was certified, so that is enough, and all n together
give about thrice as much. Up to six nodes the portion is whole. Nothing looks at how a liar asks.

A laggard used to stay with the 40 peers that had served it. It now keeps the account that they keep, and moves on before it is refused.
Requests for shards and probes already went to random peers.

We thought of two other ways, and built neither:

- **A few fixed servers for each piece and asker.** That bounds the copies exactly. But with a third of the valley faulty, one piece in 81
  finds all of four servers bad, and the log is appended in order. The fallback would set the pace, and would need a quota of its own.
- **One answer to a request that is repeated in a datagram.** The liar would vary a nonce.

## What it gave

In the simulator, before and with `711896f`. First `bare-quorum.toml` with 250 nodes for 40 s, in kB/s of a correct node:

| | History | Repair | Certificates | All | Datagrams a second |
|---|--:|--:|--:|--:|--:|
| Before | 858 | 199 | 103 | 1,879 | 1,909 |
| Portions, of the trickle too | 56 | 35 | 31 | 839 | 1,018 |
| Portions, with a larger trickle: kept | 76 | 37 | 31 | 866 | 1,046 |
| The same at 1,000 nodes, for 20 s | 157 | 45 | 35 | 949 | 1,048 |

The short run at 1,000 nodes is mostly the two pieces that each node gives any peer once, 3 MB for 33 liars. We kept that, so that a laggard can
take a failed piece to a peer that has just served it well.

The first trickle was 1/f of the old one. Then we reread [seed 10327653](../reports/swarm-bugs.md#the-million), where a correct node spent its quota on a dead link
and the quorum waited for its trickle. So the trickle's floor stays as it was up to 36 nodes, and is 9,000 entries a second from any larger valley.

| The longest catch-up, s | Before | After |
|---|--:|--:|
| `catch-up.toml` (first trickle) | 26.1 | 25.8 |
| `valley.toml`, 200 nodes, a quarter away for 67 s (first trickle) | 9.2 | 9.3 |
| `valley.toml` as it stands; before, on real machines | 10.8 to 13.9 | 11.6 |
| 3 empty disks among 200 nodes, 60 of which withhold or spoof (first trickle) | 3.7 | 3.5 |
| 6 among 400 and 120, a short log, the mean of six seeds | 2.1 | 2.2 |
| 3 among 1,000 and 300, a short log, one seed | 1.4 | 2.8 |

Single runs with 400 nodes range from 1.6 to 3.0 s, so the last row may be chance; we did not repeat it. Seeds 0 to 5,999 of the swarm pass, with the same stalls as before.

## A scare

The run with 250 nodes stalled for 2.1 s with portions, and for 0.9 s without. Were correct nodes being refused certificates? Over 15 seeds
with 140 nodes, the longest stalls average 0.89 s with portions and 0.92 s without. The simulator's nodes share no cores, so it shows no gain in time either.

## What is left

- With a long log, a liar can draw three times a laggard's pace until it has had 4.5 copies. If 33 do so at once, that is about 550 kB/s of each node,
  by arithmetic. After that they get the trickle, and their portion of the log's growth.
- A flood must still be received: about 260 datagrams a second for each node in this scenario, and over ten times that for an author.
- An author confirms replayed offers, up to its budget of 150 kB/s. A portion does not suit that, since a correct node sends all its offers to a few authors.
