# A node that had missed a change of the roster fetched one piece at a time

Status: partly fixed.

## How it showed

In an independent test at 20% loss and a round trip of 80 ms, a node that had slept through a change fetched 965 entries a second, against 47,000 without the change. A newcomer never got level with 2,000 readings a second, so a drowned node could not be replaced.

## The cause

A learner asked for fewer pieces at once whenever one took over 0.3 s and a round trip. With loss, each piece needs three or four repeats for its last parts, so all took longer, and the width fell to one.

## The fix

It now goes by the time that half of a piece's parts take. Those come with the first answer unless most are lost, and a queue still delays them. We weighed timing the first part, which a lost request spoils as much and a queue delays less.
Parity would save the repeats, but letters must stay the same in all releases.

The test's node now fetches 8,700 entries a second, in a development build on busy cores.

## The tests

`loss_does_not_pass_for_a_full_link` gets 100 pieces, where it got 25. `a_radio_modem_is_asked_for_few_pieces_at_once` gets 8, as it did.

## What is left

A peer is asked for four pieces at a time, so on lossy links a learner of a small valley is still several times slower than a node with a seat.
