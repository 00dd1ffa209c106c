# Two tests of time passed only because their seeds were lucky

Status: open.

## How it showed

After the journal got its second sync, CI failed on seed 17 of `pause-then-death`, at 3.03 s, and on seed 14 of `full-false-clock`, at 6.4 s.

## What we found

These are the misses in seeds 1 to 400, with their p99 in seconds.

| Scenario | At `d4b3f6de` | With the second sync |
|---|---|---|
| `pause-then-death` | 3.04, 3.15, 3.25, 3.26 | 3.03, 3.15, 3.23, 3.42, 6.56 |
| `full-false-clock` | 3.02, 3.02 | 3.18, 3.52, 3.80, 6.36 |

Both seeds pass with syncs of 0, 0.5, 0.9, 1.1 and 2 ms, and fail only at the default of 1. So the millisecond is not what they lack: any change of timing deals the seeds anew.
The two misses of over 6 s have no match before, and 400 seeds cannot tell whether that is chance. In seed 14 the slowest readings spend 1.6 s in spreading and 1.4 s in a dismissal, on an uplink that overflows. We traced it no further, and tried no cure.

## The tests

Both tests keep their seeds and their limit, as expected failures. Beside each, a ceiling fails if more of its seeds miss, or one misses by more.

An independent review had listed four tests that were declared mended on fewer seeds than they had failed on. They have their first counts again, and the dry day on 16 nodes has its first limit. `thin-backlog` now includes the seeds that failed for that review. All of these pass but `full-false-clock`.
`far-ouster` missed by 4 ms in one seed just before the second sync, so it is lucky too.

Of three limits on a gauge's requests that had been raised, one is met again. The other two are expected failures, at 24 nodes against 19 and 162 requests against 138.

## The ceiling was fitted to its seeds too

Forwarding adds a few pings, which dealt the seeds anew. Seed 11 of `pause-then-death` then took 3.31 s, where the ceiling allowed one miss in 31 seeds, of up to 3.1 s.
On round trips of 300 ms a paused node counts as missing, so a real harm was plausible. These are the p99s of seeds 1 to 150, in milliseconds:

| | Mean | Median | Nine in ten | Worst | Over 3 s |
|---|--:|--:|--:|--:|--:|
| Without forwarding | 2,531 | 2,494 | 2,733 | 3,418 | 4 |
| With it | 2,521 | 2,499 | 2,689 | 3,442 | 3 |

So nothing had become slower, and the old ceiling was one that the old program kept only in its own 31 seeds. The test now has 155 seeds, among them those 31. It allows the same share of misses, and also bounds the mean at 2,570 ms.
It is looser in one respect: a miss may take 3.5 s and not 3.1, which the old program did not keep either. A second reader had it hold every miss to that.

The new deal also took the last miss out of the 127 seeds of an expected failure, that of radio gauges on processors 48 times slower after a pause. The fault is still there. In seeds 1 to 7, with and without forwarding,
one and none miss at 49 times, none at 50, and two and four at 52. So that test now runs at 52, under the same ceiling.
