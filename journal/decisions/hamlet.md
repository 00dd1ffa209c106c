# What a valley of four waits for

## The problem

`hamlet` has four nodes on radio modems, and one of them is away for 12 s of every 20. Its p99 missed the limit of 3 s in about one simulated seed in twelve.
[An earlier search](regrouping.md#hamlet-looked-at-again) named two causes, tried eight cures on 48 to 96 seeds each, and could not tell any from chance.

**We first blamed the congestion controller,** which allows these nodes up to 300 kB/s on links of 125 kB/s. So we told it the true rate. The median p99 fell from 2.2 to 1.8 s, but
just as many seeds missed, 11 of 128. We then traced every message of the worst seeds, and looked at the longest gap between two seals.

| Cause | What the trace showed |
|---|---|
| A restarted node was still catching up when the next one died | It fetches the log in pieces, each sent as many fragments of one datagram. It had nearly all of them within 4 s, and spent 3 to 5 s more on the last one or two fragments. Each try took 0.4 s and needed a request and a reply to get through. Peers keep only the last 16 rounds, and meanwhile dropped those that it needed next, so it had to fetch again |
| An election was split | With three nodes up, only one other node can pass on a candidate's [ticket](../../docs/protocol.md#electing-the-next-author) that was lost. A candidate that missed it showed a better one after the others had echoed the first candidate's vertex |

## Options

Each row is the same 200 seeds. The last column takes each run's longest catch-up, and gives their mean.

| | Seeds with a p99 over 2.5 s | Over 3 s | Catch-up, s |
|---|--:|--:|--:|
| Before | 43 | 17 | 6.7 |
| A fetch with nothing in flight asks even a peer that it has backed off from | 40 | 13 | 6.6 |
| A candidate shows its ticket as soon as it hears a worse one | 43 | 17 | 6.7 |
| A: tickets go twice, in valleys of up to 128 nodes | 29 | 13 | 6.4 |
| A, and the last fragments are asked for three times as often | 28 | 6 | 5.8 |
| A, and peers keep 32 rounds, not 16 | 29 | 7 | 6.2 |
| **A, and the last four fragments are asked for twice** | 15 | 1 | 5.7 |
| The row above, with the more frequent requests and the second row's change too | 31 | 6 | 5.6 |

The best of many rows flatters itself, so we ran the row in bold, which we kept, on 360 seeds that it had not seen. **Misses fell from 29 to 15,** and catch-up from 6.4 to 5.8 s. That is the figure to believe.
On 200 of those seeds 10 missed with the doubled requests alone, and 7 with the doubled tickets too. So the evidence for the tickets is weaker: adding them took the seeds over 2.5 s from 43 to 29 of the first 200, and from 39 to 32 of these.
`survivors`, `churn` and `bare-quorum` at 31 nodes, and `last-quorum`, were no slower. All of this is simulated.

A second reader (a model) found that the copy of a request could be declined while the answer to the first was still in the outbox, and that the refusal would overtake it. That is mended (`b3b79ea`), but the effect of the mend alone was not measured.

## What is left

About one seed in 24 still misses, by up to 2 s. Of five that we traced, three were a node that had not caught up in the 8 s before the next one died, and two were elections in which a better ticket came late.
