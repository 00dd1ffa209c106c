# A node forgot in a cut that a peer's first roster differed

**Found by** an independent test of [the comparison of first rosters](bug-unsalted-rosters-differ-unseen.md).

## How it showed, and the cause

The status named a peer with another authority. After that peer had been out of reach once, it never did again. The node kept only the peers that had just answered with a difference, so silence counted as agreement. A peer that was down at the first look was never compared either.

## The fix, and its cost

Silence now changes nothing, and a silent peer is asked again. To keep the alarm for ever would have been simpler, but it must end when the peer's file is mended.
A peer that has never answered is asked ever more seldom, down to once in ten minutes. All of this ends with the first change of the roster.

## Test

`other_rosters::a_peer_whose_roster_differs_is_not_forgotten_while_it_is_silent` failed on the old program.
