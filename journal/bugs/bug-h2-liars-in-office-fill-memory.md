# H2: liars in office took a node to 300 MB

Status: fixed.

## How it showed

While one correct node is down, liars can echo and sign nothing else, so rounds close and no seal comes. They can also take every lane. Real machines against scripted liars then held 311 MB with decoys that claimed a false base,
and 168 MB with valid vertices that had the most parity. A restart loaded it all again. These figures are the protocol's heap, without the store and the allocator.

## The cause

The bound on unsealed entries trusted the base that an author claimed. Every vertex was kept with all its shards, whether or not it was certified. And a quick pace gave each of 64 rounds the room of 200 ms.

## The fix

A first fix ignored uncertified vertices with entries far past the node's own seal, and freed parity after six rounds. It left 76 and 89 MB. A review then broke it, and added the rest:

- Only 20 rounds past the seal have full vertices, and the later ones get the least size of a full one. Authors keep to that, and a node takes a larger vertex only once it is certified. No rule of validity has changed.
- Six rounds on, a closed slot keeps one vertex: the certified one, or else the one that the node echoed. This is done again whenever the DAG changes, so it also covers vertices that come late.
- A newer slot with more than two vertices keeps only that one and its present author's.
- A start loads only the vertices that a vote or a certificate names, the node's own, and the first in a slot that has no such vertex.

## The test

All are in `plots.rs` of the hostile tests, and the new ones allow 80 MB.

| The liars | With the first fix | Now |
|---|--:|--:|
| write the largest vertices with the most parity | 90 MB | 43 MB |
| show decoys with a false base | 76 MB | 17 MB |
| show a full decoy beside each full vertex | 94 MB, at 30 rounds of 67 | 59 MB |
| let a node return to their pile | 93 MB | 48 MB |
| stand in every election, five of sixteen | 110 MB, and 156 MB after a restart, with the first two points above | 30 MB, and 25 MB |
| let no seal form, while correct authors carry stolen keys' readings | not run | 61 MB |

The test of the false base had stopped reaching its pile, since the decoys were denounced, and passed at 9 MB. Its attacker now drops those messages, and it asserts the pile.
The first fix's change to repair had no test, and now has `repair_from_a_vertex_without_its_parity_starts_anywhere`. The planted bugs named `memory-…` take each part out.

## Attempts to break it

The table's last four rows were such attempts. Three tests guard the other side: correct authors are not dismissed for their size, an echoed vertex stays while its slot may be certified elsewhere, and the winner of a crowded election
is echoed and outlives a power cut. The swarm also ran with one full round, and with vertices freed as early as can be, and 4,621 seeds passed. So did 360 seeds of the fuzzer of liars.

Four real processes, with 40 stolen keys, a liar that signs no seal and a node away for 12 s, held 85 MB at most before the last two points, against 92 MB at `01c2cc0`. No liar of the drills writes decoys or the most parity, so those attacks
were not run on real processes.

A second reader (a model) found one bug that came in with the freeing. A whole vertex may wait a quarter of a pace for its signatures to be checked. If two better candidates showed headers in that time, its shards were freed, and it still went on to the DAG.
A certified vertex of another round could then confirm its author, and the node echoed a vertex that it could serve to nobody. By reading, liars who brought that about at every correct node that echoed would stop the log until one of those restarted.
Waiting vertices are now freed with the rest. `a_vertex_that_is_freed_before_its_check_is_echoed_only_once_it_can_be_served` fails without that.
A third reader saw it fail so, and found no fault in that mend by reading: a waiting vertex is freed by the same rule, and in the same call, as its shards.

The second reader also tried these, and found nothing:

- A build that checked, at about one step in eight, that the node holds each vertex which it echoed and may need, and can serve all that it holds. It ran 2,305 seeds of a scheduler that drops and holds messages by link and kind, with blackouts and stalled checkpoints,
  and 1,553 of the swarm. In 963 and 1,302 of those, vertices were freed as early as can be. The scheduler's 617 seeds from before the mend did not find the bug above.
- Six piles of 30 to 50 rounds, written with the new rules on size and on freeing turned off, then a blackout, and a start with the rules on. A start refuses no vertex for its size, and all six went on.
  Five took about 2 s. In one a node had missed ten rounds of full vertices, and the valley took 13.5 s, exactly as with the rules left off. That is [R3](bug-r3-slow-repair-after-a-blackout.md).

Both older tests are as strict as they were. With the limit on size and all freeing taken out, `a_false_base_…` fails at 118 MB, and `a_liar_in_office_…` at 154 MB. To drop the headers only helps the attacker.
The second test's pile stops at 29 rounds because the fix refuses its vertices, so it still guards against the first bug, and the plots with a liar that adapts guard the rest.

## What it cost

At a pace under 200 ms, a valley whose seals are more than 20 rounds late writes small vertices until they catch up. A vertex that was freed and is then certified must be repaired. A start decodes the journal twice.
