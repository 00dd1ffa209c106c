# Liars and laggards could set log time back while every clock was right

Status: fixed under protocol 2. The first fix was undone, and came back with that protocol.

## How it showed

An independent review of the design showed it with a test on one real machine. Of seven nodes, two lie and two are cut off for 70 s. The others sign a tick for round 12 at noon. The laggards are then shown the seal of round 8, and sign a tick for it 70 s later.
The liars complete both certificates, and log the second before the first. That began a new era, in which the rules forget each gauge's calm.

## The cause

A tick for a later round with a far earlier time was taken for proof that the clocks had gone back. But a node signs a tick when it learns of a seal, however old, and two majorities need share no correct node.

## The fix

Such a tick now only puts the time in doubt. The mark notes that round in its hint, which only nodes read, and later marks repeat it until the time moves. An era takes a second such tick, for that round or a later one.
A correct signer of that one had seen a seal which was made after the log's time began, so its clock has truly gone back.

| Weighed | Why not |
|---|---|
| An era takes a quorum's ticks | A quorum and a majority may share only liars |
| A node signs no tick for an old seal | One that was cut off cannot know a seal's age |
| A new kind of vote that names the time it undoes | It is as safe, but changes the messages between nodes, and so needs a change of protocol |

## The test

`liars_and_laggards_cannot_begin_an_era_while_every_clock_is_right` is the reviewer's, and failed before. It also withholds a second tick, and checks that a true step back still begins an era.

## Why it was undone at first

The fix, `b4a20462`, passed that test, but changed how a head is derived with no change of protocol. We had thought that a warning in the changelog would do.
An independent test then set the clocks back around an upgrade. A valley with two old and two new nodes stopped. Nodes that lost power just after an era began, and came back upgraded, either stuck or **forked the log** with no liar.
That is worse than the bug. The rule must begin at an epoch's edge, with a new protocol.

## How it came back

The rule now goes by the protocol in the roster, which every node of an epoch and every replay of its journal reads alike. `under_protocol_1_one_tick_begins_an_era_and_no_mark_has_a_doubt` holds the old rule fast.

Until now a release spoke one protocol, and handed the node to another program for any other. Kept so, nobody could have had any other fix of this release without a signed change, and a valley with no authority never.
So this release speaks both. The messages are the same, so old and new nodes work together under protocol 1.

## What it costs

After clocks are set back, the era begins one tick later. Liars can cause one needless mark for each step of the time. A valley of an earlier release keeps the bug until its authority sets protocol 2.
