# K10. The margin counts a node that has stopped voting

Status: open.

## How it showed

The documents admit it. A node counts toward the margin for 3 s after its last vote, or for four rounds. In a quiet valley those take 7 s while the status is asked for, 16 s while `/readyz` is, and up to 90 s otherwise.
An operator who stops nodes in turn, and trusts the margin at once, can stop one too many. The valley then waits until one is back, and nothing is lost.

## The cause

A certificate closes as soon as it has a quorum, so one round does not show all who vote. The signers of four rounds are added up, and a resting valley has few rounds.

## What was tried

Nothing was built for the margin itself. Since [K7](bug-k7-ready-in-an-outage.md), asking for the status or the metrics after a rest brings a new round, and shows at once when the quorum is gone.
Counting only that round was weighed: the margin would then read 0 in a sound valley, and ring its alarms. Some delay cannot be avoided, since a silent node may only be slow.

## The test

`known_issue_the_margin_leaves_out_a_peer_that_has_stopped_voting`, which is expected to fail.

## What is left

All of it. A node that is asked after a long rest could call four rounds before it gives a margin.
