# Restored folders lost their journals in a move, and in an upgrade

**Found by** an independent test of `48088cfe`. Either way the valley stayed down until it was restored once more.

## A move

`accept-move` refused every folder that `restore node` had made, since a vote gives up the journal until the first start. It now accepts such a folder as it is.

The node's own machine may also have kept the stamp beside its key, which the office never saw. `accept-move` lets the restore outrank the votes on other folders, as it would have there. It still refuses once the node has voted on a copy of this very folder.

## An upgrade

A folder that `8bd0aed1` had restored was taken for one of `init`, since its journal has no batch. It is now told by its entries.

That was the known cause, and mending it was not enough: the journals were still lost, now without a word. The node found its own vote in the closing, which its empty journal lacked, and so took the journal for an old one. `restore/src/migrate.rs` has the journal speak for the restored epoch alone, as a newer restore's does.

## The tests

`a_restore_that_an_earlier_release_has_sealed_starts_with_sound_journals` in `crates/tidewatch/tests/cli/upgrades.rs`, on folders that both releases wrote, and two tests of restored folders in `crates/node/src/stamps/tests.rs`.

## The cost

`accept-move` takes the operator's word for a restored folder even if the node has since voted on an empty one. The stamps hold no round that could tell.
