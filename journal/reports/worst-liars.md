# The worst that liars can do to elected authors

When the rules for dismissal and election were [replaced](../decisions/tickets-and-timeouts.md), `worst` and `next:N` were written afresh by a model that had not
written those rules. **Both still take the p99 past 3 s in the simulator.** The reading also found a deadlock, which is mended.
The present `worst` is that of [the second attack](#the-second-attack-stragglers-and-full-lanes). The sections before it describe the first.

Unless said otherwise, a figure is of one simulated run of 24 or 30 s: 61 nodes, 20 liars that begin after 4 s, 20% loss, a pace of 200 ms, and 800
readings a second. Differences of a few tenths of a second mean nothing. Times are the p50 and the p99, in seconds.

## A vertex that is valid for some nodes only

To save processor time, a node skipped the signature of any entry whose number it had sealed already. So an author could add a forged copy of a reading
that was just being sealed. Nodes that had the seal echoed the vertex. The others found the forgery, and dropped the vertex for good. With the liars' echoes
it would be certified, and from then on no seal could be made without the liars. We did not run the whole attack. An execution shows a node echoing the forgery.

Every signature is now checked. Under `starve` that costs 0.6 ms/s of 31, because an author that pads with sealed entries is dismissed at once.

## Keeping a lane, and slowing every round

A dismissal can do without only f/4 correct nodes. So an author hands its vertex to twice that many *favourites*, and to nobody else. They never complain, and
everyone else must ask them for it. The liars cast no votes, relay nothing, and drop their own gauges' readings. Here they are placed at random.

| Strategy | p50, p99 | Kept |
|---|--:|---|
| The favourites get the vertex at once | 0.70, 2.3 | |
| They get it when 85% of their wait is over | 0.72, 2.5 | Yes |
| And replies to probes are held for three round trips | **1.17, 3.9** | Yes |
| That, with the vertex at 75% | 1.15, 3.9 | |
| That, with a quarter fewer favourites | 1.15, 3.9 | No: no gain, and less margin |
| That, and the liars echo, so that rounds close before most nodes hold the vertex | 0.82, 2.7 | No |
| That, and authors ignore all offers | 0.81, 3.6 | No: it loses them lanes |
| That, and the liars complain of every correct author | 1.16, 4.1 | No: no clear gain |
| That, and they ask the favourites for repairs | 1.08, 4.1 | No: no clear gain |
| That, with `burst`, `overwork` and `false-clock` | 1.04, 4.1 | Yes: 21% more processor time, which real nodes feel |

Each row that begins with "That" adds to the third. We did not trace why late replies to probes cost so much. The time shows under `spread`.

Most of these authors are never dismissed, so the harm lasts as long as a term. The log itself is then only slow. Of a tail of 4.0 s, 2.6 s is `submit`:
the gauges whose own nodes lie wait longer before they try another, because all nodes report a slow log.

## Holding every lane, and censoring behind padding

The first authors are public, so liars can begin in all lanes. An entry counts as waste only if the log has its number already. One whose predecessor is withheld
is never logged, so it can pad any number of vertices, and crowded vertices excused their authors for 64 rounds in place of 8.

| Strategy, with all lanes | p50, p99 | Longest stall |
|---|--:|--:|
| The `worst` that was written against the old rules | 0.27, 1.5 | 0.5 |
| `lurk` | 0.75, 1.0 | 0.6 |
| Favourites, and every reading carried | 0.76, 3.2 | 1.1 |
| Favourites, and no reading carried | 0.75, 4.6 | 4.9 |
| The `worst` of the first attack, on two seeds | 1.8, **12.4** and 7.7, **16.5** | 11.7 and 13.7 |
| The same after the cure below, on the first seed | 1.1, 5.8 | 3.3 |

Our first padding failed. A gauge signs its next reading only after 2 s, and by then the empty vertices had cost the authors their terms. The second filled that gap with
one batch of true readings, and was dismissed early in three runs of four, probably for waste. The third shares all offers among the authors, and changes the batch every three rounds.

**The cure** is that a round counts as crowded only if the log took half a crowded vertex of it. It is partial. Liars in all lanes can still fill their vertices
with true readings and leave a few gauges out for 64 rounds. The second attack does that.

## `next:N`

Successors are secret now, but the log waits for every lane's dismissal, and the collectors of a complaint follow from its hash. The old choice shared its nodes among six
votes. The new one cuts off the authors, and spends all the rest on one complaint, attempt by attempt. These runs last 7 s, with 300 nodes, 60 of them cut off afresh twice a second, and 15% loss.

| | p50, p99 | Longest stall |
|---|--:|--:|
| The old choice | 1.1, 3.1 | 1.5 |
| The new choice | 1.2, 3.9 | 3.2 |
| The same, once the collectors double with each attempt | 1.0, 3.3 | 1.6 |

With 160 nodes and 50 cut off the two were alike, at 5.7 s and 5.2 s, as hardly more than a quorum was left.

## What did not work, or was not tried

- **A ticket held back for 2 s** left the run exactly as it was, so no liar can have shown one in it. By reading, a late ticket gains a liar only the term that it would have won anyway. [That was wrong.](../decisions/late-tickets.md)
- **Hidden certificates** we tried only on paper. A correct node forwards any certificate that is news, so one that is shown to anybody is soon known to all.
- **Liars that strike in turn** as each other's anchors pay a term for each strike, and win only one election in three. Keeping the lane seemed worth more. [It was written later.](../bugs/bug-t17-liars-on-thin-links.md)
- **Complaints split between rounds.** A node complains of its oldest open slot. An author could release its rounds one by one, each to other favourites, so that their repairs add up. This is untried.
- **The yield** was not poisoned. The new vertices travel as repairs, which the yield does not count.

## The second attack: stragglers and full lanes

The rules then changed again. Slow authors are dismissed, only sealed entries are waste, a vertex says whether it is full, and a restarted node
casts votes behind its fence. The first `worst` now lost its lanes within seconds, so a model that had not written those rules attacked them afresh.
**With every lane, the new liars still take the p99 past 3 s in the simulator.** None of this section was run on real nodes.

### What reading found

| Finding | How we know | Outcome |
|---|---|---|
| A ready behind the fence left the node inside a vote for the next speculative head. On an old disk, the node could so vote both ways | An execution | Mended: such readies count for no head |
| Nodes with different timeout certificates differ in their orphans. One then kept back its readies of an anchor, and a bare quorum could seal nothing | An execution of the one node; we did not run the whole stall | Mended: any slot of an ended term may need an anchor |
| Liars in every lane could censor some gauges without end | The runs below | Bounded: an entry that has waited 4 s in a slack log is pleaded |
| A losing ticket with a header cut the wait for the winner's certificate, so liars might rerun an election | Reading. Two runs did not show it clearly | Mended: only a better ticket that comes late cuts the wait |
| A vertex whose base is the round before arrives in time, and cannot be echoed until that seal. It is never a straggler | Reading | Open, and [since run](../bugs/bug-t17-liars-on-thin-links.md). The vertex timeout bounds it |
| Liars that all claim a stall keep a gauge on one helper at a time | The runs below | Open then, and since mended as [U4](../bugs/bug-u4-o6-gauges-told-of-a-stall.md) |

### With some lanes

These runs have 61 nodes, 20 liars that begin after 4 s of 18, 20% loss, a pace of 200 ms and 2,000 readings a second. The liars start in two lanes.
Each row is one run, so a tenth of a second means nothing.

| Strategy | p50 | p99 | p99.9 | Kept |
|---|--:|--:|--:|---|
| The first `worst`, which is dismissed | 0.37 | 2.6 | 3.4 | |
| The favourites get the vertex within the straggler limit, offers wait two rounds, and the liars vote against correct authors | 0.68 | 2.1 | 3.0 | Yes |
| That, without those votes | 0.66 | 2.1 | 3.1 | No: they cost nothing, and may tell when nodes are overworked |
| That, and offers wait one round | 0.60 | 1.9 | 3.0 | No |
| That, and authors ignore offers | 0.57 | 1.8 | 3.0 | No: nodes shun them |
| That, at 90% of the author timeout and not 70% | 0.69 | 2.1 | 3.1 | 80% was kept |
| That, but slow in every round | 0.35 | 2.2 | 3.0 | No: they are dismissed |
| That, and each vertex repeats the last | 0.72 | 2.2 | 3.1 | No: no clear gain |
| That, and all liars tell gauges a lag of 1.1 s | 0.68 | 2.3 | 4.7 | No |
| That, and all tell a lag of a minute | 0.69 | **2.4** | **6.2** | Yes |

Each row that begins with "That" changes the second; the last three also use 80%. The tail is the first few readings of the gauges whose own nodes lie. After those, the p99 of each second is about 1.3 s.
Pleas without cause do bring an election every 5 s, but the turn comes to the liars' lanes too, so we dropped them.

### With every lane

The authors carry six readings in seven, and all of them carry the same ones, so that each vertex is crowded. Each other gauge gets one entry in 27 rounds,
which clears its grievance. The runs last 24 s before the cure, and 30 s after it.

| Strategy | p99, by seed |
|---|--:|
| Before the cure: the first `worst` | 3.8 |
| Favourites, and no censorship | 3.8 |
| Favourites, and one gauge in 17 censored. They lose lanes | 6.9 |
| On time, and one gauge in 17 censored. They lose none, and the wait grows with the run | **14.1** |
| After the cure: the first `worst` | 4.1, 4.4 |
| One gauge in seven, and they relent after 2.5 s of pleas: **the present `worst`** | **5.3, 6.7, 6.0** |
| The same, relenting after 1 s | 5.2, 5.1, 5.6 |
| One gauge in three. All are dismissed within 4 s, probably because the vertices are not crowded | 3.3, 4.2 |

Relenting was meant to keep every lane for good. It does not: the first lane went 10, 12 and 28 s after the liars began, and we did not trace why the pleas go on.
So a longer run will dilute this harm. With the liars placed at random, the present `worst` gives 2.5 s on each of two seeds, and the first 1.9 s.

On three overworked machines of four cores, before the cure, the valley collapsed for a while under either liar, mostly in dismissals: p99s of 32 and 14 s on two
seeds under the new one, and 20 s on the first seed under the old. After the cure the present `worst` still gives 21 and 11 s there.
With 136 nodes on cores of their own, one run of 16 s gave 6.4 s.

We did not try to keep relays from starting the push. It takes half the needed shards from lying relays, which halves the repair too.

### The other lying authors

In one run each, `padding` and `starve` lost both their first lanes for waste within two seconds, and had a p99 of 0.5 s. They now test little but that dismissal.
`late` and `lurk` lost theirs too, and had 1.1 and 1.2 s. By reading, of their four aims only the earlier release to favourites can keep a lane beside two correct authors.

## How long censors in every lane last

Random scenarios showed that plain censors who hold the public first lanes cost 3.4 to 3.7 s before they were gone: 2 s until nodes blamed them, and the rest for the dismissal and the elections.
The 2 s had been chosen for slow links, and applied to all. These are simulated p99s, in seconds, of 16 s with 31 nodes and six seeds for each kind of liar.

| Nodes blame all authors after | `censor` | `worst`, from the start | `slow-quorum`, no liars | `hamlet`, no liars, three seeds |
|---|--:|--:|--:|--:|
| 2 s | 2.4 to 2.7 | 2.0 to 3.5 | 4.0 | 1.8, 2.4, 2.4 |
| 1 s | 1.5 to 1.8 | 1.8 to 2.5 | **5.5** | 2.0, 2.4, 2.5 |
| **The certificate timeout, but 1 to 2 s** | 1.8 to 2.1 | 1.9 to 3.2 | 4.0 | 1.8, 2.4, 2.4 |

A flat second changed 26 of 90 runs without liars, most of them by a hair. We chose the third row, which left the six slow runs that we repeated exactly as they were. Its price is that liars
who answer probes late still get most of their 2 s.
