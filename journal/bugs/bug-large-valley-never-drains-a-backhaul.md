# A valley of 1,000 nodes never drained a backhaul that had once been full

Status: partly fixed. Little is saved while the link is too narrow. Our own simulation of 1,000 nodes found it.

**How it showed.** After 10 s of narrow backhauls, 1,000 real nodes kept wide ones full for the rest of the run, and readings waited 22 s. In other runs most nodes were throttled with no full link at all.

**The cause.** Retries grew with the nodes. And only nodes that had happened to measure the queue slowed down, so new authors wrote the whole backlog at once, and were dismissed in turn. One late survey was enough to throttle a node for 30 s.

**The fix.** Each site has [a budget](../decisions/a-budget-for-each-site.md), and all nodes [resume from a stall](../decisions/resuming-after-a-stall.md) in step. A queue must stand through two surveys.

**The tests.** `after_full_backhauls_all_nodes_resume_slowly_and_give_3_s_again_within_ten`, `jitter_between_sites_throttles_no_node`, and the scenario `mesh/full-backhauls`.

**The cost.** Any stall of 3 s is followed by some seconds of one round at a time, and a second stall within 30 s by 30 s of that. On long paths that [slows the recovery from an outage](../decisions/resuming-after-a-stall.md#long-paths-pay-for-it) by up to 20 s, which is open.
