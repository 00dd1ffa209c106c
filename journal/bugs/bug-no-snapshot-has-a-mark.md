# Where an earlier release had dropped the history of 0.1.0, an empty node waited for weeks

**Found by** an independent test of the operator's tools. [The first fix](bug-drop-before-the-first-mark.md) prevented such drops, and left the valleys that had made one.

## How it showed, and the cause

The archives' last whole segment ended before the log's first mark, so nothing proved its snapshot, and the node refused it. Its peers no longer had index 0. It stood still until the next segment was whole.

## Options

| Option | Verdict |
|---|---|
| Take the snapshot if enough archives agree | Lying archives could give a voter false last numbers |
| Append the archives' pieces to the log | It would be a second way of catching up, beside the protocol's |
| Build a snapshot with a mark from the peers' later entries | A floor lies at a whole piece, which a quiet log may not have reached |
| **Work the states out from the entries, and adopt that snapshot** | Chosen. We had overlooked that the seal proves every entry, and that before the first mark a state is only a last number |

## The fix, and its cost

If the agreed snapshot has no mark, and the peers have dropped what the node lacks, it reads the log up to there from the archives and takes only its own result. The file that carries a snapshot over the restart now ends with a hash, since no mark would show its rot.
It costs one read of the history of 0.1.0, in this case alone. If a segment with a mark comes first, the node takes that.

## Test

`skips::an_empty_node_works_out_the_last_numbers_where_no_snapshot_has_a_mark` failed on the old program. Both archives give the same false number in it.
