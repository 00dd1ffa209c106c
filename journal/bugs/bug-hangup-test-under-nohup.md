# The demo's test of a hangup failed under `nohup`

**Found by** two runs of the whole CI.

## How it showed

`test_it_leaves_no_process_and_no_file[SIGHUP]` waited 90 s for the demo to end. Its cases for SIGINT and SIGKILL passed. We first suspected recent changes to `apply` and to the data folder's stamps, wrongly.

## The cause

A program inherits the signals that its parent ignores, and `nohup` ignores SIGHUP. So the test's signal never reached the demo. The last release and the newest program behave alike: started plainly, both end at once on SIGHUP. Under `nohup`, both show it in `SigIgn` and run on.

## The fix

The tests start each program with `env --default-signal`, as a terminal would start it. No limit or assertion has changed.

The other option was to have the demo catch SIGHUP. That would pass the test, and end the demo of a user who ran it under `nohup` to keep it.

## What it costs

The browser's tests need GNU coreutils 8.31 or later.

## Test

That test, run under `nohup`, fails without the change and passes with it, on the same program.
