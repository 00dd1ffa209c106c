# K11. Replayed datagrams make a dead node look live

Status: open.

## How it showed

SECURITY.md admits it. Whoever has recorded one datagram of a node can send it again after that node has died. Its receiver then lists the node under `live`, and goes on sending through it.
The count of nodes that are heard from is too high, and so can a margin be that is below 0. `voters` is not misled, since a round's vote counts once. No vote or entry is affected.

## The cause

Datagrams are authenticated, but bear no number or time, and any that opens counts as a sign of life.

## What was tried

Nothing was built. A counter in each datagram would have to survive restarts and lost disks, or be tied to a handshake, and either changes the link layer.

## The test

`known_issue_a_replayed_datagram_is_no_sign_of_life`, which is expected to fail.

## What is left

All of it. For the status alone it would do to count only new votes, and replies to the node's own probes.
