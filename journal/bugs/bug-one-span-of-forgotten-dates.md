# The spool refused rows that it had never had

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. With a full memory, a logger's clock was reset to 2000, and 1,001 of its 1,210 rows were dropped, a flood among them. On a full disk, a download with its newest row first lost five to eight hours.

## The cause

All forgotten dates were one span. It grew over whatever lay between two forgotten rows, and the earliest dates went first, which under a reset clock are the newest rows.

## The fix

Forgotten dates are up to 16 spans, which are joined only where no row is due between them. Beyond that the nearest are joined, but last those beside a span that has just grown, since rows may be coming there. The quarter of the pages that were stored last is never forgotten.

A correction that is taken back is named, and has a gap signed if it is the newest row.

## What it costs

Up to 256 bytes of the head. A clock that is reset twice to the same dates, weeks apart on a full spool, still meets forgotten times. Its rows are then refused behind a gap.

## The test

`no_new_row_is_lost_to_a_memory_that_is_full` resets the clock and turns downloads round at random. `a_correction_that_is_taken_back_is_named_and_puts_the_newest_row_in_doubt` has the other case.
