# One damaged segment in one of two archives shut out every empty node

**Found by** an independent test of the store, on real nodes.

## How it showed

An old segment rotted in one archive, which noted that. A node that had lost its disk then stood at "Catching up: 21%" until someone replaced the file, though the other archive was sound.

## The cause

An archive's signed word ends at its first damage. The node skipped to the last snapshot that both words covered, and its peers had long dropped what followed. The refusal saved no copy, since the node had none.

## Options

| Option | Verdict |
|---|---|
| Take the snapshot from the sound archive alone | Retired keys can forge its seal, and nothing proves its first mark |
| Have archives sign a list of their holes | It is a new format, and archives would have to be upgraded first |
| Always let a damaged archive count | Where the peers still hold the damaged stretch, a node that begins before it makes a further copy |
| **Let it count only where no snapshot before the damage would lead on** | Chosen |

## The fix, and its cost

Such an archive must still answer with its key, give the same snapshot as the others, and serve all that the node itself holds. What the node skips stays [in arrears](bug-empty-node-checks-for-hours.md) until the archive is mended, and nothing is dropped meanwhile.
A node still waits if the damage is in that very snapshot, or in entries of which it has a copy, since it would then go by one archive's word. A stuck archive gets one more request at each look of a node that is about to skip.

## Test

`skips::an_empty_node_joins_though_an_archive_has_noted_damage_at_or_below_its_peers_floor` failed on the old program.

An independent test showed that a node which lacks its peers' CA still stayed out, since it took their silence to mean that they had dropped nothing. If too few answer, it now goes by whether its own fetch has stalled. `an_empty_node_joins_beside_old_damage_though_it_cannot_ask_its_peers_what_they_have_dropped` shows that.
