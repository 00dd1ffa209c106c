# `audit` failed a sound node that dropped history meanwhile

**Found by** an independent test of the archives, on four real nodes.

## How it showed

`audit north node-0/data` said "entries 0 to 511 are damaged". A second audit passed.

## The cause

It reads each folder's checkpoint first, and its entries perhaps hours later. It took for granted that a running node only adds.

## The fix

After a failure it reads the checkpoint again. If the first bad piece is now below the floor, it checks the folder from there, against the seal that it began with. A node removes nothing until its checkpoint has the new floor, so true damage is not excused.
If the floor has passed that seal too, the whole audit begins again. To do so after every drop would be simpler, but a long audit would then never end. A lock was ruled out, since an audit must not hold a node up.

It costs one more read of the checkpoint after a failure.

## Test

`drops::an_audit_passes_a_node_that_drops_history_meanwhile` failed on the old program.
