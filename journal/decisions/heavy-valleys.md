# Heavy valleys: removing the limits before the processors'

## The problem

Four nodes of two cores kept 130,000 readings a second within 1 s, and more cores added nothing. The aims were 250,000 on two cores, 500,000 on six, and twice Simplex's rate at 16 and 64 nodes. **All are missed.**
The nodes now stop at their processors, and no longer at limits of their own.

Every run is of `tidewatch-load --steady --seconds 4` with uneven gauges, on an idle AMD EPYC of 32 virtual cores with AVX2, with files in memory and 16 code units. The generator verifies every receipt, and then the whole log.
Rates are in thousands a second. Runs of one setting differ by about a tenth.

## The result

The programs took turns. The old one is `04b68c5b`. "Never" means that over 1% were unsaved 1.5 s after the run.

| Nodes and cores | Offered | Saved before | p99 | Saved now | p99, s |
|---|--:|---|---|---|---|
| 4 of two, ordinary clients | 170 | 151, 162, 148 | never | 168, 168, 172 | 0.45, 0.65, 0.30 |
| 4 of six, gateways | 230 | 77, in one run | never | 226, 205, 224 | 1.54, 2.02, 0.41 |
| 16 that share 32 with their gateways | 170 | 107, 101, 110 | never | 159, 160, 175 | 1.08, never, 0.62 |

With the trial's switches, 16 nodes kept 150 at 0.34 and 0.37 s, in two runs. Simplex was not run again: it carried [105](throughput.md#the-third-search) there, with other clients. At 64 nodes, neither program's run ended within the 40 s that we gave it, so there is no figure.

## Each change

These are single runs of four nodes of two cores behind gateways, with two valleys side by side. The switches were never merged, and their code is lost.

| Change | Without | With | Kept |
|---|--:|--:|---|
| Vertices take 60 ms of the sending rate, while the link has shown no queue | 81 | 99 | yes, at 100 ms |
| Then 2,048 offers in a pass, and the rest in the next | 99 | 119 | as 8,192, with no rule for the rest |
| Then four times the mempool, and of the log in memory | 119 | 145 | the mempool |
| Then vertices of 720 KiB | 145 | 173 | at 640 |
| The same, beside all the others | 150 | 165 | |
| The door starts with room for 65,000: the first three seconds | 81, 115, 135 | 126, 156, 162 | as half the mempool |
| Rounds stretch until they are half of the new size | 163 | 165 | no |
| The protocol's thread takes in 8,192 entries a step, and more log stays in memory | 155 | 155 | no |
| Offers are due a round later | 163 | 165 | |
| The same at 16 nodes, offered 180 | 151 | 176 | yes, on this one pair |

Three changes were not timed apart. Receipts reckon an entry's place from its sensor's latest, which took the search from 15% of the HTTP thread to 3%, in profiles of different loads and machines. Runs keep their room between rounds. The largest groups of requests use several checkers.

## Why only where the roster asks

Larger vertices and queues give liars more memory, and bold vertices cost a thin link time: an earlier trial that doubled them everywhere broke `thin-surge` in one seed of three.
So the protocol's new limits apply only where allowances sum to 60,000 a second more than the default. Any other valley sends what it did, however many gauges it has. The price is a second set of limits.
On links of 20 Mbit/s, a heavy valley's surge of 40,000 a second for 2 s had a p99 of 3.1 and 3.5 s, against 4.5 and 6.8 at `6e848b09`. Those four runs shared eight busy cores.
It has not been run on lossy links, or with lying authors on real nodes. In a test, liars pile up 237 MB at each node there, against 118 with vertices of 240 KiB.

An author still keeps its gauges in its own lane. To pass them on would cost a datagram and a cipher for every dozen, and a lane now holds 6,700 readings a round.

## Where the bottleneck is now

**On two cores it is processor time.** A reading takes 9 to 10 µs of each node: 4.4 on the protocol's thread, 4.3 on the checkers and 0.7 for HTTP. The aim allows 8 with no slack, and the roofline is about 4.5.

**On six it is the protocol's thread,** which is 96% busy at 246. That is 3.9 µs for a reading, where the aim allows 2. In per cent of that thread, the log's and the states' hashes take 18, pairings about 15, the kernel's sending and receiving 10, the cipher 9, shards 7, taking submissions in 6, and the store's other work 2.

| Moved to other threads, on six cores, offered 340 | Saved |
|---|--:|
| Nothing | 252 |
| The states and the leaves, by fork and join | 231 |
| Bursts of datagrams | 265 |
| Both, with offers due later | 262 |

None was kept, and their code is lost too. We expected a tenth from each, and did not trace why the hashes gained nothing. No part is large, so the next design is a pipeline, in which ordering and appending have a thread of their own.

## Wrong guesses

- We took the sending rate for the whole slow start. With a floor of 100 MB/s the first second still saved only 78. The door's shares were the other half: they began at 4,096 entries, and took the first small vertices for a full log.
- We hoped for one large cost in a small submission. At 16 nodes and 10,000 readings a second, its signatures take 19% of the HTTP thread, system calls 19%, and receipts 8%. Most of the rest is spread over the HTTP/2 libraries. Only fewer requests would halve it, and those cost waiting, so that cost stands.

About 150 lines of source came and 50 went, without the tests.
