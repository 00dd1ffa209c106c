# Sites on 1,000 real nodes

## The question

With 100 nodes on one machine, the busiest backhaul carries 11 to 12 Mbit/s, and a quarter's death or two dark sites cost under 1.3 s. The design says that neither figure grows with the number of nodes.
Only the simulator has tried 1,000, where a site has 100 nodes, each reading travels alone, and a node seldom speaks to any one peer. One machine of 32 cores cannot carry that many: it gave `valley` a p99 of 14 s.

So: do `ten-sites`, `backhauls` and `dark-sites` meet their aims on 1,000 real nodes? Forty machines of eight cores give each node the 0.32 of a core that the hundred had.
