# Rot that only the archives could mend stayed

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

Three nodes had begun at snapshots, and a byte rotted in the fourth's older log. It answered 503 for those entries for as long as it was watched, beside two sound archives.

## The cause

The protocol mends from peers, and archives were asked only for what lies below a node's own floor.

## The fix

At each look at the archives, a node asks them for its damaged pieces. The store takes one if it has the root that the node noted, or, if that is lost too, if enough archives agree. The protocol then stops asking its peers for it.
To have peers borrow the piece for it was weighed. That would let any peer put a node's archives to work, and fails while the peers are away.

It costs one request to each archive for a damaged piece.

## Test

`drops::a_rotten_piece_that_no_peer_serves_is_mended_from_the_archives` failed on the old program.
