# K7. `/readyz` said 200 for 25 s of an outage

Status: fixed.

## How it showed

With three nodes of four killed in a quiet valley, the survivor's `/readyz` was 200 for 25 s, where 6 s had been promised. A load balancer went on sending gauges there.
The audit's `says-unwell` had been widened to 26 s to fit, and with `-quiet` its `resumes` skipped any quorum that had no reading in its first second.

## The cause

A valley with nothing to order rests for 20 s, and a rest looks just like an outage. A node counted its 5 s only from the start of a round, and `/readyz` called none.

## The fix

`/readyz`, `/metrics` and `/v1/status` call a round once the last seal is 4 s old. None says healthy on a seal that is 5 s old: it waits for the next, until that round has had 3 s. Calling alone would have given 9 s,
and nothing at all to one who asks seldom.

`says-unwell` demands 6 s again. `resumes` judges every quorum: one that had no reading in its first 2 s must seal a new round within the 5 s, and save its first reading within 3 s.

## The test

`a_node_that_has_rested_is_ready_only_once_a_new_seal_shows_that_the_valley_is_there`, which failed with the wait taken out. The first case now passes its limit of 6 s.
`audit/run -quiet -sensors 400` passed all 19 checks in its one run, on seven nodes and a development build, with 4,244 cases of `says-unwell` and 5 of `resumes`.

## Attempts to break it

The audit asks every node twenty times a second, and the valley still rested between its stages.

A second reader (a model) polled `/readyz` of a quiet valley of four on 100 connections for 20 s. All 126,000 answers were 200. The valley sealed 8 rounds where `01c2cc0` sealed 1, and the node took 4.4 s of processor time against 4.1 s.
By reading, both changed checks of the audit are stricter than before: `says-unwell` allows 20 s less, and `resumes` judges every quorum that it judged before in the same way, and those that it skipped as well.

## What it cost

A quiet valley that is polled seals an empty round every 4 s, and not every 20 s. So the quiet audit no longer sees longer rests than that. After an unwatched rest these three paths take one round to answer,
and up to 3 s at the start of an outage. A round that ends a rest of 2 s or more makes the node `stale` after as little as 3 s, where it had 5.
