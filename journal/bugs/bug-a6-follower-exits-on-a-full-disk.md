# A6. The follower exits at the alert if its disk is full

Status: fixed.

## How it showed

At `01c2cc0`, with a full disk, the first alert ended the follower. So no state, no line and no MQTT document told of the flood, and it would not start again.
Two followers that shared an `--alerts` folder both exited at the first alert.

## The cause

Every error of a write ended the follower. Two followers used the same name for a document's draft.

## The fix

A document whose file cannot be written still gets its line and goes to the broker. It then waits in a second outbox, which is in the bookmark and is rationed like the first, until its file is written.
A bookmark or a state file that cannot be written is reported and tried again, and a full disk does not stop the start. A bookmark that cannot be kept at a stop gives the exit code 1. Each document's draft has a random name.

## The test

In `cli/mishaps.rs`, `a_disk_that_takes_no_document_and_no_bookmark_stops_no_state` fails with the program of `01c2cc0`. These two fail with the first form of the fix:
`documents_reach_the_broker_while_their_folder_is_away_and_the_folder_after_a_restart`, and `a_follower_starts_on_a_full_disk_and_tells_the_broker_and_fails_at_its_stop`, which checks the exit code too.

The first cases were run again, on a full tmpfs and with two followers in one folder, through nine changes of the level. With `01c2cc0` the follower on the full disk exited, and so did one of the two.
With the fix all three said `alert`, all ten documents were written once there was room, and `verify` passed all of them in both folders.

## Attempts to break it

The first form tried the file again until it was written. A second reader (a model) showed that no document reached MQTT meanwhile, and that a start on a full disk was still refused. By reading, a state file on that disk still
ended the follower, and two followers could still write into one draft.

## What it cost

The bookmark's second format, and a second fetch of the receipts for each file that had to wait. A kill in the middle of a write can leave a draft behind.
A follower whose standard output cannot be written still stops with an error, as it is meant to: `docs/alerts.md` says to export from another follower than the gate's.
