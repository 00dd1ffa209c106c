# Where the time goes among 1,000 nodes

## The questions

One machine of 32 cores holds about 300 nodes, and with 1,000 it is itself the limit. So these need 40 machines of eight cores, or 24 for a fifth of a core a node.

1. Where does a reading's time go at full size, in a calm valley, on rough links between sites, under lying authors and in a flood on cheap processors?
2. Do the drill's backhauls add anything of their own at that size?
3. Does each cure that works on 100 to 300 nodes still work on 1,000, with the old and the new program in turn on the same machines?
