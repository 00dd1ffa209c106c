# H4: two datagrams from each liar stopped a node's protocol thread for 6.5 s

Status: fixed.

## How it showed

One machine of a valley of 1,000 was sent 533 kB of requests by 333 liars. It read and hashed 1,303 MB in 6.5 s, with its disk in memory.

## The cause

Each request asked for no fragment of one old entry, in a tree that ended in another old piece. That costs two pieces read and hashed, and was charged as 4 kB of the peer's share.

## The fix

All peers share a budget of 250 reads a second, with a burst of 64. Beyond it each peer has one turn in f × 4 ms, so that liars cannot shut a laggard out. The same requests then read 38 MB.

## The test

`two_datagrams_from_each_liar_do_not_hold_the_protocol_up_for_seconds` is the first reproduction. It fails with the planted bug `reads-not-rationed`.

## Attempts to break it

By reading, liars get the budget and their own turns: a burst of about 400 reads, and then 500 a second. At the 0.5 ms that a read took, that is a pause of 0.2 s and a quarter of the thread, and `SECURITY.md` now lists it.
A laggard keeps its turn at every peer, which is 500 pieces a second at 1,000 nodes. The reads that check [an old seal](bug-k9-rival-seal.md) come out of the same budget. Nothing was run on a real disk or on 1,000 processes.

A second reader (a model) kept up about 10,000 requests a second for 5 s, or 33,000 at 1,000 nodes, against one machine with the largest entries and its disk in memory. They were fetches, requests to mend, and old seals with true roots and false signatures,
in valleys of 4, 16, 100 and 1,000. At worst the node read 46 MB a second, and 57 MB at once, and spent a fifth of its time on it. A laggard that asked 50 times in a valley of 1,000 was served 3 to 14 times, against 27 with no liars.

## What it cost

A node serves about 500 pieces a second to f laggards together, and 250 to one.
