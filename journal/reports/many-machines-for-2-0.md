# The figures of 2.0 on many machines

## The questions

One machine of 32 cores cannot answer any of these, since each needs 1,000 nodes or more with a stated share of a core.

1. One pair of runs gave `moving-flood` 15.0 s against 10.0 for `8bd0aed1`, at 0.19 of a core a node. Is that a regression, and if so, of which change? And what do the other scenarios take there now? That needs 24 machines of eight cores.
2. Do `ambush`, `siege` and `sniper` keep 3 s at half a core? And do `ten-sites`, `backhauls` and `dark-sites` meet their aims once the drill's routers have processor time to spare? That needs 63 such machines.
3. Do 4,000 voters keep `valley` within 1 s, and `moving-flood` within 3 s, at a fifth of a core? That needs 100.
