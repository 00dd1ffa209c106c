# The figures of 1.0

The question for 1,000 real nodes is how the final node stands in the whole attack table, beside 0.1.0 and the first version. No smaller valley has two levels of aggregators on such uneven machines.

The node was `4c22696a`, and the others `c020446c` and `4c5dd05`. [The tables below](#on-1000-nodes) have every run that ended. Most scenarios were cut short, and their repeated strikes with them.
`valley` and `survivors` used the first three seeds on which this version and 0.1.0 [lose equally many authors](../decisions/calm-round-at-full-size.md#the-suspects-run-apart). The seeds were fixed before any run.

## On quicker machines

The final set had no AVX-512, and the sets on which we had tuned all had it. We did not ask for another set, since cheap gateways are nearer to this one. These are the p99s in seconds of the last two trial builds, each on its own set.

| | `d8c8e2fa` | `dccde749`, with larger vertices | 0.1.0 | The final set |
|---|--:|--:|--:|--:|
| `valley`, 22 s | 0.62, 0.67, 0.65 | 0.64 | 0.66 | 0.75 to 0.85 |
| `survivors`, seed 2 | 1.18, 0.75 | | 1.00 | 1.1 to 4.9 |
| `moving-flood` | 3.3, 2.4 | 3.5 | | 9.8, 12.0 |
| `storm`'s surge alone | 6.6, 7.2 | 3.2 | | 12.9 to 16.1 for all of it |
| `rolling-reboot` | 1.5 | | | 4.1 |
| `ambush` | 7.2 | 6.1 | | 12.9 |
| `sniper`, 30 s | 2.5 | | | 5.3 |
| A node's ms/s in `valley` | 76 | 73 | 74 | 98, and 88 for 0.1.0 |

**We had believed the calm valley level with 0.1.0, and `survivors` cured.** Both beliefs came from one kind of processor, and the second from two runs of one seed.
Vector pairings probably hid what the rest of the node had gained in work. Without them it takes 12% more processor time than 0.1.0, and the busiest machine was 89% full in two runs of `valley`, against at most 72%.
Why `sniper` and `ambush` are slower than in 0.1.0 is not traced, and each is one pair of runs.

## The stall of `survivors`

Commit `940ad025` is the final node with a trace of every vote. On the same machines it took 6.3 and 1.65 s on seed 9, and 1.08 s on seed 6. So the stall is chance, and not the seed's. This is the slow run, in seconds from the kill.

| When | What happened |
|--:|---|
| Before 0 | The nodes of one machine ran 0.1 to 0.3 s behind, and certificates were made without them |
| 0 to 0.7 | About a dozen of them were late with the next round. The two that we followed completed no vertex and had no new certificate. Their peers seem to have passed over them as dead, just as the quorum came to need them |
| 0.7 to 1.4 | A timeout certificate woke them. They asked for some lanes at once, and for the others half a second later |
| 0.8 to 1.5 | The other nodes lacked that round's certificate, and voted to dismiss all five authors. [The rule that spares living authors](../decisions/bare-quorum-at-full-size.md) did not apply, since the dead author had written in that round |
| 1.45 | The certificate came. Each living author entered a further round, wrote in it, and echoed its own vertex |
| 1.5 | The dismissals were certified too, and that further round became the first of the new terms |
| 1.8 to 4.6 | In each of four lanes, 666 nodes echoed the new author's vertex, and the old author its own. A certificate needed 667. Four more correct authors were dismissed to pass those slots |
| 4.6 to 6.4 | The backlog went in large vertices, which the slow machine took 0.7 s to check |

We guessed first at the slower repeats of votes, and at the rule that sends an overworked node to fetch. The trace shows neither, so their switches in that commit were not run.

Nothing is mended, since any cure changes the timing of every seed, and the last check had begun. These are the cures to try, in order:

1. An author holds the echo of its own vertex for a moment when the round before was slow. That would have saved about 3 s.
2. Nodes pass over no peer that has spoken lately once the quorum has little to spare.
3. A node that learns that it is rounds behind asks for all lanes at once.

Nineteen simulated nodes miss the 3 s too if the quorum comes to need four that have a tenth of a core each, and that is the expected failure. We did not check that it takes the same path.
With a quarter less than that, almost nothing was saved until the dead came back.

The remaining sections are the tables that the manual of 1.0 had. "This version" is 1.0 in them.

## On 1,000 nodes

These runs had 4,000 gauges and 1,000 real nodes, under `tidewatch drill --hosts`. The nodes shared 24 machines of 8 AMD EPYC cores without AVX-512, so each had a fifth of [the processor that it should have](../../docs/operating.md#sizing).
The versions took turns on the same machines, and this version's gauges packed the readings that had waited. Each figure is one run's p99 in seconds, and this version's misses are bold. [The reports](../../benchmarks/reports/1.0) give the seeds.

| Scenario | Seconds run | First prototype | 0.1.0 | This version | Aim |
|---|--:|--:|--:|--:|--:|
| `valley` | 45 | 1.08, 1.20, 1.03 | 0.77, 0.69, 0.70 | **0.75, 0.85, 0.82** | 0.6 |
| `survivors` | 30 | 42.5 | 0.98, 1.05, 0.95 | **1.13, 2.9, 4.9** | 0.9 |
| `moving-flood` | 45 | | 63 | **12.0, 9.8** | 3 |
| `storm` | 150 | | 75 | **16.1, 12.9, 13.1** | 3 |
| `rolling-reboot` | 45 | | 29 | **4.1** | 3 |
| `ambush` | 45 | | 7.3 | **12.9** | 3 |
| `sniper` | 45 | | 2.2 | **5.3** | 1.5 |
| `foresight` | 45 | | | 2.1 | 3 |
| `siege` | 45 | | | **15.1** | 10 |
| `succession`, which replaces every node | 70 | | | 2.4 | 3 |

**This version is about five to seven times as quick as 0.1.0 in a flood, but slower in `valley`, `survivors`, `ambush` and `sniper`.** The figures depend heavily on the processors: [with AVX-512](#on-quicker-machines), nearly the same code kept a flood at about 3 s.

| One node in `valley` | First prototype | 0.1.0 | This version | Roofline |
|---|--:|--:|--:|--:|
| Median wait, ms | 717 to 743 | 415 to 431 | 454 to 457 | 15 to 75 |
| Processor time, ms/s | 112 to 113 | 87 to 89 | 98 to 99 | 26 to 65 |
| Sent, kB/s | 505 to 511 | 430 to 431 | 393 to 405 | 176 |
| Written, kB/s | 441 to 442 | 579 to 582 | 507 to 518 | 196 |
| Most memory, MB | 37 to 38 | 40 to 43 | 45 to 47 | |

The roofline is by arithmetic. It counts three hops and a sync for each reading, one check of its signature with AVX-512 or with no vector code, 75 bytes on the wire, and 98 on the disk.

In `rolling-reboot` the last node caught up in 7 s, against 65 in 0.1.0. In `succession` the log paused for up to **1.5 s**, against an aim of 1.
With the 4,000 light followers of `followers`, a reading was saved in **1.3 s** and reached its gate in 2.9 s, at p99. Each follower took 13 kbit/s, and a node 99 ms/s.

## Throughput

`benchmarks/rates ROW` repeats a row on 32 cores, and `PROGRAM` names another version. Rows marked IFMA ran on an idle Intel Xeon with AVX-512 IFMA. The rest ran on an AMD EPYC without it, whose host withheld some processor time in two runs of three.
Each cell has every run, and misses are bold. "Never" means that over 1% of the readings were unsaved 2 s after the 5 s that were measured. A starred figure is from an earlier series on other machines.
[The journal](../decisions/throughput.md#each-miss-and-its-cause) says what is known of each miss.

| Row | Measure | 0.1.0 | This version | Roofline | Aim |
|---|---|---|---|--:|--:|
| `steady`, IFMA | Four nodes of two cores, offered 200,000 readings a second: thousands saved | 15.5\*, its cap | 214, 205, 207 | 400 | 200 |
| | Their p99, s | | **3.6, never, never** | | 1 |
| | At 160,000 | | 0.99, **2.3, never** | | |
| | At 130,000 | | 0.81, 0.74, 0.93 | | |
| `steady` | At 130,000; 0.1.0 at 15,000, by `json` | 0.08, 0.06, 0.06 | **never, never, 2.6** | | |
| `portable` | At 50,000, with no vector code for signatures and SHA-2 | over its cap | 0.62, 0.72, 0.47 | 82,000/s | 1 |
| `thin` | At 8,000 on 10 Mbit/s with 10% loss | 3,000/s at most\* | 1.6, 2.6, 1.6 | 15,000/s | 3 |
| `gauges` | 40,000 gauges that start at once, on 16 nodes and eight cores | fails\* | **1.02, 3.4**, 0.18 | | 1 |
| `outage` | Seconds to save ten minutes' backlog, on 50 Mbit/s with 15% loss | 105\* | **11.1** | | 10 |
| `thin-outage` | The same on 10 Mbit/s | about 1,200\* | 24.4 | | 45 |
| `one-gauge --pack` | Seconds for one gauge's 100,000 readings | | 1.93, **2.04**, 1.89 | | 2 |
| `one-gauge` | The same unpacked, which is the default | 22\* | **19.7, 19.6, 19.6** | | 2 |
| `peers-16` | [The highest rate](../../benchmarks/peers/README.md#the-highest-rates), over Simplex's | 0.15 | **1.0 at best** | | 2 |
| `peers-64` | The same at 64 nodes | 0.8 | **1.3** | | 2 |
| `cost --seconds 25` | One node of 100, at 2,000 a second and 15% loss: kB/s sent | 408, 403, 404 | **370, 371, 372** | 176 | 280 |
| | kB/s written | 555, 558, 554 | **430, 418**, 380 | 196 | 400 |
| | CPU, ms/s | 101, 99, 88 | **113, 114, 103** | 26 with IFMA | half |
| | p99, s | 0.39, 0.37, 0.36 | 0.39, 0.37, 0.36 | | no worse |
| `crowd`, IFMA | p99 of 700 nodes on one machine, s; 0.1.0 with 400 | 0.72 | 2.32, **3.06**, 1.84 | | 3 |
| | With `--nodes 1000` | | **3.18** | | 3 |

In `steady`, `portable` and `gauges`, each reading is signed alone and each receipt verified. The gauges of `thin`, `cost`, `crowd` and both outages pack the readings that have waited.
`thin`, `one-gauge` and the outages are of a slightly earlier build, and shared their machine.

The higher rates need more memory, so `steady` and `portable` set `limits.memory_mb` to 400. A node held 34 MB at 2,000 readings a second, up to 77 at 50,000, and up to 159 at 200,000. With 40,000 gauges it held up to 146.

## Overload

`benchmarks/overload` offers four real nodes a surge of 4 s from 4,000 uneven gauges, which sign each reading alone. These are the readings saved a second, from the surge's start until its backlog's end, in three runs on an idle AMD EPYC without AVX-512.

| Offered to one shared core | Saved | Offered to links of 3 Mbit/s | Saved |
|--:|--:|--:|--:|
| 10,000 | 9,500 to 9,600 | 2,500 | 1,640 to 1,810 |
| 15,000 | 11,500 to 14,400 | 3,500 | 1,850 to 2,020 |
| 40,000 | 12,500 to 19,100 | 8,000 | 1,950 to 2,100 |
| 160,000 | 16,200 to 18,000 | 30,000 | 2,140 to 2,460 |

The largest surge kept at least 93% of each run's best rate. Waits were under 3 s again within 0.8 s of every backlog's end. On full links, little is saved in a large surge's first 2 to 4 s.
