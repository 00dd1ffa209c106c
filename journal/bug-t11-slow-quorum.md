# T11. A quorum that needs a slow disk takes five of its syncs

Status: open.

## How it showed

In `slow-quorum`, two of seven nodes are dead, and one of the rest takes 0.8 s over each sync. Every seed has a p99 of 3.9 to 4.6 s. The file passed only because its limit is 4.8 s.

## The cause

A node syncs before it echoes a vertex, and again before it votes for a seal. Each may have to wait for a sync that is under way, and a reading may wait for its round to begin. Four syncs alone are 3.2 s.

## What was tried

Nothing new. A vote that leaves before its sync could be forgotten in a power cut, which [would risk promises 1 and 2](syncs-before-votes.md).

## The test

`known_issue_a_quorum_that_needs_a_slow_disk_is_timely` runs the first 15 s of the file with a limit of 3 s, and is expected to fail.
