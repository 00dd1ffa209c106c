# G8 and K1. A liar used a gap's receipt to have a saved reading signed again

Status: fixed.

## How it showed

It took one liar, a gap that overlaps a saved reading, and that reading handed in again, as an old spool does. The liar answered with the gap's true receipt. `tidewatch gauge` signed
the reading again, so that the log ended as `1, 2, gap 2-3, 2, 3`. `submit --entry` called it refused, and Python raised `NumberTaken`. `SECURITY.md` admitted it.

## The cause

Clients took a gap for proof that none of its numbers has a reading. It proves that only of its last.

## The fix

For any other number, `Reader::confirm` asks the witnesses and takes the receipt with the lowest index, since a number belongs to the first entry that covers it. The gauge, `submit` and Python do so.
Who uses the Rust `Client` directly must call it too, and `Refused::NumberTaken` says so.

## The test

`a_liar_cannot_use_a_gap_to_have_a_saved_reading_signed_again` and `a_gap_that_overlaps_a_saved_reading_does_not_get_it_refused_or_signed_again` are the first reproductions, and fail with `01c2cc0`.
Python's `test_a_liar_cannot_use_a_gap_to_call_a_saved_reading_refused` at first passed without the fix in 2 runs of 9, because its client had left the liar. It now uses a new client, and checks that
the liar was asked first. Without the fix it failed in 10 runs of 10, and with it passed in 6 of 6.

## Attempts to break it

A second reader (a model) went through it and found no hole. Enough witnesses include a correct one. A correct node that is behind either has the first entry that covers the number or gives no receipt,
and a liar has no true receipt with a lower index. The second test also shows that a true refusal still comes.

Another reader ran seven nodes with two liars, 39 readings of which five were saved under a gap, and a correct node that came back from behind as the gauge began. Each reading was logged once
(`two_liars_and_a_node_that_is_behind_have_no_saved_reading_signed_again`). The changed Python test keeps its assertions and adds one.

## What it cost

A refusal inside a gap takes one more round of requests, and waits for as long as too few witnesses answer. A gauge makes one such round at a time.
