# N3. A lost volume was mended at one piece in 2 s, with no receipts meanwhile

Status: fixed.

## How it showed

One node lost both files of a volume of 390 pieces. After 60 s it was `healthy`, had mended 28, knew of no damage, and refused a new reading as `not_ready`.
By reading, a piece that no peer could serve also held up the mending of all others for ever.

## The cause

Without the index, a piece can be found only from the end of the one before. So every read reported the same first piece, and each burst of the scrub found one. New receipts needed the tree's peaks from the index,
though the checkpoint has them. And `Fetch::mend` always took the lowest damaged piece, and never gave it up.

## The fix

Mending a piece checks the next, which is fetched at once. The peaks are put in memory at the start.

After eight refusals in a row, a piece waits until the later ones have had their turns. So does one whose place in the file cannot be told yet. A piece that has partly come gets 256 refusals.

## The test

`mending_a_piece_finds_the_damage_in_the_next` and `new_entries_get_receipts_whatever_has_become_of_the_volumes` in the store, and `a_piece_that_no_peer_can_serve_holds_up_no_other_and_is_not_forgotten` and
`a_piece_that_comes_bit_by_bit_between_refusals_is_mended` with the puppet. Each failed with its part of the fix taken out.

## Attempts to break it

A second reader (a model) reran the first case: all 390 pieces were back within 10 s, and a new reading was saved. That reader went through the edges of volumes, a salvaged checkpoint and the peaks' lifetime in memory, by reading, and found nothing.
The turns are that reader's own addition. Their first form gave up any piece after eight refusals, which threw away the parts that peers on thin links had sent between them. The last test above shows that.

## What it cost

One more read of a piece, on the thread that mends, for each that is mended.

## What is left

`damaged_pieces` counts the pieces that are known to be damaged, so it shows 0 or 1 while a whole volume comes back. `mended_pieces` shows the progress.
