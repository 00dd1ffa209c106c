# N12. A long log that had lost both checkpoints could never start

Status: fixed.

## How it showed

With small volumes and both checkpoints deleted, every start failed with "Too many open files". At the full rate that would be so after 50 days under the usual limit of 1,024, and after 400 under the systemd unit.

## The cause

A log that is salvaged must be synced before a checkpoint counts on it. One job did that, and a job holds all its files open: two for each volume.

## The fix

All volumes but the last are synced one at a time. The last goes with the checkpoint, which also syncs the folder.

## The test

`a_log_of_many_volumes_opens_without_its_checkpoints` opens 60 volumes on a disk that allows 64 open files. It is the first case too, and it failed with the fix taken out.

## Attempts to break it

A second reader (a model) looked, by reading, for other ways to hold many files, and for a checkpoint that is written before its volumes are durable. The salvage reads through a cache of 32 files, and the order of the syncs is as before.
Mending pieces of over a hundred volumes between two checkpoints would still put them all in one job. If that ever failed, the node would stop once, and start again.

## What it cost

Nothing.
