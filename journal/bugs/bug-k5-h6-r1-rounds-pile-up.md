# K5, H6 and R1: one liar and one dead node piled up rounds

Status: fixed.

## How it showed

One real node of four was down for five minutes, while a liar echoed and signed no seal. Each node's traffic grew from 41 kB/s to 2.5 MB/s, and the valley needed 34 s to resume, where 5 s are promised.

## The cause

Nodes entered rounds whether or not a seal needed them, and repeated their readies in all of them. A returning node learned only six rounds from each probe.

## The fix

The limit is three rounds past the last that may carry entries. Beyond it a node enters a round only if that has a certificate, if one of the last three may fail as an anchor, if a peer has lost its journal, or once the stall has doubled.
It guesses no head for those last three rounds, and dismisses only an author that holds up a round. It sends readies only in the oldest and the newest rounds, and probes quickly when it is far behind.
[The protocol](../../docs/protocol.md#bounds) has the argument. A pause that merely doubled with each round had been tried in vain, and a hard cap stopped 2 of 114 seeds for good.

A review found two holes, and both are mended:

- **Readies went on in rounds that anchors had decided.** The oldest rounds were counted from the last decided one. A liar that readied only the newest three so had 60 rounds of readies repeated for ever, at 250 kB/s.
  That happened in half of eight seeds, and the test had passed by the luck of its own. All of 24 seeds now stay under 115 kB/s.
- **A timeout certificate can give way to a later term's that names an earlier round.** Nodes may have voted nil under the first, so the last rounds needed anchors that nobody entered until the stall had doubled.
  A node now keeps the certificate that names the latest round, shows it with its answers to probes, and takes one from a peer whatever its term.

## The test

`piles.rs` of the executions has one test for each rule. `rounds_do_not_pile_up_while_a_liar_stands_in_for_a_dead_node`, `readies_are_not_repeated_all_through_a_pile_that_anchors_have_decided` and
`a_valley_resumes_after_a_liar_has_let_rounds_pile_up` run whole valleys. Four planted bugs named `pile-…` take parts out. The first reproduction, simulated, resumes in 2.0 s at 47 kB/s. On real processes, before the second mend, it resumed in 2.2 s, at 46 kB/s and 27 MB.

## Attempts to break it

Before the review, the swarm ran 6,000 seeds with a limit of four rounds and no doubling pause, and all passed. The review read each way to a nil vote or a spent head against the limit, and found the two holes above.
With both mends it was run so again, with readies in only one oldest round, and 1,621 usual and 3,000 resting seeds passed.
`sim --swarm --lasting` now draws such outages of up to two minutes, and its first 400 seeds pass. Nothing was run on 1,000 nodes.

A second reader (a model) ran 955 seeds of a scheduler that lets no seal form for 15 to 40 s, and in half of them no vertex be committed, while it drops and holds messages, stalls disks and cuts the power. Then exactly a quorum had to go on alone.
All did, within 12 s. In 457 of them the round that begins when a stall has doubled was taken out, so none of those needed it. 251 more seeds of `--lasting` passed too.

## What it cost

A node that has lost its journal says so in its hello, which is part of version 1 of the wire. Two of the seconds to resume are the returning node's fence.

## What is left

A liar that keeps having the authors dismissed is [R2](bug-r2-dismissals-pile-up.md).
