# What a dismissal costs on full machines

On 1,000 real nodes with a fifth of a core each, `survivors` had stalled for 4.4 s and `ambush` took 13 s at p99. We had every node print each vote, ticket, vertex and certificate, and grouped the lines by event.
Commit `dae76300` has that trace, and most of the trials below behind switches. Real traces are of 82 nodes on two of 24 machines, and each real figure is one run.
Simulated figures are the median p99 in seconds, with the worst in brackets.

## What the real traces showed

A certificate takes 90 ms in the calm valley. It takes 0.5 to 1.8 s once the quorum is bare and the vertices are large, since it then needs every correct node of the fullest machine. The timers were made for the first figure.

1. **The next term's election split the last term's slots.** An author that is dismissed for censoring or straggling keeps up to five more rounds. Liars show their tickets for the next term at once.
   When a better ticket followed, a node took even the old author's slots for contested, and gave their certificates only the split timeout. In the trace, such slots timed out, split and needed anchors, and the log stood still for 3.7 s. Commit `a90dd714` mends that bug, with two tests. It is not merged yet, since the simulated tests have not all run on it.
2. **Nodes signed three statements where one would do.** In a round with an orphan, they went apart after 130 ms, the time of the quickest recent vote. After two deaths that happened in all three rounds, and each time the first statement found its quorum.
   We tried having a node that has seen nothing of the orphans wait for twice the slowest recent vote.
3. **A living author had 340 to 410 ms, and a dead one 300.** With no liar, one run of `survivors` dismissed two authors as the valley started, and four as the dead came back. A run with a floor of about 600 ms dismissed none.
   The p99 of those runs was 2.0 and 1.17 s, but **that is no measure of the floor:** only in the first did an author die, because two had been replaced before the kill.
4. **Copies fill the lanes that are left.** Just after the deaths, three lanes each wrote a full vertex of 61 kB, since a dismissal has every waiting reading offered to all authors.

With no dismissal at all, a bare quorum's p99 of each second is 0.95 to 1.1 s. So no rule for authors can bring `survivors` to 0.9 s.

### The three cures together gained nothing

With the first three mended, and other changes to gauges and offers, 1,000 real nodes gave:

| | Before | After | What the trace showed |
|---|--:|--:|---|
| `survivors`, with one dead author, on another seed | 3.9 | 3.0 | The dismissal took 0.43 s, and no living author fell. The next certificate took 1.26 s. No earlier vote had been slow, so nodes still went apart after 190 ms. Then three rounds had up to five full vertices, for under 4,000 readings |
| `ambush` | 13.2 | 11.7 | Liars were dismissed with their vertices under way, so seven rounds had a split, and certificates took a second or more. The log stood still for up to 6.6 s |
| `siege` | 11.4 | 11.5 | not traced |

The floor and the later split (`ff8ef6a9`) also failed two tests of piled rounds, so **they are not kept.** What is left to trace is why a bare quorum's first certificate after a kill takes over a second.
To try next: no votes apart for an unseen orphan until the certificate timeout, and no copies after a first dismissal.

## `ambush`

In the simulator, 4.1 to 5.3 s of a tail of 6 to 9 s pass **before any correct node has the reading,** under every rule below. A third of the gauges have a lying node, and hedge slowly while the log is slow.
The rest is full machines: five lying authors repeat each other's entries, which more than doubles each node's bytes.

Once liars lose a lane, they serve a few favourites in time, and leave the rest to ask. Among 400 nodes, four of them so kept their lanes for the whole run, while most nodes signed up to five useless timeout votes a round.

| 199 nodes and 4,000 gauges on five full machines, two seeds | p99 |
|---|--:|
| Before | 9.1 (9.5) |
| The floor, a later split, a tighter limit on stragglers with fewer excuses, and the long wait for a known straggler | 9.0 (9.3) |
| And a vertex that bypassed the relays counts as slow, and copies wait 600 ms | 6.4 (6.9) |
| Before, with quicker hedges in the gauge | 8.3 (8.9) |
| The same, with those rules but for the excuses and the copies | 7.2 (8.3) |
| And two bypasses are enough, and a timeout certificate takes q − f/2 votes | 6.7 (8.5) |

The rule on bypasses (`87694da7`) lets the favourites vote too. **It is not kept.** On 1,000 real nodes it gave 12.6 s against 13.2, with the bug above still there. With the bug mended, on four seeds of 130 nodes:

| | Without the rule | With it | With it, against liars that keep to the relays (`71ba0149`) |
|---|--:|--:|--:|
| `full-ambush` | 3.99 (5.5) | 3.51 (10.2) | 3.25 (3.7) |
| `full-siege` | 4.17 (4.8) | 5.59 (6.6) | 3.85 (5.8) |

In valleys of up to 16, where correct authors bypass far relays, it took `all-far` from 4.7 to 7.4 s.
Fewer excuses for stragglers took `deadly-squall` from 2.3 to 3.4 s. The tighter limit had a far, correct author dismissed in one seed of `far-ouster`.
Five elections in a row then split, and readings waited 11 s. That was an older bug, which one seed in 60 showed without the limit. The far node completes each certificate, so it begins each round first,
and it echoed the liar's early vertex before a better ticket could reach it. It now waits its own round trip for one.

## `sniper`

A lane's cycle under fire is about 130 ms for the election, 150 for the first vertex, 300 for the timeout, 130 for its certificate and 100 for the nil's. The lanes fail out of step, so nearly every round waits for a timeout.

| 199 nodes, as above, two seeds | p99 | Its largest part, ms |
|---|--:|---|
| Before | 4.8 (5.2) | dismissal 3,873 |
| The floor, a later split, and the rules on stragglers and bypasses | 5.8 (6.4) | dismissal 4,680 |
| And under fire no floor on the author timeout, and copies even on full processors | 6.4 (6.6) | dismissal 4,150 |
| Or under fire, three terms in four end after one round | 8.4 (8.6) | dismissal 4,707; offers 1,658 |

Short terms save the timeout, but their authors get no offers in time, since readings avoid a term that is about to end. We did not mend that, as each vertex would still cost a ticket and a timeout certificate.
So small a valley overstates the attack: 1,000 real nodes took 2.06 s under the second row's rules, and 2.0 s before.

## Wrong guesses

- **That a word from an author should buy it one more timeout, and not the long wait.** With half a timeout, `pause-then-death` missed in none of 200 seeds. With a whole one it missed in one of 31. We kept the rule of the oldest slot, which shortens no wait.
- **That this rule had broken `thin-backlog`.** The second copy of a ticket had only dealt seed 71 anew. In it an author falls behind, leaves the rounds, and comes back too often to be dismissed quickly.
  Authors that never leave the rounds, or resign first, cured that seed, but 4 of 199 still missed with resignations. The cause lies before that: on a full link, one node lacks one certified vertex for 4 s. Tickets now go twice only while the link has room, and that cause is open.
- **That a dismissed author should stand last.** It made that seed worse. It may cure the author that answers and writes nothing after a storm, whose 127 seeds passed twice with it and fail without.

## Not built

Heats in place of anchors, and so the end of appeals. A timeout vote that names no round, so that votes add up over time and each node signs once for a term: the traces suggest it most, but nodes would need another way to agree on where the next term starts.
