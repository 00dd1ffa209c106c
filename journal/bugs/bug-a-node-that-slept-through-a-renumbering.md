# A node that slept while its peers got new addresses was found only after minutes

Status: fixed. An independent test of 48088cfe found it.

**How it showed.** One of ten nodes was down while all others moved. It served again after 45 to 88 s, or not within 120 s.

**The cause.** Nodes look after silent peers over HTTP, but did so only once some node had been replaced. A change of addresses strands a sleeper just as well.

**The fix.** `fetch_strays` looks after any change of the roster. All nodes together make about one request a second while a peer is silent.

**The test.** `peers_bring_a_node_that_reaches_none_of_them_up_to_date_though_no_node_was_replaced`.
