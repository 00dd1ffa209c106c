# An author who splits a large valley

## The problem

The second run of `bare-quorum.toml` on 1,000 real nodes, at `468adc9`, missed the promise: a p99 of 4.7 s. Between faults each
second's p99 was about 2.2 s. The miss came from three moments, at 0, 67 and 87 s, when nothing was saved for 3 to 4 s, twice
followed by a shorter stall. Other runs, with one such moment each, passed at 2.4 and 2.5 s.

In one of those we had watched a node: a lane passed to a liar, whose slots stayed open until they lapsed. We did not watch the
run that failed, and take its stalls for the same. A small valley ends such a split early, since a gatherer [hears all the votes](stalls.md).
In a large one it hears a thirtieth of them. Reading the code showed a second cost. Nodes blamed the author only as the slot lapsed, so the
dismissal raced the round that was waiting for that slot. If it lost, the same author split that round too.

The machines were also 87% busy. Flooding liars kept correct nodes sending 2 MB/s, three times their usual, and long
round trips lengthen every timer.

## What we tried

In the simulator, with 250 nodes, processors four times as slow, and shifts of 12 s so that liars take lanes often. Five seeds of
50 s each, so small differences mean nothing. The variants are in commit `a83f793`.

| Variant | Longest stall of each seed, s | Kept |
|---|---|---|
| As it was | 1.5, 1.9, 1.7, 1.7, 2.6 | |
| Blame at *late*; a slot lapses after 5 retries, not 10 | 1.3, 1.3, 1.1, 1.9, 2.8 | no |
| Blame at *late*; give up a dismissed author's slots | 1.6, 1.2, 1.2, 1.2, 1.5 | at first |
| That, and the shorter lapse | 2.1, 1.5, 1.1, 1.6, 1.6 | no |
| That, with the haste of small valleys in place of the shorter lapse | 1.2, 2.1, 0.9, 1.1, 1.2 | no: it adds work [when machines are full](overload.md) |

All but the first also repeated votes as often as a small valley does. We took a middle course: the pause grew by a retry with
each overdue repeat, where it had doubled.

The dismissal is a certificate, so it reaches everyone, and it takes as long as any other. A shorter timer would have been
too short exactly when the valley is slow.

## The mistake in it

Before trusting five seeds we ran forty, on 130 nodes with only the liars that split votes. Stalls were shorter on the whole,
but the worst waits were longer: 4.7 s against 3.5. The lanes of a round are signed together, so one bad lane keeps the good
ones open until about *late* too. Their correct authors could then be blamed as well, and each successor is a liar one time in three.

So in `6845ec2` a slot counts against its author only when half of its round has closed without it. Over 100 seeds:

| | Mean of the longest stalls | The worst | Mean of the longest waits | The worst |
|---|--:|--:|--:|--:|
| `468adc9` | 1.27 s | 2.8 s | 2.44 s | 4.1 s |
| `6845ec2` | 0.95 s | 1.8 s | 2.22 s | 4.2 s |

The commit before it has a large valley serve history at a fifth of the limit at most. Its laggards have hundreds of peers to ask.

## What real machines said

The p99 of `bare-quorum.toml`, on the same 24 machines, one run each:

| | Seed 1 | Seed 2 | A node sends |
|---|--:|--:|--:|
| `468adc9` | 2.4 s | 4.7 s | 1.9 MB/s |
| `6845ec2`: less history, early dismissal, more repeats | 1.8 s | **15.5 s** | 1.3 MB/s |
| `abde902`: less history alone | SEED1 s | 3.7 s | 1.3 MB/s |

**We took the early dismissal back.** In seed 2, one stall at 80 s led to the next for 45 s, with the nodes at 130 ms of CPU a second
and the machines full. A reviewer had predicted the likely way, from the code alone: on full machines, correct slots are also left
behind by the others, and their authors are dismissed. The extra repeats may have helped it along; we did not part the two.
The simulator could not have shown it, since its nodes share no cores. We knew that from [the last collapse](overload.md), and still trusted it.

The cap on history stays. With it, seed 2's three stalls in mid-run keep nearly all readings under 3 s. **The run still misses,**
by its first four seconds, in which little is saved: probably while the liars that the rota starts with are dismissed one after another.

## What we did not try

Longer shifts would hand lanes to liars less often. They would also have changed which authors the failed run meets, and so hidden
whether anything was mended. Giving up a dismissed author's slots *without* blaming earlier adds no dismissals, and is the next thing to measure.
