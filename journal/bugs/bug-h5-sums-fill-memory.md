# H5: liars took a node of 1,000 to 158 MB with sums of votes

Status: fixed.

## How it showed

Each of 333 liars opened five statements, and each added a true sum of its own vote to all 1,665. Nobody was banned. It took 118 MB of traffic, and a round that stayed open meanwhile.

## The cause

Only the peer that opened a statement was charged for it, and every sender's sum was kept, each with a bitmap of the whole valley.

## The fix

A peer may have sums held for 64 statements that this node has not voted for.

## The test

`liars_cannot_take_a_node_of_a_thousand_past_128_mb_with_sums` is the first reproduction. It fails with the planted bug `memory-sums-not-counted`.

## Attempts to break it

By reading, single votes are taken only from the node's own group, so they cannot stand in for sums. Statements that the node has voted for are not counted, but there are a few hundred of those even in a pile of rounds.
Liars cannot use up a correct aggregator's 64, since it sends sums only for what it or most of its group has signed. A refused sum is repeated, and is taken once the node has voted.

A second reader (a model) had 333 liars send unverified sums, single votes, and both votes and sums, for statements of 16 lanes, and in one run let old statements expire and opened new ones. In 40 s each, the node held 13 MB at most.
Sums for the statements of a pile that the node has voted for were not tried.

## What it cost

A set of senders for each open statement.
