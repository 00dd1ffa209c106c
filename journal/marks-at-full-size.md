# Marks, log time, nonces and epochs at full size

## The questions

Marks, log time, nonces, epochs and the cures for laggards had each been measured alone, on at most 170 real nodes. Together they change every round.

1. What do they cost the main job? One machine can answer that.
2. Do they work on 1,000 nodes, and what is the moving flood's p99 there now? Four mechanisms stop at 128 nodes, and one machine holds about 300, so this needs more machines.
   The earlier runs of that size took 24 machines of 8 cores.
