# A restore overlooked a running node that held more

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

The nodes had the `[operators]` table of the guide to TLS. All three steps of a restore went through beside a node that held three more flood readings, which were then cut off.

## The cause

The guard asked for `/v1/status`, and took any error for a dead node. That path is refused under `[operators]`, and it can take longer than the guard's 2 s while a quorum is being lost. A missing token or CA had the same effect.
Reading the guard showed one more hole. It allowed every node two more entries, for those that had been restored already. One reading and its mark are two entries too.

## The fix

`restore/survivors.rs` asks for `/v1/roster`, which needs no login and which waits for nothing. A refusal, a fault of TLS or a malformed answer now stops the restore. The two entries are allowed only under a later roster.

To stop for silence too was weighed. But a drowned machine is silent, and that is the very case for a restore, so the operator would learn to wave all nodes through. The command says how many were silent.
A stranger who has inherited a node's address could now block a restore, so `--ignore-node` passes over it.

That fix was incomplete, as a second independent test showed. A survivor that had died before it synced the seal gave its old size, though its journal had the flood and the way out of lost journals brought it back.
Nodes now also give `ordered_size`, which counts the rounds that they can order from their journals. The restore and [the copier](bug-trust-forks-from-an-archive.md) go by the larger size. Such a round may never have been sealed, but no survivor can know that.

## What it costs

Under a private CA, a restore needs `--ca` while any node runs. A silent node costs 5 s at each step, where it cost 2 s.

## Test

`restore_guards::a_restore_stops_for_a_node_with_more_whoever_may_ask_it` and `a_restore_counts_what_a_survivor_has_only_in_its_journal` failed on the old program.
A first form of the second killed the nodes just after a receipt, and passed there, since their syncs were quicker. It now keeps the seal from the survivor.
