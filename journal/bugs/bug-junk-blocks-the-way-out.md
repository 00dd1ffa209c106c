# Any junk on a node's port blocked the way out of lost journals

## Who found it, and how it showed

The audit in CI did. Its clients send a few random datagrams a second. A trusted node said for two minutes that they might be from nodes of a later roster, and the valley never went on.

## The cause

[Our fix for trust under an old roster](bug-trust-under-an-old-roster.md) put the trust off for 10 s after each datagram that did not authenticate. One in 16 random ones names a possible version and node.

## The fix

It takes two in one name. The operator's hint needs five, but real peers might not send so many in the 3 s before a journal is trusted. Whoever means to can still put the way out off, so the guide says to keep strangers from the port.

## The test

`junk_does_not_pass_for_the_nodes_of_a_later_roster` failed before the change, as did the audit's plan `outages`.
