# Vacant lanes, masked readies and guests

## The question

A round waits for all five lanes, so one bad author delays every reading. Could a round go on with whichever lanes are well? We built three such designs on `8bd0aed1`,
and tried an eager hedge beside them. **None was kept.** None holds 3 s in every scenario, none removes a rule, and together they add about 560 lines.

The commit "Keep the trials of vacant lanes and of streams" has the patch and its model checker under `experiments/trials`. The patch's `knobs.rs` lists the switches.

## The designs

**Vacancy.** A dismissed author has no successor at first. Nodes echo nil in its lane, in the same statement as their other echoes, so an empty lane costs no certificate.
The lanes reopen in turn, one every 3 s, and those that are held share the round's room. Pleas end all terms.

**Masked readies.** Two retries after a round's first certificate, a node readies nil in every lane that is still open, and votes against those authors.
The trial signs the lanes of a slow round singly. That stands in for an aggregate of mixed votes, and costs more than one would.

**Guests.** Only a lane whose elected author has failed within 2 s goes vacant. While two or more are vacant, each round elects a guest for a single slot, and every node offers
the guest all that no vertex carries. Nodes vote to end the guest's term as soon as its vertex is certified, so striking it afterwards gains nothing.

**Hedges.** The eager one asks 1, 3 and 9 helpers, after 600, 300 and 300 ms, and helpers hold no copy. The mild one asks two after 600 ms and three 400 ms later, and helpers still hold copies.

## Safety

No design changes a rule for echoes, readies, edges, order or seals. A model tried every way for three correct nodes and a liar to vote in two lanes over three generations,
and found vacancies and masked readies safe in all 107,155 DAGs. It found a fork for each of five shortcuts:

- dropping a slot on a timeout certificate alone, with no nil echoes;
- skipping a slot that a quorum has masked out;
- justifying an omission by any quorum of readies;
- justifying it by f + 1 that mask the slot out;
- readying again when a late certificate comes.

Progress was only argued. Guests passed 238 seeds of the swarm, and no finished run broke a safety promise or left a reading unsaved.

## The figures

A cell is the median p99 in seconds of two or three runs, or of one if starred. The rules were chosen on other seeds.

| Simulated | Unchanged | Vacancy | Masked | Mild hedge | Guests |
|---|--:|--:|--:|--:|--:|
| `sniper`, 130 nodes on shared cores | 3.5 | 2.2 | 7.6* | | 2.2 |
| `siege`, the same | 3.7 | 8.2 | 7.6* | | 3.1 |
| `ambush`, the same with 4,000 gauges | 6.0 | 2.7 | | 4.1 | 4.3, with the mild hedge |
| `siege` for 60 s, 64 nodes | 5.2 | | | | 3.5 |
| `hamlet` | 1.6 | 1.7 | 2.9 | 1.7 | 1.6 |
| `satellite-three` | 2.9 | 3.1 | 7.5 | 2.7 | 2.8 |
| `thin-strikes` | 2.6 | 2.6 | 5.6 | 2.6 | 4.4 |
| `in-turn` | 2.3 | 2.5 | 2.2 | 2.3 | 2.2 |
| `rip` | 4.7 | 3.9 | 3.6 | 5.0 | 4.6 |

| 25 or 31 real nodes on four cores, 1,000 gauges | Unchanged | Vacancy | Masked | Mild hedge | Guests |
|---|--:|--:|--:|--:|--:|
| `survivors` | 0.7* | 0.7* | 2.2* | | 0.8* |
| `sniper` | 3.6 | 4.2 | 5.1* | | 2.2 |
| `siege` | 3.8 | 5.8 | | | 4.9 |
| `ambush` | 2.7 | 2.8 | 4.6* | 2.3 | 2.7 |

The runs were short, and vary widely: the unchanged `siege` took 3.7 to 5.9 s on real nodes. Those nodes confirmed neither vacancy's gain under the sniper nor the guests' in `siege`.
Guests are the only design that beat the real sniper, on 18% fewer bytes, and they lose in `siege` and on thin links.

The eager hedge took simulated `ambush` at full load from 4.5 to 9.9 s. Letting a second plea end all old terms took it from 4.7 to 3.1 s on four seeds, but gained little on real nodes with a quarter of the load.
With the mild hedge too, two runs took 2.5 and 5.4 s, and with guests besides 2.6 and 8.1 s.

## Wrong guesses

- **That elections make the tail.** In `in-turn`, a strike cost a timeout of 0.8 s and two certificates, and the election with its first vertex only 0.4 s.
- **That one held lane is enough.** Its author is then a leader. A lone liar that carried six readings in seven gave 3.9 s in `siege`. One that carried none gave 8.2 s, and 6.5 s with guests behind it.
- **That vacancy won `ambush`.** Ending all terms at once, with no vacancy, gave 3.0 s on the same seeds.
- **That the wait before a masked ready can be short.** Liars finish their own certificate with half the correct nodes, while a correct lane needs the slowest. So they had both correct authors dismissed within half a second, and 20 terms ended in 7 s.
- **That masked readies only lack cheap certificates.** With work that takes no time, 64 nodes still took 2.9 s against 2.0 under `worst`, and 3.2 against 2.8 under the sniper.
- **That a copy is cheap.** Every helper offers its copy to the same few authors, which probably sank the eager hedge. Real nodes with 1,000 gauges did not show that. Nodes that offered to all authors after 300 ms took simulated `siege` from 4.1 to 5.6 s.

The trial also found that the drill's real sniper struck half as often as planned, since its request for a status waited for a roll call. The table's runs skip the roll call, and the drill has since been mended.

## Not tried

Nothing ran above 130 simulated or 31 real nodes. Mixed aggregates, weak edges, radio gauges, long outages and memory were not tried, and the test suite was not run.
Tickets in sealed vertices were not built, since a lone liar could leave them out, and a sniper could read them before their holders write.
