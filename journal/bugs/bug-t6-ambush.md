# T6. Liars that hold every lane, or play for time, delay readings

Status: partly fixed.

## How it showed

On 1,000 real nodes, `ambush` took 2.8 to 6.8 s at p99, and `lurking-authors` 3.6 s in one run of four. On 22 simulated nodes `ambush` missed in 11 seeds of 20 at `01c2cc0`, and in 2 of 3 at `8bd0aed1`, at up to 4.7 s. At `23824189` none of 31 missed, but longer paths still do.
Single readings wait 14 s. On 13 nodes with cellular delays, `lurk` misses in 3 seeds of 6, at up to 3.9 s.

## The cause

Five censors that all carry the same readings count as crowded, which slows the blame eightfold. Lurking authors each cost a timeout, a dismissal and the wait for an anchor, and one reading can pay for several.

## What was tried

A round was made to count as busy only if it logs as much as all its lanes could. That cut the misses on 22 nodes from 11 of 20 to 3, and the median from 3.0 to 2.5 s. It was not kept: censors with more readings to carry
pass that bar too, and `backlog` on seven nodes, which has no liar, then missed in one seed of nine. [The mend of the gauges' policy](bug-u4-o6-gauges-told-of-a-stall.md) cut the longest wait from 26 to 15 s.

Later, crowded rounds were counted in full at a node whose other readings were mostly logged at once, since an honest backlog delays them all alike. That took six seeds of `small-ambush` from three misses to two, and their median from 3.1 to 2.9 s.
The worst window stayed at 4.4 s, so it was not kept. We did not trace why it gained so little.

[The shorter change of author](bug-t5-long-round-trips.md) does nothing against `lurk`: 8 of 18 seeds miss, against 7. A lurker shows its header, so it gets the longest timeout, and the tail is still its dismissal and the anchor. [The earlier attempts](../decisions/slow-authors.md) stand.

Lurkers in most lanes were never stragglers, since two lanes had to be ahead. [That is mended](bug-t17-liars-on-thin-links.md#the-fix) where nothing excuses a late vertex, and a reading that has outwaited a timeout now goes to every author.
In 18 seeds of `small-lurk`, 9 missed before, with a median p99 of 3.1 s and a worst of 4.6 s, and half of all readings waited 1.4 s. Now 7 miss, with a median p99 of 2.8 s, and half of all readings wait 0.8 s. But the worst seed took 6.8 s, and was not traced. Each dismissal is a new chance for a lurker.
Neither rule applies to full vertices, so they are no defence against `ambush`. A shorter timeout for living authors [was tried and dropped](bug-t17-liars-on-thin-links.md#what-was-tried).

Gauges also [stayed with their lying homes](../decisions/lying-homes.md) once the lag was over 0.9 s. That is mended, but the first readings after a betrayal are still late.

Traces of 1,000 real nodes later showed that most long stalls were no work of the liars alone. Correct authors were dismissed for another lane's fault, a few different echoes cost an anchor, and late replies passed for a shared queue.
[That entry](../decisions/bare-quorum-among-liars.md) has cures that are not in the program, and says why.

## The test

[`small-ambush`](../../scenarios/known-issues/small-ambush.toml), on longer paths, and [`small-lurk`](../../scenarios/known-issues/small-lurk.toml) are expected failures.
