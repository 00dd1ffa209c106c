# Why did two fault tests turn red with the new wire, and could the system be mended?

The new wire dealt the simulator's seeds anew. Seed 37 of `far-ouster` then took 4.5 s, and seed 1 of `captives`, cut to 6 s, took 3.5 s. Both tests were made expected failures, though neither was wrong.
Any small change of timing would have turned them green again, and mended nothing. So each was traced first, and each cure was judged on many seeds. All figures are simulated, and none of this ran on real nodes.

## Neither was shown to be a regression

A miss is a p99 of over 3 s until a reading is saved.

| Program | `far-ouster`, seeds 1 to 1,000 | `captives`, seeds 1 to 100 | Its median p99 |
|---|---|---|--:|
| The release `8bd0aed1` | 1 miss, of 8.5 s | It has no sites | |
| `ead3df92`, before the new wire | Not run | 28 misses | 2.46 s |
| `fa25e972` | 4 misses, of 3.7 to 4.2 s | 4 misses, of 3.1 to 4.5 s | 1.84 s |
| With both cures | None | None in the first 48 seeds | 1.45 s |

One against four in a thousand is too few to tell apart. The median p99 of `far-ouster` is 1.14 s in all three programs. The other 52 seeds of `captives` were not run with the cure, for want of processors.

## A far node echoed authors who had just been dismissed

The quorum needs a node that is 150 ms away. In seed 37:

1. That node echoed round 11 only after 0.8 s. The near nodes timed out on every lane a moment before its echo came, and with the liar's votes that dismissed two authors.
2. The far node made the certificate itself, so it began round 14 first, and echoed its own vertex there. It was one of the dismissed. A guard holds echoes back after a slow round, but it judged by this node's own timeout of 1.3 s.
3. The others echoed its successor. That split took 1.3 s to time out, since the one slow certificate had lengthened the wait, and it cost all three authors.
4. The liar won a lane, and wrote vertices that no correct node echoed. Its dismissal needed the far node, which waited 1.3 s for repairs.

| Cure | Seed 37 | Seed 190 | Seed 490 | Behind a satellite, 120 seeds of 15 s |
|---|--:|--:|--:|--:|
| None | 3.7 s | 3.8 s | 4.0 s | 34 misses |
| A far node joins a timeout that over f peers have voted for | 2.5 s | 3.8 s | | 34 |
| After a late echo, it holds back the round that builds on that one, for its round trip | 1.9 s | 1.7 s | 4.5 s | 34 |
| It holds back every later round that begins in that time (taken) | 1.3 s | 1.7 s | 1.5 s | Not run |

Seed 190 was not looked at until the second cure had mended it. Seed 490 showed that a dismissal also changes the authors of the two rounds after the first. Seeds 501 to 1,000 were run only after the choice, and their one miss is gone too.
The hold costs little, since the near nodes' vertices take that round trip to come anyway. **Steps 1, 3 and 4 are not mended,** and nor is the valley with a satellite.

## A lone node gave its vote to liars twice

The quorum needs three nodes whose sites the liars own. A site's voters alone carry for it, but only once the liars' last votes have left the latest certificates. The miss lies in those first rounds.
In seed 1, a lone node got a lying author's vertex 0.4 s after the rest. Its vote then had to fail twice at home before it went abroad, and late replies had stretched each attempt to 0.28 s.
The certificate came 0.6 s after that vote, just as the valley had timed out on four correct authors. Liars won two of those lanes.
The earlier note that many lanes change their authors had named the effect, and not the cause.

Such a node can tell sooner: shards come to it from abroad, and its own site passes on nothing for 0.3 s.

| When a node is so shunned | Seed 1 |
|---|--:|
| Nothing changes | 3.5 s |
| It asks other sites for vertices at once | 1.7 s |
| Its votes go abroad from their first attempt (taken) | 1.4 s |
| Both | 1.4 s |

**The first form took correct nodes for shunned.** In a flooded valley with sites of two, it acted 1,300 times, which an expected failure showed by passing. It now acts only in a site with more nodes than a vote has first aggregators. In seed 1 of `captives` it acts at the three lone nodes, and at no other.
Sending every late vote abroad was not tried, since [spending more when late](flooded-backhauls.md#why-it-was-not-kept) had made a full backhaul three times slower.
**The cure is for liars that fall silent.** A second reader (a model) noted that shards count before they are checked, so one junk shard every 0.3 s from a liar at home undoes it, and such liars cost what they did.
A liar abroad can also have nodes send their first votes abroad during a stall, as their third attempts do anyway.

The trials and their trace are commit `aa6e4b73`, in which the variable `X` picks the cures.

## Replayed stamps

These were not mended. To book no more losses than the time allows does not help, since an old number then hides the true ones until they too look like a gap. The clock in a stamp wraps every 65 s, so a stranger can time a replay to fit it.
A whole cure needs a wider stamp, which changes the wire and every seed. The fault now has an expected failure.
