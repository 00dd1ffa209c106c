# G14. A gauge whose output was not read stopped, and ignored SIGTERM

Status: fixed.

## How it showed

With `--json` into a pipe that nobody read, 50 of 300 lines were stored, and SIGTERM did not end the gauge.

## The cause

It printed on its own thread, so a full pipe held up everything.

## The fix

Each output has a thread and a queue of 4,096 lines (`printer.rs`). A line waits 0.1 s for a place, so a reader that is only slow gets every receipt. After that, lines are left out until the reader has
taken half of the queue. The gauge says so, and gives their count at its end. When its input has ended it waits for its reader, until it is stopped, and exits with 1 if receipts were left out.

## The test

`a_gauge_whose_output_is_not_read_goes_on_and_can_be_stopped` fails without the fix. `a_reader_that_comes_late_gets_every_receipt` guards the honest reader.
With 300 lines into an unread pipe, `01c2cc0` was still running 10 s after SIGTERM. Now all 300 are logged, and it ends in about 2 s.

## Attempts to break it

A second reader (a model) read the printer, found nothing, and ran only the tests above.

A further reader gave it 6,000 good rows and 6,000 bad ones, with both outputs in one pipe. Whether that pipe was unread or closed, all 6,000 were logged, and SIGTERM ended the gauge within 2.1 s, with exit code 1.

## What it cost

A reader that stalls for over 4,096 receipts misses some, which the log still has. The queue holds about 4 MB at most. A stop waits up to 2 s for the output to be read.
