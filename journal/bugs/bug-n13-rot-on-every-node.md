# N13. A log was past mending, though every piece survived three times

Status: fixed, by [the last design below](#the-roots-in-a-second-file), which replaced the walk and the joint tries.

## How it showed

Each of four nodes lost its index, and had one bit rotten, each in another piece. That is beyond the fault bound. All four said `healthy`, served none of 39 pieces, and never mended one.

## The cause

A piece was served only with its proof. That needs the hash of the server's own rotten piece, which only its index had. So nobody could mend anybody.

## The fix

After two refusals, a node asks for a damaged piece with `Message::Mend`. A peer answers that with the proof if it can, and otherwise with the entries alone, which their checksum vouches for.
The node takes such entries once f + 1 peers have sent the same, since one of those is correct. Catch-up still takes nothing without a proof.

Without an index a node can find only the pieces before its rotten one. But all the others can find the lowest rotten piece of the valley. Its owner is then whole, and proves the rest.

That still left a piece with f or fewer copies. So each peer's first copy is now also put to the node's own log, in `store/src/log/mend.rs`. If the index has the piece's root, that decides.
If not, the copy's length shows where the next frame starts. The node hashes the copy with its other pieces, up to a node of the tree that it still knows. It always knows the frontier's peaks, which are in its checkpoint.
So a copy is taken only with a Merkle proof of the node's own making, and no number of liars can pass a false one that way. The walk starts at a peer's word, so it writes nothing and reports no damage.

Once a piece has been given up, all requests take a copy without a proof. Peers take turns, and in a valley of nine its one holder could have been among the first two at every try. That was found by reading.

A node that had lost its index and two pieces could still prove a copy of neither, since each proof needs the other's hash. And a holder could not find a piece that lay beyond its own damage.
So the store now remembers the root and the length of each copy. The walk steps over a damaged piece by those lengths, and carries every hash that the copies allow. A piece with no copy yet is reported as damaged, so that one is fetched.
The lowest piece is written once some choice of copies leads to a known hash, which is still a Merkle proof of the node's own making. The sound frames that a walk has found are served to peers, without proof, from memory of their places.
By induction on the pieces, each is then served: its holder has been sent a copy of every damaged piece before it, and so can find it.

## The test

`nodes_that_have_each_lost_their_index_and_a_piece_mend_each_other` does the first case with real nodes and four pieces. It failed with the fix taken out.
In `a_piece_without_a_proof_is_taken_from_more_than_f_peers_and_no_fewer`, f liars agree on true entries in a false order. It catches the planted bug `piece-mended-on-the-word-of-f-peers`.

The former expected failure, `a_piece_is_mended_from_its_last_copy_though_nobody_can_prove_it`, has one more line, which lets the puppet's disk prove a copy. The real proof is in the store's `one_copy_mends_a_piece_if_the_rest_of_the_log_proves_it`.
That rots each piece of three logs, with no index lost, one, or all, and offers two false copies before the true one. It catches the planted bug `piece-mended-on-hearsay`.
`a_piece_that_one_node_holds_and_none_can_prove_is_mended` does it with real nodes.

`two_pieces_without_an_index_are_mended_from_their_last_copies` was the next expected failure, and is unchanged. In `stores_that_hold_each_piece_once_…`, three stores with no index hold up to 11 pieces in three volumes, each piece on one store,
in 12 seeds, half of them with a liar. `nodes_that_have_lost_their_index_and_hold_one_piece_each_…` does it with four real nodes.

## Attempts to break it

In the first case, rerun, each node mended one piece, served all 39, and saved a new reading. 2,000 seeds of the swarm, with 563 cases of rot, passed.

A second reader broke it in two ways, both beyond the fault bound, and both are mended:

- **f + 1 liars could mend a piece falsely though the node's index was intact,** and so overwrite the root that it had noted. That root now outweighs any copies without a proof.
  `a_node_that_has_its_index_takes_no_false_piece_from_any_number_of_peers` failed without that.
- **Copies that were broken off never counted.** If a peer sent a part and declined the rest, another finished it, and the mixture was thrown away. A peer that has begun a copy now keeps its turn until that expires.
  In `a_piece_without_a_proof_is_mended_though_each_copy_is_broken_off` the piece was still damaged after ten minutes without that.

Within the bound it held. In 300 seeds, f liars sent false copies, false parts, true parts, refusals or nothing. No false piece was stored, no correct peer was blamed, and the piece was always mended.
Sixty of them stay as `liars_neither_spoil_nor_stop_the_mending_of_a_piece`. Four real nodes, each without its index and with two rotten pieces, were whole after 7 s under load and 20% loss.
By reading, `Mend` is served from the same allowance as `Fetch`, so it gives a liar no more of a link.

A third reader (a model) took out those two mends, and both tests failed. On 1,500 stores of twelve pieces, with up to 39 flipped bits in the log's files, and a fifth without one index file, the index never ruled out a piece's true entries.

A fourth reader went through the proof of a single copy by reading, and found no way to pass a false one. The hashing that a liar can cause holds up only other mends, and a stop for 10 s at most. It was not timed on a full volume.
The line `can_prove = true` leaves the former expected failure with its assertion, but the puppet's disk then grants the proof, so that test now shows only that the last copy reaches the store.
The store's test and the one with real nodes do the rest, and the three together are as strict. The helper in `cli/rot.rs` rots the same bytes as before for the old test.

A second reader of the joint tries found no fault. By reading, a piece is written on hearsay only once its own root leads to a known hash, and only at a place that the index or the sound frames before it give.
A peer's length only chooses where a frame is looked for. That read is bounded, and the frame's checksum covers its piece's number, so no other piece can pass for it. The forged frame that is named below was not tried either.
A store with no index and all of its 11 pieces rotten was sent 40 false copies of each, of many lengths. It took none, the slowest try took 57 ms in a development build, and the whole test took 20 MB.
The changed helper in `cli/rot.rs` rots the same bytes as before for the old tests, and waits for as many mends as it rotted pieces, so it is as strict.

## What it cost

A new message, in version 1 of the wire. A piece that nobody can prove is fetched f + 1 times. And f + 1 liars, which is beyond the bound, could now put false entries in a piece that has rotted, on a node that has lost its index too. Their proofs would not verify.

To try a copy without an index, a node reads and hashes the rest of that volume, which is up to 1.6 GB, on the thread for mending. A liar can have that done once in each try of a piece.

A false copy of the wrong length has the next piece reported as damaged, until a walk finds it sound or it has been fetched. The place of a frame that is served after a walk rests on a peer's word and the frame's checksum.
So a liar with stolen sensor keys might in theory have a false frame served. That would be one false copy more, on a node that has lost its index. It was not tried.

## What that left

Nothing tells a true copy from a false one until all of a proof's copies are true. So the tries grow as the copies of each piece to the power of the pieces, and a node makes 65,536 at most, from the newest copies.
If all nodes have lost their indexes and several pieces, with f or fewer copies left of each, liars can thus keep those from being mended. That takes 40 liars if a proof needs four such pieces, 256 if it needs two, and one if it needs 18.
A limit is needed, and a higher one would only move these figures. A cure would need the pieces' roots kept in a further place, which can be lost in turn, or signed by a quorum.

## The roots in a second file

The walk, the joint tries and their three limits all worked out again what the node had once known: each piece's place and root. So those 48 bytes are now also written to
`log-N.roots`, which is 0.1% of the log. With either file a node finds its sound pieces, proves them to peers, and judges each copy of a damaged one alone. Liars' copies then multiply nothing.
`mend.rs` went from 194 lines to 39. The file is never synced, so it costs no wait: a cell that passes its checksum is right, since the log never changes, and the scrub writes any other again.

Two other ways were only reasoned about. A hash chain through the frames would let each copy vouch for the one before, but it changes the frames, so old volumes would lack it for ever.
To rank copies by their likeness to the node's own rotten bytes fails when a whole file is gone.

The former expected failure passes unchanged, and so do the other tests of this entry. **One case got worse.** A node that has lost both files needs a peer that can prove the piece, or f + 1 that hold it.
The walk could mend from one copy there, if no liar interfered. That now takes two lost files and rot on the node and on every holder, and [the bytes can be copied by hand](../../docs/storage.md#damage-to-the-log).
An upgraded folder has no second file until the scrub has passed.
