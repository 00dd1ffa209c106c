# How should a valley that is short of processor time slow down?

32 cores held 300 to 350 nodes, and we wanted 700. A pace of 800 ms nearly halves a node's cost, but an operator had to choose it, and it then stayed. Slow seals lengthened the pace to 400 ms at most.

**32 cores without AVX-512 have now held 600 nodes at a p99 of 2.0 s, in one short run. 700 miss, with AVX-512 too.**

## The design

[Earlier trials](../reports/full-machines.md) went by the log's lag, which liars can raise on idle machines. They also answered in proportion, so they let go as soon as the queues were gone.

- **The sign is the kernel's count of the time that the protocol's thread waited for a core.** Time above a share of 35% adds to a level, and time below it takes from it, six times as slowly.
  The level lengthens the rest between steps, the rounds and the timeouts.
- **Nodes do not agree on a pace.** A node that began rounds later than the rest [was dismissed for it](bursts.md). We considered a median of wishes in the probes, of which liars would control one in eleven, and wishes in the vertices, which three lying authors would decide.
  Instead, a starved node only declines to be the first. One author with time to spare keeps the usual pace for all.
- **A round never outgrows its vertices.** It is put off only until readings would fill three quarters of them, or a flood would log less.

## The runs

Each is one run of `one-machine` with seed 1, on an otherwise idle machine of 32 EPYC cores, with the nodes' files in memory. The runs of 19 s end before the scenario's kill. Every reading was saved, and only the promise of time was missed.

| Change, each on top of the last | Commit | Seconds | Nodes | p50, s | p99, s | CPU, ms/s |
|---|---|--:|--:|--:|--:|--:|
| None | `77815a12` | 22 | 500 | 4.3 | 9.3 | 62 |
| Longer rounds and rests | | 22 | 500 | 1.4 | 4.2 | 48 |
| | | 22 | 700 | 16 | 28 | 44 |
| The gauges' keys are prepared at the start | `3ed59264` | 19 | 500 | 1.2 | **1.7** | 44 |
| | | 19 | 600 | 15 | 25 | 49 |
| Longer timeouts too | | 19 | 600 | 1.4 | **2.0** | 44 |
| | | 19 | 700 | 4.2 | 8.6 | 41 |
| A default pace of 160 ms | `0fb07cfa` | 19 | 700 | 14 | 19 | 41 |
| Twice the delay, fuller vertices and a quicker rise (not kept) | | 19 | 700 | 5.4 | 14 | 37 |
| Also twice the rest, and huge pages (not kept) | | 19 | 700 | 4.8 | 9.9 | 37 |
| With AVX-512, on another machine | `7c9f14d8` | 30 | 700 | 2.3 | 5.3 | 37 |
| | | 30 | 1,000 | 3.9 | 8.6 | 29 |

Each commit also has other work, so only rows of one commit differ by one change alone. The first commit's runs had [three small savings](leaner-nodes.md#what-did-not-pay) switched on.
During those of `0fb07cfa` the host withheld some of the cores' time.

**We had left the timeouts alone, and that was wrong.** Without the longer ones, BLS took 14 ms/s at 600 nodes, against 5 with them. We read that as dismissals and elections, though we did not count those.

**The first two seconds decide a run.** The first check under a gauge's key costs about three times a later one, and every node paid that for 4,000 keys at once. At 500 nodes the first second's p99 fell from 4.2 to 1.5 s.

## Why 700 miss

At 600 nodes, without AVX-512, a node's ms a second went to Ed25519 (about 20), BLS (5), the kernel (4), the protocol (3), HTTP (2 to 5), allocating and copying (2), BLAKE3 (2) and SHA-256 (1).
Ed25519 is a cost for each reading, which no pace lowers. 700 nodes have 43 ms each, so nothing is left to work off a bad start.

With AVX-512 the cores were only 83% busy at 700 nodes, so something else holds that valley back. **We have not traced it.** We would look first at the authors' room, which follows a sending rate that long rests may make too low,
and at the gauges' repeated requests in the first seconds.

## What it may cost

A valley that would just have kept up now waits longer. With 32 nodes on crowded cores, [the median](leaner-nodes.md#half-of-010s-processor-time-is-missed) was 0.5 to 0.6 s, against 0.3 in two of three runs of 0.1.0. A slowed node also holds 10 to 15 MB more.

A starved node takes up to four paces longer to vote against a dead author. A stranger who can keep most nodes' cores busy can slow the valley to about a round a second. The simulator never reports a shortage, so its attacks do not cover this mode.

`TMPDIR=/dev/shm benchmarks/cpu.py scenarios/one-machine.toml --nodes 500,600,700 --seconds 19 PROGRAM` repeats the runs.
