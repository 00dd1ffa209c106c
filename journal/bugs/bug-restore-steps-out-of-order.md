# A step of a restore that was repeated, left or signed again did harm

**Found by** an independent test of `48088cfe`.

| How it showed | Cause | Fix |
|---|---|---|
| A restore that was given up was applied to the running valley, with a later change. Every receipt from the time between was then called false | Nodes staged a restore like any change, and its heads rule out all later seals | `Staging::verify` refuses a restore, and `roster apply` says why |
| A second offer after the seal left every node catching up for good | The offer wrote over the node's vote, which had the only copy of the log's end | The note keeps the vote beside the new nonce. `restore seal` can be repeated, and `propose` then names step 7 |
| A node that voted after a further holder had signed appended a closing that nobody had sealed, and reported a fork | The order holds the sum of all signatures, and the start compared only the texts | A vote counts the first holders who are enough. A start appends the order and mark that were sealed, and checks that root |
| An unsigned change that was left behind joined the next | Proposals add to one file | After 15 minutes that takes `--resume` |
| `audit --receipt` refused what `receipt` prints | It knew only bare receipts | It takes both |

[The decision](../decisions/a-vote-outlasts-an-offer.md) has what else the same reading turned up.

## The tests

`crates/tidewatch/tests/cli/restore_steps.rs` has one for each row, and a seeded search on real processes. That takes the manual's steps with slips between them: repeats, kills, early starts, a deleted change, disks that turn up and further proposals. It then does as the errors say, and looks for the last saved reading.

## The cost

A script that pauses for over 15 minutes between two proposals needs `--resume`. Two proposals within that time still join, as the manual has always said, since nothing tells that from one sitting.
