# A node never caught up from peers whose disks were slow to read

## How it showed

An independent test gave three real nodes 1 s for each read of a piece, and wiped the fourth. Their disks could have served the log in 33 s. After 60 s it had 0 and 1,024 of 50,000 entries, in two runs.

## The cause

A peer's time for a piece followed the link's round trip, and grew to nine times that at most. An answer from a peer that had been given up on was dropped. So on a quick link every read was done, and done in vain.

## The fix

A fetch has a *slack* for its peers' disks (`sync/fetch/slack.rs`). It doubles, from 0.5 s up to 8 s, each time that a late answer comes after half a second with none in time. It shrinks by up to an eighth with each piece that is served sooner.

A slack for each peer was weighed, but a liar could earn one by answering late, and then hold pieces for that long. To take late fragments from anyone would let a liar spoil the pieces that others are sending.

## The test

`peers_whose_disks_are_slow_come_to_be_waited_for` has reads of 3 s on a link of 2 ms.

## What it costs

Nothing while any peer answers in time. Where none does, a silent peer holds a piece for the slack too.
