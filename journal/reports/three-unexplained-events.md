# Three unexplained events, tried again

## Seventeen entries that were never seen again

In [a spoiled audit](independent-check.md#after-complaints-and-portions), clients had a seal that was one round longer than the stopped nodes' logs. We repeated that six times on seven real nodes: a kill of all under load, four disks wiped, and the way out of lost journals.
Each time the longest remaining log lacked 52 to 488 readings that had receipts, since a log on disk ends at its last checkpoint. Each time every node served them all afterwards.

So what was seen is usual, and we found no loss. The evidence was spoiled by a second valley with the same keys. A new valley now has a salt, so that cannot happen again.

## A paused node that died

[One report](../bugs/bug-t18-retries-after-a-stall.md#how-it-showed) told of that, and [three runs of another](../bugs/bug-r2-dismissals-pile-up.md) of a frozen process that was gone, with nothing in its log.
We can make just that happen. A shell with job control starts a node, stops it with SIGSTOP, and ends. The node is then gone, with no error in its log, since a stopped job is sent a signal when its shell ends. A node that is not stopped outlives that shell.

That is a fault of the script, and we cannot tell whether it was the one. No node died in the six pauses of the runs above, or in four stalls under load.

## A crash in a run of throughput

That was a trial build with no checker threads, and it is gone. Two overloads with all nodes on one core ended no node.

## Two later events

Two of four nodes were once paused for 32 s, and there was no quorum for 50 s afterwards. The script's shell had ended meanwhile, and eight repeats under `setsid` resumed at once. That fits the paused node above, since a node does not catch SIGHUP.
We read the start, the fence and the judging of a node that is behind. A pause leads into none of their waits of a minute, which take a reboot. The folder was not kept, so this stays a guess.

A wiped node that fetched nothing for a minute fits [declines that used up a fetch's share](../bugs/bug-declines-use-up-a-fetchs-share.md), where one stood still for 53 and 65 s. Its run was not repeated.

## What the harnesses keep

`tidewatch-load` deleted the nodes' messages and data whatever had happened. If a node has ended by itself, it now prints how, and keeps the folder. Its nodes print backtraces.
The audit keeps the folder of a run that fails, and a drill reports a dead node's exit status and last words.
