# Ids were taken for places, in a roster that did not list its sites in order

Status: fixed. An independent test of 48088cfe found it.

**How it showed.** After `roster add` had put three nodes upstream behind 300 kbit/s, one death elsewhere stopped the log for over a minute. With four such nodes, 24 of 24 statuses named a site whose links were sound.

**The cause.** In a valley of up to 48 nodes, `Bottleneck::new` listed its places site by site, and looked each node's place up by its id. The two agree only if the roster lists the nodes down the river, as every simulated roster did.

**The fix.** The table from nodes to places is derived from the places. We read every other use of `Sites`, and found one more that counted on the order: the status dropped a site's repeated name only if its nodes had neighbouring ids. It sorts them first.
A scenario can list its nodes against the river with `listed_upstream`, and half of the seeds of `sim --swarm --thin` do.

**The tests.** `the_queue_lies_before_the_nodes_that_are_held_up_in_any_order_of_the_roster` shuffles the roster, and `the_status_names_the_nodes_beyond_a_full_backhaul_though_the_roster_lists_them_upstream` runs a valley.
On real nodes the stop took 3 s, and 24 of 24 statuses named the right site. The fix costs nothing.
