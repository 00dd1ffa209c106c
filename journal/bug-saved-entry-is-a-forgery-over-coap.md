# CoAP called saved entries forgeries, and gave two false 4.04s

An independent record of clients' requests found all three. Its long runs met the first eight times by themselves.

| How it showed | Cause | Fix |
|---|---|---|
| After a rekeying and a restart, 4.03 for entries that HTTP called saved | A logged number that was not in memory was checked under the present key alone | An entry under an earlier key is compared with the log |
| After a restart, "so old a mark" for one 550 entries back | All that was not in memory passed for old | A recent mark is read from the disk, in the places that nonces use |
| A node that was cut off denied an epoch's end | It asked nobody | It first asks a quorum whether its roster is in force, which takes no round |

Our first fix took any retired key's word, to spare the disk. An independent test then got 2.04 for a flood under the old key that was in no log. So such an entry is now compared with the one that holds its number, and gets 5.03 if the disk is too slow for that.

The cost is a read, and one more check for each key that a gauge has had, and only for a request that has failed under the present one. A question about an open epoch now takes a round trip between nodes.

The last two tests of `cli/coap.rs`, and `a_node_that_is_cut_off_gives_no_old_state_over_coap`, failed before the change.
