# Liars and laggards could set log time back while every clock was right

Status: open. A fix was built, and undone.

## How it showed

An independent review of the design showed it with a test on one real machine. Of seven nodes, two lie and two are cut off for 70 s. The others sign a tick for round 12 at noon. The laggards are then shown the seal of round 8, and sign a tick for it 70 s later.
The liars complete both certificates, and log the second before the first. That began a new era, in which the rules forget each gauge's calm.

## The cause

A tick for a later round with a far earlier time was taken for proof that the clocks had gone back. But a node signs a tick when it learns of a seal, however old, and two majorities need share no correct node.

## The fix that we tried

Such a tick now only puts the time in doubt. The mark notes that round in its hint, which only nodes read, and later marks repeat it until the time moves. An era takes a second such tick, for that round or a later one.
A correct signer of that one had seen a seal which was made after the log's time began, so its clock has truly gone back.

| Weighed | Why not |
|---|---|
| An era takes a quorum's ticks | A quorum and a majority may share only liars |
| A node signs no tick for an old seal | One that was cut off cannot know a seal's age |
| A new kind of vote that names the time it undoes | It is as safe, but changes the messages between nodes, and so needs a change of protocol |

## The test

`liars_and_laggards_cannot_begin_an_era_while_every_clock_is_right` is the reviewer's, and runs as an expected failure. It also withholds a second tick, and checks that a true step back still begins an era.

## Why it is undone

The fix, `b4a20462`, passed that test, but changed how a head is derived with no change of protocol. We had thought that a warning in the changelog would do.
An independent test then set the clocks back around an upgrade. A valley with two old and two new nodes stopped. Nodes that lost power just after an era began, and came back upgraded, either stuck or **forked the log** with no liar.
That is worse than the bug. The rule must begin at an epoch's edge, with a new protocol.
