# Stalls of a bare quorum

**Partly replaced by [tickets-and-timeouts](tickets-and-timeouts.md).**

## The problem

At `21ff08e`, three of 280,276 seeds saved nothing for 30 s once exactly a quorum was left. Any change to the protocol deals
every seed anew, so mending those three would have proved nothing. We worked on the tail instead: run some thousands of seeds,
trace every vote of the worst, name the cause, and measure again.

| Commit | Seeds | 90% under | 99% under | Worst | 5 s or more |
|---|---|---|---|---|---|
| `db895b9` | 0 to 3,999 | 4.7 s | 8.3 s | 14.5 s | 7.6% |
| `5bae460` | 0 to 3,999 | 3.2 s | 4.8 s | 7.2 s | 0.7% |
| `d13a9af` | 0 to 18,999 | 3.2 s | 4.6 s | 7.8 s | 0.6% |

## What the traces showed

In a bare quorum one nil echo splits a slot. At a round trip of 150 ms, a split cost about 4.5 s of timers, and then waited for an
anchor three rounds on. The long stalls were two or three such generations, each of which made the next.

| Cause | Mechanism | Far seeds with 5 s or more, with that alone |
|---|---|---|
| | none | 117 of 669 |
| A restarted node ran all its timers in slots that the rest had given up long before | It joins more than n − q nil votes at once | 67 |
| Good lanes waited for a bad one, until near nodes gave them up too | In haste, each is signed alone after one retry | 70 |
| Everyone had echoed, differently, and waited for votes that only the dead could cast | The *split* timer | 77 |
| Dead authors in a row cost a timer each | In haste, they are dismissed unheard | 113 |
| A failed round lengthened the next by a quarter of each node's own timer. Nodes entered it 0.5 s apart, and split again. | That term is capped by *silent* | 118; the worst fell from 13.9 s to 12.0 s |
| | all, in their first form | 17 |

Far seeds are those of the first 4,000 with up to 13 nodes, delays that reach 50 ms, and no flood or hot sensor. The last two
mechanisms show little here. We kept them because the traces show their causes, which can repeat without a bound. One more came
later: a successor that had not written still got the long wait of a live author. With that mended, 17 of 1,001 seeds became 12.

The usual scenarios did not suffer. These are single simulated runs of 100 nodes, the first three cut to 45 s:

| Scenario | p99 before, after | Longest stall | kB/s a node |
|---|---|---|---|
| `valley` | 439, 368 ms | 323, 157 ms | 556, 554 |
| `churn` | 811, 608 ms | 392, 176 ms | 584, 581 |
| `bare-quorum` | 1,338, 1,332 ms | 1,104, 977 ms | 1,837, 1,837 |
| `thin-links` | 1,556, 1,335 ms | 638, 447 ms | 477, 470 |

Haste spends votes to save time, which is the wrong trade [when the machines are full](collapse-on-full-machines.md). So it ends at 128 nodes, where
gatherers also stop hearing the whole valley.

## The tail behind the tail

Of 179,967 seeds at `7f4bc1b`, the stalls thinned out by a factor of four or five a second, up to 10 s. Then came four strays, from
11 to 19 s. A stray is another cause, and all four had the same one. Rounds were committing, but one node lacked an old vertex and
did not ask for it. It had fixed the time of its next request just when a storm or a pause had made its round trip 2 to 9 s, and
a request waits up to ten of those. The estimate was right again soon after; the deadline stayed.

Waits for repair and for offers now keep their start, and take their length from the present estimate. This could have stalled a
valley for over a minute, and it was in one seed of 45,000, so no run of a few thousand would have shown it.

## What lost

| Idea | Result |
|---|---|
| In a stall, time slots by the slowest peer, not the median | 140 of the 669 seeds, against 117. Capped at 60 or 100 ms, beside the rest: 57 and 54 of 3,306, against 52. |
| Call a slot split as soon as the nodes in play cannot make a quorum | No better than waiting for a quorum's echoes (17 of 1,001, against 21), and it rests on a guess about who is alive |
| In haste, hold no ready back for a seal | The mean stall fell by 2%, but p99 rose from 1.3 to 2.2 s in `thin-links` and from 1.2 to 2.4 s in `bare-quorum`, in one run each |
| Do not blame the author of a certified slot in a stall | No change |
| Repeat the last few hellos faster | No change |

**Our wrong guess** was the first row. Near nodes do set their timers by each other, and we had blamed the stalls on that. But longer
timers make every split dearer, and most splits came from restarts and from entering rounds out of step. We also expected timers
that the storm had doubled to matter. After it, 5% of 2,918 seeds had a node at twice its timers, and one seed had one at four times.

## What is left

- A restarted quorum spends 2 s behind its fences, and longer asking if links lose packets in bursts.
- Started at eight times their timers, 469 seeds stalled for up to 22 s. Doubling is undone by one step in 10 s, so a storm much longer
  than the swarm's can leave a valley slow to get over its next fault. That is now [partly mended](../bugs/bug-u3-doubled-waits.md).
- Above 128 nodes there is neither haste nor a poll. Of 256 seeds with `--large` at `d13a9af`, 20 stalled for 5 s or more, and the worst for 9.4 s.
