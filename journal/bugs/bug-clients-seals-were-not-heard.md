# Nodes that were put back forked the log beside clients that knew better

Status: fixed where a running gauge or follower knows better. With no witness in reach, [the fork remains](bug-old-folders-fork-the-log.md#what-is-left).

## How it showed

We went through who could know that whole machines had been put back. Two of four were, and the third holder of a saved reading stayed away. A gauge with that reading's receipt was asking the nodes all the while, and so was a follower. The three became healthy on the old log.
Nodes that were told to trust their lost journals passed over such readings in the same way.

## The cause

Only an archive's copier ever showed a seal to a node, and a node took one only if some journal was known to be lost.

## The fix

Until a new seal bears its start out, a node names its newest round in a header of every answer. The Rust client posts any later seal that it has verified, and the node takes that as it would from a peer.
A node that finds its own vote there gives up its journal. The others now know of the seal, and do not go on without its entries.

| Weighed | Why not |
|---|---|
| Clients post their seal on each new connection | After an honest blackout, 4,000 gauges would each send one to every node that they try |
| A gauge's number that is ahead of the log stops the start | It proves nothing, so one stolen key could stop a valley after each blackout. The gauge does use it to log its lost readings again |
| A longer wait for witnesses | Each over 2 s has broken the promise of 3 s |
| Spools and bookmarks keep their last seal | It would help after a client's own restart. It changes two formats, and was not built |

## The tests

`witnesses.rs` has a gauge and a follower, on real nodes. We also ran the whole case with the true 2 s, after an outage of over a minute. The earlier program became healthy on the old log with either client. This one gave up both journals in five runs of five with each.

Two tests of readers need a fork, which their own followers would now prevent. They pause those until the fork is made.

## What the first version got wrong

An independent test of it found three faults, and our own tests a fourth.

- **It could stop a sound valley.** After a restore with no date, the lost log can have the present one's rounds. A follower of that log showed its seal at a later restart, and three nodes gave up their journals.
  Such a valley's nodes now ask for no seal, and take one only among lost journals, as before. `a_clients_seal_costs_a_node_its_journal_unless_it_may_be_of_a_lost_log` failed without that.
- **The same happened after the way out of lost journals,** if a gauge with a lost seal was idle then. The cause of both is that any shown seal was taken in and passed on, though it may be of a log that was given up.
  Now a node takes one in only if the valley already waits for an operator, or if it bears a vote that the node lacks though it has lost no journal in this epoch. A trusted node notes its loss for that. Earlier releases did not, as a later test showed, so this needs protocol 2.
  `after_the_way_out_a_clients_lost_seal_stops_no_node` failed before. The price is that a client must reach one of the nodes that were put back, and not just any.
- **A restored node took a lost seal in the moment before it left the old epoch.** Its peers' messages were shut out there, and clients' seals were not. `a_node_takes_no_clients_seal_in_an_epoch_that_it_knows_to_have_ended` failed before.
- **A client kept silent if the roster had changed since the images.** It now shows the seal that closed the node's epoch. `witnesses.rs` has that case too.

## What it costs

A private log now takes seals with no login, since gauges have none. It checks one only while it asks for one.
The way out of lost journals stops more often, since a client may know of a seal whose entries are gone. That is [no longer the end](bug-no-way-on-without-an-archive.md).

## What is left

That test also found that a follower with rules shows its seal too late for the 2 s. [A later entry](bug-witnesses-too-late-or-forgetful.md) mends that, and says which clients still show none.
[Another](bug-lost-seal-stops-a-second-way-out.md) narrows which seals count in the way out.

A trusted node can still vote twice in a round that was not sealed. No client sees such a vote. We looked for a way to do without its votes in the open rounds, but it is trusted only if the quorum needs it, and no round closes without a quorum.
To vote only nil there is no safer, since nil after a forgotten echo is also a second vote.
