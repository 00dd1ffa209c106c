# S6: the way out of lost journals can hang, or fork the log

Status: partly fixed. The rest is in [the fault model](../../docs/storage.md#the-fault-model).

It no longer hangs, and it risks a fork only where the valley cannot go on without the trusted node. That rest cannot be closed, as shown below.

## How it showed

Three disks of four were wiped while the fourth node was a little behind, on a bad link. In 11 of 20 simulated seeds it knew a seal whose entries it lacked. The two nodes with `trust_lost_journal` then stayed in
`catching_up` for ever. A trusted node could also vote twice, and liars could falsely report lost journals. All of that is beyond the fault bound.

## The cause

A new search cuts the remaining nodes' links at random, wipes the other disks, and follows the documented steps. With it and by reading, we found four ways to hang:

1. A seal is known, and every disk that held its entries is gone.
2. A round is certified, and every copy of one of its vertices is gone. The nodes then stayed in `rejoining`.
3. The same for the vertex of a round's anchor. The search found this in seed 88, after a first fix had covered only the first two.
4. The remaining nodes know a seal, and hold its vertices between them, but none holds them all. A node that fetches asks for no vertices, so they waited for each other's logs. Here a safe way on existed.

And the setting was obeyed blindly. A node that had it voted twice even if a quorum of sound peers could have gone on without it, as when the line was left in, or too many nodes were trusted.

A run on real processes showed one more way to fork. The remaining node had learned of seals whose entries it could not get, but it cast no vote, so nothing synced them. After a kill it knew of none, and the valley went on over four receipts.

## The fix

- **Trust is a last resort.** A lost node with the setting asks as any lost node does. If q sound peers answer, it takes the fence that never lifts. Only if they have not, 3 s after q − 1 peers of any kind have, does it trust its journal.
- **A fetch that has brought nothing for 8 s** no longer keeps a node from asking for vertices. That ends the fourth case.
- **A node whose log has been stuck for 1 s syncs the seals** that it learns of.
- **In the other cases the trusted node stops** after 25 s, and says why, and what to do. It changes nothing on its disk, so it goes on at its next start if the missing disk is back.
  The node is not yet serving, and it either has a fetch that brings nothing, or a closed round that it cannot order while a certified vertex or a sealed round's entries are missing.
- The words "Too many journals are lost" now say that the count is the nodes' own word.

## The test

`a_trusted_node_does_not_wait_for_ever_for_entries_that_nobody_has` and `a_node_that_trusts_its_lost_journal_does_not_vote_twice` were the expected failures, and are unchanged. Five more in `restarts.rs` cover a late sound peer, a start while cut off,
a later start that does need the trust, a node without the setting, a seal that outlives a power cut, and f liars that claim lost journals. `lost_journals.rs` of the hostile tests has the search, and the fourth case. Three planted bugs named `trust-…` take parts out.

## Attempts to break it

In 600 seeds of the search, on four and seven nodes, none hung. About one in nine ended with a trusted node that stopped, and each of those had lost a quorum's disks. In the others every node served again, with all that the remaining logs had.

On four real processes, a firewall kept large datagrams from one node, all were killed, and the other three lost their folders. Both trusted nodes stopped with those words. With one of the folders put back they started again,
and an audit found every reading on all four. In two other such runs the remaining node had fetched the entries in time, and the valley went on, with the old program and with the new.

The plan `wayout` of the outside check passes on four real nodes, without its promises of time. Each of the three planted bugs was put in by hand, and its test failed.

A second reader (a model) made an honest node stop, with nothing lost. The node had a sound disk and the line left in, and restarted while another was away. A liar had a slot passed and then held back its readies, so a closed round waited for its anchor.
In six seeds of six the node stopped, and told its operator that entries were gone. It now waits if only votes are missing, as `a_liar_that_stalls_the_valley_stops_no_node_that_may_trust_its_journal` checks. With that, 240 seeds of the search still end without a hang.

The same reader found the two former expected failures as strict as they were. The hostile valley notes this stop where it used to panic. Any other error still panics, and so now does this one from a node without the setting.

A third reader looked for a true loss that the narrower rule misses, which would hang a trusted node. In 600 further seeds of the search none hung, and about one in ten ended with a node that stopped.
The run with the firewall was repeated twice on four real processes. Both trusted nodes stopped each time. With one folder put back, a reading was saved in about 3 s, and all four logs were sound and whole.
With no firewall the valley went on by itself. The plan `wayout` passed on seven real nodes, with seed 21.

## What it cost

The way out takes 3 s longer. A node on which the line is left stops if, while it starts, it is cut off for 25 s in the middle of a fetch. If it has found q sound peers and one of them then dies, it must be restarted before it is trusted.

## What is left

**A trusted node that the quorum needs may vote twice.** Take two runs in which X and too many others have lost their disks. In one, X had not voted in an open slot. In the other it had echoed a vertex, and that echo reached only nodes whose disks are gone, or liars.
All that is left is the same in both. In the first, the way out must go on, which takes X's vote in that slot. So X votes in the second too.
`known_issue_a_trusted_node_that_the_quorum_needs_does_not_vote_twice` is the second run. By the same argument, a seal that only the lost disks knew cannot be told from none, so its readings are lost unseen.
`known_issue_a_trusted_node_does_not_go_on_without_a_reading_that_only_lost_disks_knew` shows that.

**No safe way leads past the first three cases.** Take two runs in which a quorum's disks are lost just after a round was certified. In one, they had sealed it, and a gauge has its receipt. In the other they had not. What is left is the same, so to go on
without the round would break the first promise in the first run. Nor can a node know that no further disk will come back. So it stops, and keeps everything.
The authority can then [restore the valley from its best disk](bug-no-way-on-without-an-archive.md).

**A false report cannot be told from a true one.** A liar can empty its own disk and run the correct program, and a lost node has nothing to prove its loss with. Within the fault bound this does no harm: liars and lost nodes together are at most f,
which the valley can spare, so no node calls the losses too many, and none waits for the liars. Beyond it, a liar's report can lead an operator to trust a node, so the operator must ask first.
