# A refused row left a gate `clear` at 4 m

**Found by** an independent test of 48088cfe, on four real nodes. The long sorted export was a known issue of that release.

## How it showed

Calm files were followed by a flood under a new `series`, in centimetres, in another time format, or above the declared `range`. The rows were skipped, no gap was signed, and the gate stayed `clear` until the gauge's limit. A new name did get a gap, but an export of over 4 KiB that ended in the former logger's unread rows gave `clear` again.

## The cause

`Decoded::lose` dropped every loss but rain's, so a refused level had a gap only if its check asked for one. The doubt was a local variable of one message. A row in a span that the spool had forgotten had no gap either.

## The fix

The decoder reports every refusal, and `spool/doubt.rs` keeps one stored doubt. See [the decision](../decisions/one-doubt-for-every-refusal.md).

## Test

The three tests of `source/tests/river.rs`, of which the first failed in 173 of its 200 stories. Also `a_forgotten_row_at_the_end_of_an_input_has_a_gap`, and the planted bug `spool-doubt-ends-with-its-message`.

## What it costs, and what is left

Each bad line takes a number for its gap, and a sum is `unknown` for its window afterwards. A logger that keeps writing a bad line is `unknown` until that is declared. A file's forgotten row has a gap only if the file ends in one.
