# Far nodes that no quorum needed kept the log stopped after a lossy spell

**Open.** The fix below is only in [a patch](../decisions/passing-over-a-site.patch), since two long simulations had not ended on a loaded machine when it was due. Its simulated tests are expected failures until then.

**Found by** an independent test of [the cure for a stuck quorum](../decisions/who-the-quorum-needs.md), which had caused it.

## How it showed

Three nodes of ten were a second away, and for 15 s all links lost 70%. The log then took up to 18 s to resume, where `48088cfe` took 2 to 5 s.

## The cause

A spell in which all links are slow did not count as a stuck quorum, but one in which all are lossy did, since the replies that arrive are prompt. Every node then counted as absent, so the timers followed the far nodes, as far as the spell's slow votes seemed to justify. Those timers kept the votes slow.

## The fix

A stall does not count while the stamps of every peer show more loss than the promises allow for. A full link spares the peers on the node's own side, so it still counts.

| Simulated, the wait after the spell | Median | Worst | Over 5 s |
|---|---|---|---|
| `48088cfe`, 31 seeds | 2.1 s | 9.9 s | 2 |
| Before, 31 seeds | 8.0 s | 15.2 s | 25 |
| Every peer has lost 35 of its last 64 stamps, 8 seeds | 7.6 s | 11.8 s | 5 |
| 27 of 64, 8 seeds | 6.3 s | 11.7 s | 4 |
| **20 of 64,** 31 seeds | 2.5 s | 11.4 s | 3 |

We first guessed that the higher limits would do, since 70% is 45 of 64. They probably take too long to reach, because a stalled valley sends few stamps. Five real drills waited 2.7, 3.4, 1.4, 7.8 and 4.1 s, against 17.9, 12.9, 3.3, 9.5 and 9.5 s.

## The tests

`far_nodes_that_no_quorum_needs_do_not_prolong_a_lossy_spell` holds the usual wait. With the patch, about one run in ten still takes over 5 s, and we have not traced why.

## The cost

If all links lose 40% and the quorum comes to need a few nodes behind a full one, it notices later. Three seeds stopped for 19, 19 and 7 s, against 8, 10 and 6 s. At 30% they were within 0.2 s, and at 20% the same.
