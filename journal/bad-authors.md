# Making a bad author cheap

Unless a table says otherwise, its figures are simulated by `benchmarks/authors.py`: the median p99 over the seeds in seconds, and the worst in brackets.
Rows that begin with `full-` have 130 nodes on ten shared cores, at the pace of 1,000.

## Censors that hold every lane

On 1,000 real nodes `ambush` took 16 s in its first 45 s. Censors that fill their vertices with the same readings look busy, so a node waited 4 s before its first plea, and
pleas had to go on for 5 s before they cost a lane. The liars relented after 2.5 s of them, and began again.

Any rule that wants proof against all five authors can be starved of it. But one correct author is enough for any reading, so the new rule wants no proof: a second plea within 2 s
ends the oldest term. Liars can plead without cause, and each election gives them a chance of one in three. So no plea ends a term in its first 30 s. That needs no budget that
nodes would have to agree on, allows five changes in a row, and over time gives liars one in 6 s, where they had one in 5 s. No plea counts while the log takes over half of what it could.

| `full-ambush`, three seeds | p99 | The tail's largest parts, ms |
|---|--:|---|
| Before | 5.02 (5.4) | offers 1,444; submit 872; spread 832 |
| The oldest term ends | 3.01 (4.8) | submit 1,075; dismissal 797; anchor 451 |
| All terms that are old enough end together | 3.62 (4.8) | submit 1,247; dismissal 671; anchor 479 |

The vote that ends a term for such a reason used to name a new round in every round, so each node signed it five times a second, and the votes had 200 ms to meet. It now stays the same for three rounds.

## Nonces on a dry day

With 100 resting nodes, a view already reaches 4 s when one round misses its nonce. So new authors must be in office about 2 s after the first round that drops nonces.
These are the greatest ages of a view in seconds, over eight seeds at 20% loss, and a node's kB/s in the honest valley.

| Change, each on top of the last | Five droppers, 400 gates | 33 droppers, 100 gates | No liar | kB/s |
|---|--:|--:|--:|--:|
| None | 6.1 to 7.6 | 4.0 to 5.1 | 3.9 to 4.1 | 16.5 |
| At rest one round is enough to vote, and a plea starts a trial round at once | 3.9 to 5.4 | 4.6 to 6.5 | 3.6 to 5.4 | 36.4 |
| Timers run in a trial and a new term; an author follows the other authors into a round; only an offer that had time to arrive counts | 3.9 to 4.5 | 3.8 to 4.8 | 3.7 to 4.2 | 24.8 |
| From the second retry all authors are asked for a path; a second plea takes two misses | 4.1 to 4.3 | 3.7 to 4.5 | 3.9 to 4.4 | 17.9 |

We had guessed that the time went to the two rounds of evidence, and an earlier trial had cut those with little gain. The traces showed more. A resting valley held all timers for 1.5 s,
those of an election too, so a new author came a whole rest late. And a liar that ignored the plea could keep the trial round waiting as long.
Our first version also had honest nodes plead in most rounds: at 20% loss, a few in a hundred miss a path when they ask one author at a time.
