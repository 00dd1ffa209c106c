# A restore whose change replaced every restored node never started

**Found by** an independent test of the operator's tools. Every step succeeded, the restored nodes said "left", and the new ones said "Catching up: 0" for good.

## The cause

`restore node` writes the log before the seal of its closing exists, so a node adds that seal at its first start. It did so on the way by which it fetches a log, and a node that has left fetches none. With no seal it could prove no piece to the newcomers.

## The fix

A node that has left takes the closing's seal if its log ends just there. To let it fetch would have been simpler, but peers give a retired key no history. To refuse such a change would have left no way to retire keys that may be in other hands. It costs nothing.

## Test

`restored_nodes::a_restore_can_replace_every_node` failed on the old program.
