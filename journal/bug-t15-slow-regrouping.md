# T15. After a blackout, a bare quorum with laggards takes more than 5 s to resume

Status: open.

## How it showed

On 1,000 real nodes, `regroup` saved its first reading after 5.2 s, against a promised 5, and the backlog in 25 s more, against 15. On seven simulated nodes with a round trip of 400 to 500 ms and 20% loss,
the first reading takes 7.0 s at the median of six seeds, and 9.3 s at worst. With half that round trip it took 4.0 s.

## The cause

The nodes must ask a quorum, [fetch what they lack](bug-t4-needed-laggard.md), wait out their fences and replace the dead authors, one after the other. The large valley's drain is [bound by its processors](bug-t12-too-few-cores.md).

## What was tried

[The earlier attempts](regrouping.md) stand. Nothing new was tried.

## The test

[`far-regroup`](../scenarios/known-issues/far-regroup.toml) is an expected failure. It shows the late resumption, and not the slow drain.
