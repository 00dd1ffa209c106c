# H7: stolen sensor keys fill the disks, and faster than the documents said

Status: open.

## How it showed

`SECURITY.md` named 1.5 MB/s. Ten stolen keys logged over 3 MB/s on four real nodes, and 9 MB/s against machines on a network in memory. Full disks stop all nodes at about the same time.

## The cause

Nothing rations a sensor, since a gauge with a backlog must be able to drain it. And a vertex has the room of 200 ms at any quicker pace, because slow links or disks stretch rounds that far. Four nodes on quick links
have rounds of 20 ms, so they can log up to ten times 1.5 MB/s.

## What was tried

No code was changed, and the documents now give the true rate. Room in proportion to the pace would starve a small valley whose rounds are slow. A limit in each author would not bind a lying one. A true cure is a quota for each
sensor, or revoking a key, and both change what the log must take from an honest gauge.

## The test

`known_issue_stolen_keys_fill_the_disks_no_faster_than_the_valley_is_sized_for`.
