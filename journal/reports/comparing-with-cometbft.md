# Giving CometBFT its best chance

A comparison is worth little if the peer runs on settings that its users would change. The results are in
[benchmarks/peers](../../benchmarks/peers/README.md); this is how its side was set up. All figures are measured.

## One client for both

CometBFT's RPC subscribes to an event for each waiting transaction, so timing through it would have measured the RPC.
Timing inside its process, as our [first survey](../decisions/research.md) did, would have left out a hop that Tidewatch pays for. So
each validator got a small HTTP door that takes Tidewatch's requests, and the client cannot tell the two apart.

## Tuning

We thought that the survey had tuned CometBFT already. It had not: most of the wait was still its gossip loops asleep.
Single trials of 5 s at 4 nodes, on a busy Xeon:

| Gossip sleep, flush delay | TCP's floor | p99 ms, clean | p99 ms, 15% loss | CPU ms/s, clean | Sent kB/s, clean |
|---|---|--:|--:|--:|--:|
| 10 ms, 5 ms | 200 ms (Linux's own) | 86 | 701 | 800 | 1,358 |
| 10 ms, 5 ms (the survey's) | 5 ms | 89 | 108 | 800 | 1,344 |
| 5 ms, 2 ms | 5 ms | 51 | 71 | 859 | 1,852 |
| 2 ms, 1 ms | 1 ms | 38 | 51 | 1,038 | 2,636 |
| 1 ms, none | 5 ms | 27 | 137 | 1,436 | 9,414 |

That beat Tidewatch's first real nodes, whose p99 was 43 ms at 4 nodes: nearly all of it waiting for the next round. The
default pace there has since gone from 39 ms to 20, and the p99 to 26. It cost CPU, because each round needs its
pairings, which were nearly half of a profile at 4 nodes. We could not have both a lower p99 than CometBFT and a fifth of its CPU, and chose the p99.

Once the validators fill the machine, short sleeps stop paying. Clean trials of 4 s on the benchmark's machine:

| Nodes | Gossip sleep and flush delay: p99 ms |
|--:|---|
| 64 | 10 and 5: 2,778. 25 and 10: 880. 50 and 25: 1,165 |
| 128 | 25 and 10: never. 50 and 50: 9,992. 100 and 25: 7,236 |

So each size has its own settings. The trials were short and the machines noisy, so better ones may exist. The survey had 2.4 s at
128 nodes, with no signatures to check and no clients to serve. We did not try CometBFT's QUIC transport again, which
was slower under loss in the survey, nor its mempool run by the application.

## What went wrong

- Two random rings over 4 validators did not join them all, and the extra hop cost CometBFT about 10 ms. Small valleys now get a full mesh.
- Each waiting reading holds a connection. At 128 nodes CometBFT's backlog took every file descriptor that the client had, and three
  runs ended with no result. The client now keeps some back. Every run of [the later comparison](comparing-with-simplex.md) finished.
