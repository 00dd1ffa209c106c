# A slow log, or a bad node?

**Replaced by [hedged-requests](hedged-requests.md).**

A sensor whose receipt is overdue could not tell which it had, and so got both wrong. Figures are simulated unless marked, at a pace
of 200 ms as in a valley of 1,000.

## What a trace showed

We traced each request and offer in `bare-quorum.toml`, cut to 61 nodes, 488 sensors and 60 s. A reading is *calm* if the first
round that could have carried it was sealed within 600 ms. Of the slowest 2% of calm readings in six seeds, 99% had first gone to a liar,
and 44% to a `late` one. Bad authors and hot sensors, our other two guesses, hardly showed.

- One stall stretched the sensor's timer past 1.3 s. A node that then held each reading for a second was never late again.
- A liar got two chances, and timely readings by way of *other* nodes cleared its record. Each probe of home brought the sensor back.

Then we cut a valley of 40 correct nodes in two, for 3 s and for 12 s. Sensors sent up to 23 requests for each reading signed. And
since a stall that ends looks like a cure, 15% of them took their own node for a censor, and left it for four minutes.

## The cure: ask the second node

A node's first answer now says how long its rounds are taking to be sealed. Its word about itself is worthless, but a sensor that is
overdue asks other nodes anyway, and they are witnesses.

- **The log is slow.** A node that has served well is excused. Further nodes get only the oldest entry, and are not polled.
- **It is not.** Then a cure can be believed, so a node that has never served is left after one, and a record takes 32 readings to clear.
- **The timer** passes its first guess only on a witness's word, given twice in a row. No node can teach a sensor to put up with it.

A lying witness can cause what used to happen anyway, or excuse a fellow for one reading. The simulator's liars do both.

| | Before | After |
|---|--:|--:|
| The two cuts: requests for each reading | 5.10 | 1.51 |
| offers for each reading | 3.23 | 1.64 |
| requests in the worst 2 s, for 1,180 readings | 27,552 | 3,829 |
| sensors that left home for good | 15% | 0 |
| `bare-quorum`, calm, from 12 s on: p99 at a median of 263 ms | 1,162 | 599 |
| the same with links of 15 to 60 ms, a median of 442 ms, four seeds | 1,309 | 855 |
| offers for each reading in those runs | 1.40 | 1.29 |
| `valley` with those links: p99 in ms, and a node's kB/s | 778, 137 | 787, 137 |
| The scripted lying world: p99 in ms, and requests for each reading | 1,880, 2.47 | 1,742, 2.39 |

The p99 of *all* readings in `bare-quorum` hardly moves in runs this short, since stalls of the log decide it.

With the same change, a node shuns an author that left a reading out for a minute. After 10 s it used to try the censor again.

## What failed

| Tried | Result |
|---|---|
| Witnesses, and a timer that only ignores a single late receipt | Two in a row still stretched it. The calm p99 fell only to 933 ms. |
| Believe the witness with the shortest lag | A liar that says 0 drove sensors from correct homes. Now the middle one counts. |
| Excuse any node, not only one that has served | Where seals are always slow, liars were excused too: the scripted p99 rose to 2.7 s. |
| Hold no trial while the log is slow | In swarm seed 3499 a liar sat on a backlog and was excused, one reading at a time. A failed trial now ends the excuse. |
| Go on polling the witnesses, slowly | Three times the requests in a stall's worst seconds. |

## On full machines

The simulator's HTTP is free, so we overloaded real nodes on six cores: 31 of them, with a surge of 12,000 readings a second for 10 s.
There the cure above made things **worse**, with a p99 of 28.5 s against the old policy's 12.4 s. Sensors sent 2.3 million copies of 152,000
readings, and receipts from the disk took 28% of the processors. The log was quick, and HTTP was slow. So no witness answered before the
receipt came, the timer stayed at its first guess, and no round trip was learned, since each first line already held a receipt.

- Every first line now has the lag, which also marks it as first. A slow first line, or none, counts as a word that things are slow.
- The lag includes how long entries wait for crowded vertices.
- A witness gets one entry until it says that the log is quick. Silence repeats only what is unanswered, and from the second time one entry.
- A client takes all the answers that are waiting before it looks at its timers.
- Hashes and entries go through `const-hex`. Reading hex had been 13% of the client's time.

| Real, one run each | Old policy | Now |
|---|--:|--:|
| That surge: p50 and p99, in s | 4.6, 12.4 | 4.2, 10.3 |
| processor seconds of the clients, the HTTP threads and the disk threads | 93 | 57 |
| 60 nodes, 1,000 sensors, a surge of 6,000 a second: p50 and p99, in s | 2.3, 4.4 | 1.1, 3.3 |
| the same processor seconds | 31 | 23 |

Near the limit, two runs of one build differed by a factor of three, so trust the processor seconds more than the waits. The simulated
figures above stayed within 3%.

## What is left

A sensor at a liar still pays one timer to find out, and again for each liar that it moves to. A liar can hold readings for as long as
the first guess allows, 825 ms at 1,000 nodes, or up to 1.8 s while the log is slow. [It could do worse](slowest-readings.md), as we found later.

Where receipts usually take longer than three quarters of that guess, sensors ask for a witness more often. With links of 30 to 110 ms and a
median of 640 ms, `valley` takes 1.45 requests a reading where it took 1.33, at a p99 of 1,292 ms against 1,271.
