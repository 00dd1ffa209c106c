# S6: the way out of lost journals can hang, or fork the log

Status: open.

## How it showed

Three disks of four were wiped while the fourth node was a little behind, on a bad link. In 11 of 20 simulated seeds it knew a seal whose entries it lacked. The two nodes with `trust_lost_journal` then stayed in
`catching_up` for ever. With a remaining node that was level, the steps worked in all 200 runs. A trusted node can also vote twice, as the documents have always said. Both are beyond the fault bound.

## The cause

The seal is true, and every disk that held its entries is gone. The trusted nodes catch up to the newest seal that they are shown, and nobody can serve it.

## What was tried

No code was changed, because no rule can make this log go on. The entries cannot be had from their root. To go on without them is to seal other entries at the same places, while a valid seal, and perhaps a receipt, says
otherwise. That is a fork, and a node that met the old seal would [stop](bug-k9-rival-seal.md). Nor can a node know that the entries are gone, and not on a disk that is still to come back.
[operating.md](../docs/operating.md#lost-journals) now says that the steps can end so, and that a new network is then the only way on.

That a trusted node may vote twice is the argument of [S4](bug-s4-old-disk-votes-twice.md), with the operator's order in place of the old disk.

## The test

`known_issue_a_trusted_node_does_not_wait_for_ever_for_entries_that_nobody_has` and `known_issue_a_node_that_trusts_its_lost_journal_does_not_vote_twice`.

## What is left

The node could say that no peer has served a piece for some time. Liars can also falsely report lost journals, which has no test; with f or fewer of them it takes a true loss as well before a node calls the losses too many.
