# What should nodes do when a link that they share is full?

Ten nodes in two sites shared 500 kbit/s, for 12 readings a second. With a queue of 1 s, [readings waited for a minute](shared-links-in-drills.md), and the link was offered five times what it carried.
A trace showed why. Every timer followed a round trip that is capped at three of the quickest, so that liars cannot stretch it, and the quickest peers were at home. Nodes believed in 60 ms where the quorum took 2 s.
They repeated each vote some twenty times, and dismissed one author after another. The controller asked whether *most* peers were delayed, and four of nine never were.

Figures are simulated p99s with 15% loss, one for each seed. They are from before [the gossip knew the sites](../../docs/mesh.md#sites), unless they say otherwise, and so stand for a roster that names none.

## What each remedy gains by itself

Switches that were always on, or that knew the truth, came before any detector.

| Remedy | Queue of 250 ms | Queue of 1 s | Offered, of 0.5 Mbit/s |
|---|---|---|--:|
| None | 3.1, 2.6, 5.2 s | 53, 61, 60 s | 2.5 |
| The controller cuts its rate when a third of the panel is delayed | 24 s, and two runs did not end | 56 s, and likewise | 2.3 |
| Timers follow the quorum's round trip | 3.1, 3.1, 3.6 s | 8.7, 6.8, 7.4 s | 0.79 |
| That, and no copies that only save time | 2.5, 2.4, 2.5 s | 8.9, 6.1, 4.7 s | 0.56 |
| **That, and rounds 600 ms apart** | 1.7, 1.4, 1.3 s | 2.1, 2.5, 2.6 s | 0.47 |

**We expected the sending rate to be the cure, and it was the worst thing that we tried.** With a working detector and right timers, a cut of the rate took the 1 s queue from 7 s to 82–100 s.
Votes leave at once and count against the rate, so they used all of it, and the shards that they were waiting for expired in the outbox. A rate for shards alone, at three times their mean, was still worse than none: 3.7 to 8.9 s against 2.8 to 3.7.
A round's own cost is nearly all of this traffic, and only fewer rounds lower it. So the throttle makes less to send, and paces nothing.

That is why it stands beside the controller of the node's own link, and does not replace it. They share the probes, and one measure of headroom. Votes go first only on a node's own link. At a backhaul they gain from the queue being kept short.

## Designs that were not built

| Design | Why not |
|---|---|
| A rate for each peer or site | At 1,000 nodes a node sends a far peer a datagram in a second or less often, which can be neither measured nor paced. Five authors decide all that crosses |
| A timestamp in every datagram | It would find a full queue sooner, since nine probes in ten are lost there. It would also have been this release's only change of the wire |
| Slow down when certificates are slow | Slow disks and liars that hold back votes look the same |
| Slow down for a third of the panel | Liars are that many on half of all panels |
| Slow down on loss | A link may lose a fifth when idle, and liars can be silent |

## Telling a queue from what looks like one

More than f nodes must be held up, so one is correct. A site's first reply stands for the site, since a liar cannot answer sooner than light. Three more things looked like a queue, and each was found by a test of something else.

| Looks like a queue | What went wrong | What tells them apart |
|---|---|---|
| f + 1 nodes behind a satellite | Timers followed it, so dead authors were replaced late: 27 seeds of 27 missed 3 s | A path has one delay from its first reply on, and drops nothing |
| The same rule, applied to any two replies in a row | A full queue is steady too. It passed for a path, was never found again, and four seeds of ten took 40 to 68 s | The delay must never have varied, and no probe may have been lost. A delay that jitters is taken for the path's only by sixths |
| Nodes that are paused in turn | Under a sniper the worst seed took 5.7 s, where 3.3 is usual | A paused peer sends nothing else meanwhile |

Two faults were on the other side. Behind two full links a site stopped answering, and its last, short delay stayed in force, so silence now doubles the delay of a place that is held up.
And a survey whose few near replies were lost cut the node's own rate to its least. Ruling that out took the worst of twelve seeds from 16.8 to 4.8 s.

## Where that stood

| Valley | Before | After |
|---|---|---|
| The ten nodes, queue of 1 s, no site named | 53, 61, 60 s | 2.2, 4.1, 5.2, 2.9 s, with a median of 1.1 s |
| The same, with sites named | | 4.0, 4.0, 1.9, 3.1 s, with a median of 0.6 s |
| Ten real nodes behind `tc` at 500 kbit/s and 250 ms, no site named, on a machine seven times overloaded | nothing saved | 3.02 and 2.85 s in two runs, with medians of 1.7 and 1.3 s |
| `thin-backhaul` on real nodes on that machine, with sites named | 4.5 s, and about 60 s with a queue of 1 s | 1.6 s, and 7.0 s with a median of 0.8 s |
| A chain of seven on uplinks of 2 Mbit/s | 6.4, 5.8, 10.8 s | 2.4 to 6.1 s in ten seeds |
| 20 nodes in four sites on 3 Mbit/s with a queue of 1 s, at 1,000 readings a second | | 13 to 18 s, and all saved |

**The aim of 3 s is missed in about half of the seeds when the queue is 1 s.** The late readings come in the first five seconds of load, and again each time the pace has grown back too far.
The queue fills within 2 s, a survey needs a round trip through it, and what is in it by then must still drain. In between, readings take 0.4 to 1 s. Remembering the pace at which the last queue began would cure the repeats, and is not built.

The chain misses because its middle link is full even with no copies: by its counts it needs about 300 kB/s, and has 250. Fewer rounds do not shrink the shards, which are most of that.

A queue of 30 ms is never seen. Those 20 nodes then offer four times what passes, though all is saved in 12 s. Three speakers for each site let liars feign a queue once in a hundred surveys, so there are five.

The source grew by about 450 lines, and lost none.

## One round at a time

The throttle above was then replaced. It had three faults: it saw a queue only once that was full, its pace grew back into the queue, and it never saw a short one.

**The roofline.** Twelve readings a second are 1.2 kB. With three headers, two sums and two certificates a round, and two rounds a second, about 40 kbit/s must cross.
The gossip's copies make a round cost about 20 kB with sites and 35 kB without. So 500 kbit/s carries two or three rounds a second, while twelve readings call for up to twelve.
A queue of 20 ms gave the clue: nodes offered six times the link there, and still saved within 1 s. Loss does little harm. What hurts is the rounds and repeats that pile up in a queue.

These are simulated p99s in seconds, the best and worst of four seeds, for the ten nodes with a queue of 1 s. Each row adds to the last. The trials are the commits "Try stamps on datagrams…" and "Try telling peers of a queue…".

| Change | 500 kbit/s, sites named | not named | 300 kbit/s, named | not named |
|---|---|---|---|---|
| The throttle above | 2.5–6.1 | 3.1–4.1 | 3.0–5.9 | 6.8–13.1 |
| In its place, a round begins only when the last is **sealed** | 2.5–4.7 | 2.2–3.1 | 1.3–6.1 | 5.9–13.4 |
| **Stamps** on ordinary datagrams time the way, and no wide surveys | 1.0–2.8 | 1.1–1.3 | 4.1–5.9 | 2.3–3.0 |
| A paused node holds back its own stamps, so a peer's silence no longer voids one | 0.8–1.3 | 1.0–1.9 | 1.8–3.7 | 2.4–2.8 |
| As it stands: peers tell each other, 100 ms count as a queue, and a round waits 1 s at most | 0.6–0.9 | 1.0–1.3 | 0.7–3.0 | 2.5–4.0 |

Neither of the first two is enough alone. One round at a time needs no rate, so six constants and the regrowth are gone, and a link that is widened is used at once: real nodes saved in 0.06 s while still throttled.

| Also tried | Result |
|---|---|
| Begin a round when the last has closed, and not been sealed | The link stays full: medians of 0.82 against 0.69 s, and 1.84 against 1.55 s |
| Start slowly after a rest, with one round for 600 ms | No clear gain with stamps, and none without |
| Forward certificates to two neighbours, and probe less | A tenth off the median, and nothing off the tail |
| Keep the wide surveys beside the stamps | No clear gain. A survey costs about as much as a round |
| Keep a node from cutting its own rate while it is throttled | No gain |
| Stamps among 60 nodes in four sites on 3 Mbit/s | 8 to 9 s against 19 s, which still misses. They stay off above 48 nodes, where wide surveys give 19 s with either throttle |

In these runs a stamp travelled as the token of a `Clock` reply, in ten bytes, which older nodes ignore. Since the wire changed for other reasons, it is now a message of six to nine bytes.

### Three more faults

| Fault | Cause | Cure, and its own gain |
|---|---|---|
| A queue of 20 to 50 ms was offered six to eight times what it passed | Nothing waits in it | Stamps are numbered. More than half lost from over f peers, while another's arrive, counts as a queue: 3.1 and 4.0 Mbit/s fell to 1.3, at the same p99 |
| The chain on 2 Mbit/s | Its middle node finds all peers slow, so it ran two rounds ahead of the rest. We had blamed the copies of shards alone | A stamp says whether its sender has found a queue, and more than f such are believed: 2.2–7.1 s fell to 1.6–4.3 s in six seeds, and the median from 1.5 to 0.7 s |
| With three of ten nodes behind 300 kbit/s, one death elsewhere **stopped the log for good**, on real nodes too | Three are not more than f, so the other six filled the link with repeats | Nodes that are silent in a stall of 3 s count with those that are held up. The log now stops for 9 to 13 s, and goes on |

The chain's middle link still carries each shard once for each node beyond it, and is nine tenths full. A relay cannot copy a datagram that is encrypted for one receiver, so the cure would be a broadcast that knows the routes. That is no simple rule, and was not built.

### Other networks

These are simulated p99s in seconds, with two to four seeds before and four after. The link has 500 kbit/s and a queue of 1 s, unless the row says otherwise.

| Network | Sites named, before | after | Not named, before | after |
|---|---|---|---|---|
| A queue of 100 ms | 0.8–1.5 | 0.6–0.7 | 1.9–2.7 | 1.1–1.3 |
| A queue of 2 s | 2.8–39 | 0.6–0.9 | 3.4–6.0 | 1.1–1.3 |
| 300 kbit/s and 30 ms | 1.0 | 0.9–1.0 | 1.1–17 | 1.1–1.4 |
| 1 Mbit/s | 0.3 | 0.3 | 2.8–6.0 | 0.7–0.9 |
| Sites of six and four | 3.7–4.9 | 0.8–1.5 | 5.3–7.0 | 1.0–1.1 |
| 12 nodes in three sites | 2.7–3.4 | 0.6–1.4 | 2.2–4.4 | 1.2–1.8 |
| 20 nodes in four sites, on 1 Mbit/s | 4.7–13 | 0.9–1.6 | 8.3–23 | 1.8–2.0 |
| The load starts suddenly | 4.4–4.8 | 0.5–1.0 | 4.9–5.5 | 1.1–1.3 |
| Two nodes die | 4.8–6.1 | 0.7–0.9 | 4.2–11 | 1.0–1.5 |
| A wide link narrows to that under load | 4.1–12 | 0.5–1.3 | 10.5–11 | **4.2–6.7** |

In the last row, five rounds are under way before a stamp can come back, and they take 4 s to drain. Real nodes took 6.5 s there.
Without sites, a load can also be too much for any pace: 16 nodes with 800 readings a second on 5 Mbit/s took 4.5 to 5.6 s in the first trial, and 0.3 s with sites named.

Five of ten real nodes that were paused together, six times, throttled nobody. Nor did three nodes behind a thin link, while the quorum could do without them.

Stamps shift the timing of every seeded run a little, and three tests turned red with that. A liar that held every lane found no author to oust, and a node was still fetching the closing when its only source died.
Both pass now that stamps are not charged to the link. The third bounds a returning site's history, and had also failed without stamps.

With sites named, two seeds in 40 still took 3.1 and 3.5 s on 500 kbit/s. In the one that we traced, four rounds had piled up before the queue was found, and the limit of 1 s then let a further round in each second while those drained.
A round now waits 1 s for each unsealed one, up to three. The worst of the 40 then took 2.8 s, though that build had other changes too. On 300 kbit/s, 8 of 40 still miss, by up to 2.2 s, where 9 did.

### What is wrong with stamps

We had reasoned that old stamps would be told from new ones. That holds for their times, and not for their numbers, which have eight bits. An independent check replayed 200 old datagrams on each of four ways, and all four real nodes took the gaps for losses and throttled.
On a wide link that raised the median from 134–164 ms to 142–172 ms. It is open. Wider numbers, tied to the sender's start, should cure it.

Believing peers also had a cost that the first tests missed. When three paths turn long, the near nodes soon take that for the path and stop throttling, but the far ones had believed them for 30 s. All 27 seeds of `satellite-three` missed with that.

Both pass now that stamps are not charged to the link. The third bounds a returning site's history at 11 MB, and saw 11.7. In six seeds of a like scenario, about 8.5 MB cross as a rule, and 11 to 15 MB did in one seed before and in two after. Why some seeds fetch more has not been traced.

## Hearsay outlived its witnesses

`satellite-three` came to miss in all of 27 seeds, with one round a second. When three paths turned long, the near nodes took that for a queue and told of it, and then found it to be a path and went on.
The far nodes find all their peers slow, so they could only believe it, and stayed throttled for 30 s.

A node that has found a queue now tells of it for as long as it is throttled, and takes that back if it was a path. Hearsay ends 2 s after the last such word.
