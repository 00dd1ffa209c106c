# The figures of 1.0

The question for 1,000 real nodes is how the final node stands in the whole attack table, beside 0.1.0 and the first version. No smaller valley has two levels of aggregators on such uneven machines.

The node was `4c22696a`, and the others `c020446c` and `4c5dd05`. [The manual](../../docs/performance.md#on-1000-nodes) has every run that ended. Most scenarios were cut short, and their repeated strikes with them.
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
