# A small site behind a full link got almost none of the log

**Open.** The fix below is only in [a patch](../decisions/passing-over-a-site.patch), since two long simulations had not ended on a loaded machine when it was due. Its simulated tests are expected failures until then.

**Found by** an independent test on ten real nodes. `48088cfe` has it too.

## How it showed

Three nodes of ten, named as one site, stood behind 500 kbit/s, and the log needed under 60. They got a tenth of the new entries for as long as anyone watched. When another node died after 75 s, the log stopped for 33 s. If the roster named no sites, they kept up.

## The cause

A node that cannot keep up leaves the rounds, and counts on its peers to stop pushing to it. But a site that is merely slow is in no certificate either, so peers sent shards and certificates even to a site with no active node. Those filled the link, and went on doing so after all three nodes had been killed.

## The fix

Peers pass over a site with no active node if one of its nodes shows that it only fetches the log, or if it has been away for over 10 s. That ends as soon as any of its nodes takes part, or certificates stop. [The decision](../decisions/passing-over-a-site.md) has the options and the figures.

## The tests

`a_small_site_behind_a_full_link_keeps_up_with_the_log_even_if_one_of_its_nodes_is_dead` simulates the case. `a_silent_site_is_passed_over_only_after_long_and_not_in_a_stall` and `a_site_that_only_fetches_is_passed_over_unless_one_of_its_nodes_takes_part` have the rule.

## The cost

A slow site of a large valley loses the pushes of those peers that hear only a laggard of it, and asks for those vertices.
