# An author who splits a large valley

**Replaced by [complaints](complaints.md).**

This is the story of two cures that failed. [The one that worked](complaints.md) came later.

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
| That, with the haste of small valleys in place of the shorter lapse | 1.2, 2.1, 0.9, 1.1, 1.2 | no: it adds work [when machines are full](collapse-on-full-machines.md) |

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

| | Seed 1 | Seed 2 | Seed 3 | A node sends |
|---|--:|--:|--:|--:|
| Neither change (`468adc9`; seed 3 at `a9f3e38`) | 2.4 s | 4.7 s | 22 s | 1.9 MB/s |
| `6845ec2`: less history, early dismissal, more repeats | 1.8 s | 15.5 s | not run | 1.3 MB/s |
| `abde902`: less history alone | 3.6 s | 3.7 s | 10.5 s | 1.3 MB/s |

**We took the early dismissal back** after seed 2, where one stall led to the next for 45 s. Another model had predicted from the code that on
full machines correct slots would be left behind too, and their authors dismissed. But seed 3 then did the same without it. There we watched
a node: 29 dismissals in 27 s, with nodes at half as much CPU again as usual. So the cascade is older than our change, and we do not know
that the change made it likelier.

**We took the cap on history back too.** With it, 250 returning nodes took 34 s to catch up, not 11, and all three seeds still missed. Seed 3
without the cap ran only after that decision, and suggests that the cap did help.

One run each cannot rank these. The same seed meets other liars from one run to the next, and one cascade decides the p99. **None of the three
keeps the promise on these machines.** The simulator, whose nodes share no cores, shows no cascade. We knew that from
[the last collapse](collapse-on-full-machines.md), and still tuned against it.

## What we did not try

Longer shifts would hand lanes to liars less often. They would also have changed which authors the failed run meets, and so hidden
whether anything was mended. Giving up a dismissed author's slots *without* blaming earlier adds no dismissals, and is worth measuring. But the cascade comes first:
a round that has gone wrong should cost no more work than one that has not.
