# A folder that was started with a fast clock outranks later ones

Status: fixed, by [stamps without a clock](../decisions/stamps-without-a-clock.md).

**Found by** an independent test of the nodes, as a lead. We reproduced it on real nodes.

## How it shows

A node starts with its clock a day ahead, and casts no vote. Its folder is renamed, and the node rejoins and votes on an empty one, with a right clock. When the first folder is put back, its journal counts as sound, though it lacks those votes. With a right clock it counts as lost.
The node is then like one whose whole machine was put back: its fence and its peers still guard it.

## The cause

Each start numbers the folder's life by the clock. The witnesses outside the folder learn that number only at a vote, so the later folder gets a lower one.

## What we weighed, and did not build

| Option | Why not |
|---|---|
| Tell the witnesses at each start | A start on the wrong folder would outdate the true one. On many nodes at once, that stops a valley |
| Doubt a folder whose life is in the future | Boards without a battery start with a clock that is behind, so two blackouts could cost all their journals |
| Count starts, with no clock | A folder that was started more often would outrank the one that voted later |
| Have the witnesses also keep the highest life that was ever begun | This should mend it, but changes a stored format |

## The tests

`known_issue_a_folder_that_was_started_with_a_fast_clock_and_set_aside_is_old` shows it, and `a_folder_that_was_started_with_no_vote_and_set_aside_is_old` is its control.
