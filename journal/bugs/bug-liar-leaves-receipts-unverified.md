# A liar beside a dead node leaves true receipts `UNVERIFIED`

An independent record of clients found it, in five of five calls on four real nodes. It is the cost of [our fix for slow rosters](bug-verify-gives-up-on-a-slow-roster.md), and it is open.

The liar tells of a roster that does not exist, and with one node dead no quorum denies that. The same answers come from a valley that has truly changed, so `verify` takes the safe reading. We kept the fix, since the old bug passed forgeries.

`known_issue_a_liar_beside_a_dead_node_keeps_nothing_from_being_verified` shows it.
