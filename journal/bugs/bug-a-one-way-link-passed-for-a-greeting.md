# A link that worked one way passed for a sound one before a change of nodes

Status: fixed. An independent test of 48088cfe suspected it from the code, and it has not been shown on real nodes.

**The cause.** Before a change, each node tells whom of the next roster it could count on. `Paths::greet` counted a peer after any datagram from it, while routes need links that work both ways. So `roster apply` could agree to remove the only relay between the two.

**The fix.** Each greeting goes with a challenge, and only its echo counts. That is two more short datagrams for each greeting, and on a lossy link a further try now and then.

**The test.** `a_greeted_peer_counts_only_if_its_link_works_both_ways`.
