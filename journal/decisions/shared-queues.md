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

## Where it stands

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
