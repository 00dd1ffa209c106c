# S3 and M1. A node was `healthy` while it still counted as lost, or before it could vote

Status: fixed.

## How it showed

**S3.** A wiped node gave 200 at `/readyz` for 2 to 5 s while its journal still counted as lost. A script that replaces disks in turn could so lose more journals than the valley can spare, and stop it for good.

**M1.** Any restarted node was `healthy` up to three rounds before it could vote. If the quorum came to need it then, the valley waited 2 s for its fence to lift. The audit pauses two authors as soon as
the two that it killed are healthy, and with those stages repeated its p99 was over 3.2 s in 7 tries of 49.

## The cause

A node serves once its log is sealed up to the height h that its peers gave it. It signs no vote up to h + 3, its fence, and a lost journal is sound only past that. Its condition looked only at whether it served.

## The fix

Such a node is `rejoining`, and `/readyz` is 503, until its fence is sealed or lifted and its journal is sound. It answers clients meanwhile. Its summary says that it serves, that the quorum cannot count on it yet, and to stop no other node.

## The test

`a_node_that_still_counts_as_lost_is_not_ready` and `a_node_that_may_not_vote_yet_serves_and_is_not_ready`. Each failed with its part of the fix taken out.

In the first case of S3, `/readyz` was now 503 for as long as `journal_lost` was 1. For M1, one of four real nodes was restarted, and another paused as soon as the first was ready. A reading then took 1.5 to 2.0 s in four tries
at `01c2cc0`, and 0.04 to 0.13 s in four with the fix. The audit's two stages were not repeated often enough to measure a rate.

## Attempts to break it

A second reader (a model) reviewed the fix of S3. Its summary said "Waiting for a seal that is newer than its start", which was false, and it did not cover a sound journal behind its fence, which is M1.
Every start in the quiet audit waits for `/readyz`, and all ended, on a bare quorum too.

A second reader judged the change to `setting_up.rs`. It waits until each node is `healthy`, fails if one never is, and then counts four as before. It had only assumed that a node which serves is healthy, which was the bug.

## What it cost

A node is `healthy` up to three rounds later, which is up to 5 s in a quiet valley, and a load balancer waits as long. That holds for a new valley's first start too, so a script must wait for `healthy` and not assume it.
