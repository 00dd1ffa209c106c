# The way out of lost journals dropped readings that a disk still held

## How it showed

An independent test killed four real nodes. Two lost their disks, one had been down, and the fourth had one bad bit in the oldest sector of its journal. After the documented way out all were healthy, and 1,024 readings with receipts were gone.
The same test took both checkpoints from every node. All then stayed at "4096 of 4138 entries", though their journals held every reading.

## The cause

Damage anywhere gave up the whole journal, and its first file was wiped at once. That is right for votes, where a gap matters. But vertices and seals stand by themselves, and until a checkpoint they are the only copy of the newest readings.

In the second case the log was salvaged up to its last whole piece, which lies between two seals. Rounds can be derived only from a seal on, so every node waited for a peer.

## The fix

A lost journal gives up its whole batches (`journal/remains.rs`). All but their votes go into the new journal, with a record that it is lost, and the old files stay until that is durable.
A batch is taken only where its beginning is certain, since a peer could make the rest of a damaged one look like records.

A salvage now ends at the last seal of the journal that lies within 64 pieces of its end, and the journal derives the rest. Our first try skipped the salvage if the journal reached back to the first round.
The tester's script still failed on it, because a journal counts as lost without its checkpoint as soon as a second segment is prepared.

To refuse trust while whole pieces lie past the newest seal was weighed too. It would have stopped the valley and brought nothing back.

## The tests

`the_way_out_keeps_the_readings_of_a_journal_whose_oldest_sector_has_rotted` and `a_young_valley_that_has_lost_all_its_checkpoints_goes_on_from_its_journals` run real nodes, and fail on the earlier program.

## What it costs, and what is left

A start with a lost journal reads its files once more, and a salvage reads its pieces twice. If the damaged batch held the last copy of a sealed vertex, the trusted nodes stop and say so.
