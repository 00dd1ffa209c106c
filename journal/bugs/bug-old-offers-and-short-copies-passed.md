# An old offer hid a disk, and `accept-move` took a copy without its log

**Found by** a second independent test of `48088cfe`. Each lost saved readings through a slip that the tool passed.

## An old offer

An offer that was left from an earlier restore counted as its node's present one. So `propose` did not say that this node's disk was missing, and the restore voided what only that disk had. Only the offers' keys were counted.

An offer now has a date. `propose` lists each, and refuses one from before the last restore, or from over a minute before the log's end.
To refuse a nonce that a sealed restore names needs no clock, but misses the offers of a try that was given up. It also refuses for good a node that offered then and has not run since, which keeps its nonce.

We first went by the proposer's clock alone. The outside checker makes offers under one clock and proposes under another that is days ahead, and every offer would have been refused. So an offer is old only beside a newer one. If all are old, no node votes, since their nonces have lapsed.

The cost is that an offer from a machine whose clock is far behind is refused until that is set.

## A short copy

`accept-move` looked at the journal and the stamps, and then said to delete the old folder. With the same flaw in every copy, half of the readings were gone.
It now reads every piece against its checksum. To compare the files' lengths would miss a copy that has its full length and holes.

The cost is one read of the log. A folder with rot must be mended by its node before it is moved.

## The tests

`an_offer_from_before_the_last_restore_stands_for_no_disk` and `a_copy_whose_log_is_cut_short_or_missing_is_not_accepted` in `crates/tidewatch/tests/cli`, and the test in `crates/restore/src/date.rs`.
