# Streams: readings outside the slots

## The question

A reading travels in its author's vertex, so it stops whenever the rounds do. Autobahn and Raptr spread data all the time, and order only its names. We know those two from summaries.
Would that bring floods and lying authors within 3 s? We built it on `8bd0aed1`. **It was not kept.** It mends no missed scenario, is slower in calm, and has more rules.

The commit "Keep the trials of vacant lanes and of streams" has the patch under `experiments/trials`. Start at its `streams.rs`.

## The design

- **Carriers** are the authors, those just dismissed, and three reserves that are drawn publicly for each eight rounds. A node offers a reading to an author, and to a reserve if no batch brings it in time.
- Once in each round's period, a carrier signs a **batch** of readings, and spreads it as shards. Nodes check and journal a batch as it comes.
- A carrier polls a secret **panel** of 16 peers, and takes a batch to be spread once 60% of those that answer hold it.
- A vertex holds no readings. It **names** up to 48 spread batches, and a node echoes it once it has checked and synced them all.
- If a batch goes unnamed, a node asks a **jury** of 14 peers whether they hold it. If most do twice, it votes against all authors. If most do not, the readings are carried again.
- Three more rules punish authors that name late, mute carriers that repeat known readings, and end old terms when reserves keep having to step in.

In a **hybrid** (`TW_OWN=1`), an author makes a batch with each vertex and names it at once. Others name that batch only if the slot is skipped.

Votes, edges, anchors, seals and the log's format stay as they are. A vertex's digest fixes its batches, and a certified vertex's batches are on more than f correct disks. So panels and juries bear only on time.
Progress was only argued. The swarm ran 255 seeds with the old liars and broke no safety promise, but seed 249 stalled for 34 s, which was not traced.

## The figures

Cells give each seed's p99 in seconds. Each program met liars that were written against it. The new ones park readings in batches that only the authors get, lie on panels, pad, and name late.

| Real nodes and their gauges on five cores, 83 to 97% busy | Unchanged | Streams | Hybrid |
|---|--:|--:|--:|
| Calm, 20 nodes | 0.32 | 0.82 | 0.32 |
| A flood, 30 nodes | 10.2, 6.4, 4.1 | 7.4, 5.4, 5.7 | 8.6, 11.4, 5.7 |
| `ambush`, 25 nodes | 4.1, 5.5 | 9.1, 7.8 | 10.1, 7.9 |

Bytes were the same within 2%. Over all runs, the unchanged program's seven floods took 4.1 to 14.6 s, with a median of 8.2. Eleven floods of streams, in several builds, took 5.4 to 9.5 s, with a median of 7.5.

| Simulated | Cores a node | Unchanged | Streams | Hybrid |
|---|--:|--:|--:|--:|
| Calm, 132 nodes | 0.18 | 0.35 | 0.58 | 0.40 |
| A bare quorum, 130 | 0.18 | 0.58, 0.71 | 0.89, 1.32 | 0.67, 0.74 |
| A flood, 132 | 0.18 | 11.3, 9.3 | 11.6, 14.2 | |
| The same | 0.23 | 6.7, 2.7 | 3.4, 3.6 | 4.2, 2.7 |
| `ambush`, 130 | 0.18 | 3.4, 2.6 | 6.8, 3.4 | 4.7, 4.8 |
| `siege`, 130 | 0.18 | 8.5, 6.9 | 8.1, 6.4 | |
| `sniper`, 130 | 0.18 | 6.2, 6.9 | 6.0, 5.4 | 6.9, 7.4 |
| A split, 48 | 0.25 | 5.5 | 5.5 | |
| `thin-surge`, 16 | 1 | 1.9, 1.7, 1.9 | 2.1, 3.4, 4.5 | 2.7, 4.6, 5.3 |
| `thin-strikes`, 13 | 1 | 2.8, 2.6, 4.8 | 3.4, 3.5, 2.9 | 5.7, 3.4, 2.6 |
| `hamlet` | 1 | 1.7, 1.7, 1.6 | 2.1, 2.7, 2.7 | 1.8, 1.8, 2.1 |

Streams shorten the wrong part of the wait. Of the unchanged `siege`'s tail of 7 to 8.6 s, offers and spreading took 0.5 s and dismissals 3.2 s, and 2.9 to 4.1 s passed before any correct node had the reading.
The loss in the real `ambush` was not traced. Without parking and late names it still took 9.4 and 8.5 s.

Pleas, grievances, copies to all authors and moves between crowded lanes would go, but more would come. The protocol grew from 14,776 to 15,115 lines of code, with the trial's switches, and from 249 to 259 tuning constants.
Up to 19 lying carriers could make a node hold about 55 MB. The trial also left holes: nothing limits tiny batches or the size of named ones, and liars escape the limit of 1.5 MB/s.

## Wrong guesses

- **That a flood's work is mostly done twice.** Among 48 nodes, the unchanged program verified 5,991 readings a second, and streams 5,964.
- **That timers could then ignore the load.** Votes queue behind batches, and with a wide window rounds took over a second.
- **That data would flow through a stall.** A split stops the data too, and the far side then asks for it, at a quarter more bytes.
- **That the rules against censors could go.** With no rule that ends old terms, liars kept every lane for a whole run.
- **That one more stage is cheap.** It cost 0.13 s at the simulated median, and 0.29 s on full cores.

## Not tried

Nothing ran above 132 simulated or 30 real nodes. Secret reserves, a sniper that aims at reserves, carriers that are never authors, epochs, backlogs and long runs were not tried, and the unit tests and the model checker were not ported.
The unchanged program has had far more tuning than the trial had.
