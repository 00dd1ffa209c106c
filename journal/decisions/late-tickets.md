# A ticket that comes late

Our named scenarios had been tuned against for so long that they said little about a workload that we had not thought of. The swarm
does draw its faults at random, but its limits on time are wide. So we drew some hundreds of small scenarios within the terms of promise 4, simulated
them, sorted them by their longest stall, and traced the worst. They had 7 to 31 nodes, up to 20% loss, liars in half of them, and up to f nodes that were killed,
paused or cut off again and again.

## What the traces showed

Nearly all stalls of two seconds or more had one cause. A better ticket arrived after some nodes had echoed the vertex of a worse one.

- A node that was back after half a second heard of an election, and showed its ticket a tenth of a second after the winner's.
- A node that could hear but not send had won an election in its own eyes. Its ticket came out eight rounds into the term.

The echoes of one round then split. A node signs all lanes together, so the whole round had no certificate. The short wait that we had for this case
applied only in a term's first round, and only at nodes that had already taken the worse ticket for the winner. They were often too few for a timeout certificate.
The others waited out the certificate timeout, 1.1 to 2.4 s, and could not tell which lane was at fault. So they dismissed **all** the authors.

That is worse than slow. We had reasoned that a liar gains nothing by showing its ticket late. But liars hold the best ticket in a third of all
elections, so five elections give them another chance seven times in eight. By this reading, they could have stalled the log again and again. We did not write that liar.

## Options

Each row is 140 scenarios that had not been traced, or 56 others in which the authors are struck every 3 s. A stall is the longest of its run.

| | Mean stall, ms | Runs with one over 1.5 s | Under strikes: mean | Over 1.5 s, of 56 |
|---|--:|--:|--:|--:|
| Before | 711 | 7 | 1,163 | 17 |
| A: the short wait at any time in the term, and restarted nodes let others stand first | 671 | 3 | 1,050 | 10 |
| **A, and a new author's slot times out in half the time** | 660 | 3 | 1,019 | 7 |
| Restarted nodes stand last, and a new author gets two split timeouts, with no other short wait | 665 | 6 | | |
| The choice, and a candidate that hears a worse ticket halves its delay | | | 1,030 | 6 |
| The choice, and such a candidate shows its ticket at once | | | 1,049 | 6 |
| The choice, and the short wait also if the better ticket came during the wait for rivals | | | 989 | 6 |

The fourth row is the simplest, since it needs no memory of who seemed to have won. But a lying author in another lane can hold a round up for two split timeouts without
being dismissed, and could so have every new correct author dismissed until a liar won. Half the certificate timeout is longer than the vertex timeout, which such a liar
must beat. The last three rows are within the noise, and each adds a rule.

With 40 nodes, 20% loss and six kinds of attack, six seeds each, the choice changed little: the geometric mean of the p99 went from 1,650 to 1,647 ms, and runs with a stall over 1.5 s from 12 to 9 of 36.

## Then the cause

A second search had slow links and sudden delays among its faults. In it, a node with a round trip of a second unseated an author that had been writing for five rounds, and
then failed its own first slot. That was the third way in which a late ticket had hurt, so we asked why a late ticket should win at all. It did so that all nodes would
come to one view. But a certified vertex is a better reason to agree, since a quorum has taken its author for the winner. So such a vertex now confirms its author, at every node that holds it.

On 265 scenarios, the mean of the longest stalls fell from 660 to 633 ms, and those over 1.5 s from 8 to 4. Of the three runs whose p99 changed by a quarter or more, all
got better. The earlier cures stay, because a ticket can still come between the first echoes and their certificate.

## What the first search found, and is not mended

Scenarios with 4,000 gauges on links of 10 Mbit/s, whose authors are struck together with a third of the nodes, take 9 to 21 s at p99. The returning nodes ask for so many shards that
the others' links fill. Four cures were tried on five such runs, and each made some of them better and others worse:

| p99, s | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| As it is | 21.0 | 16.1 | 8.9 | 2.7 | 2.4 |
| Repair only one round's slots at a time | 9.8 | 13.5 | 15.6 | 2.2 | 2.8 |
| Ask for twice the missing shards at first, not four times | 30.2 | 5.2 | 15.1 | 3.6 | 2.5 |
| Fetch the log when three rounds behind, not sixteen | 17.5 | 16.3 | 12.3 | 2.2 | 1.3 |
| All three | 23.4 | 7.3 | 18.1 | 2.5 | 2.6 |

Our first guess was that returning nodes make bad relays. Passing them over changed nothing. The usual load takes more than half of such a link once a third of the relays are gone,
so there is little left with which to work off a backlog.
