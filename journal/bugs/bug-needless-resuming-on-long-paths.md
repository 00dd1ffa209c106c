# On long paths, a large valley took half a minute to recover from a cut of 4 s

**Found by** an independent test of the cure for full backhauls, which had caused it.

## The cause

Any stall of 3 s made a valley of over 48 nodes in sites resume one round at a time. We had priced that in rounds, and on long paths each takes seconds. A held round can itself take over 3 s there, which counts as the next stall.

## The fix

Where most sites are 60 ms away or more, a node resumes only if replies from other sites came late during the stall. [The decision](../decisions/resuming-after-a-stall.md#late-replies-on-long-paths) has the options and the figures.

## The tests

`a_cut_between_sites_throttles_no_node_once_it_has_healed` was an expected failure. `only_replies_that_go_on_coming_late_show_a_full_link` has the sign itself.

## The cost

On long paths, a full link whose queue is too short to delay anything gets no slow resumption, as under `48088cfe`. Liars who are most of a node's replies can still bring one about in a stall.
