# The way out of lost journals forked from what the archives held

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

One node had been off, and the other three lost their disks. The guide said to trust lost journals if any disk was left. After that all nodes were healthy, and 701 readings that two running archives held were gone.
`verify` passed two readings for one number. Nobody had lied.

## The cause

A trusted node goes on from the newest seal that a peer shows it. Archives are no peers, and the guide preferred any disk to any archive.

## Options

| Option | Verdict |
|---|---|
| Only change the guide | One skipped step still forks the log in silence |
| A trusted node asks the archives | The tester's suggestion. But nodes know of archives only under a retention, which is not the default |
| Nodes fetch the missing entries from the archive, and go on | The valley would be back by itself. But an archive lags by 10 s, so the same keys would seal over readings that have receipts. Only a restore rules those out |
| **The copier shows the nodes its seal** | Chosen. A trusted node already stops for signed entries that no peer serves |

## The fix

While no node serves, a copier asks them all how much they hold, every 2 s. If it holds more than any, it says so, and posts its newest seal to `/v1/seals`, or the change of the roster that a node lacks.
A node takes the seal only while it waits among lost journals, and passes it on as any other. The trusted nodes then stop, and their message and the guide lead to a restore.

The copier keeps quiet if some node holds as much as it does. Its seal may reach further than its entries, and would then stop a valley for which it has nothing.
A node that had begun at a snapshot also said "512 of 10 entries (5120%)". It now counts its own log into the total.

## What it costs, and what is left

Such a valley now needs the authority and a restore. In an outage each copier asks each node one question every 2 s.
An archive whose copier is stopped or cut off cannot speak, and to the nodes that is the same as no archive. The guide says to start the copiers first.

## Test

`restore_guards::trusted_nodes_do_not_go_on_from_a_disk_that_holds_less_than_an_archive` failed on the old program.
