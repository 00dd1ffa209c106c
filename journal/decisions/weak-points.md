# How can the margin count links?

In a chain of seven the margin said 2, while the loss of the middle node left three and three. [Forwarding](forwarding.md) had left that open, because the maps are refreshed only while a peer is missing.

| Choice | Taken | Why |
|---|---|---|
| When to refresh the maps | When someone asks for the status, which waits 300 ms for them | A timer would cost every sparse valley traffic for an answer that is seldom read. Valleys in which all hear all send nothing either way |
| Who works it out | Nodes that use a relay, and those that have lately been one | A hub reaches everyone directly, and it is the node whose status an operator reads before stopping it |
| Whose loss counts | What parts the voters, and not what parts this node from them | The end of a chain hangs on its neighbour, but the log does not |
| How many losses | One node or link, exactly | One search finds them all. The smallest set that parts a graph into pieces below a given size is hard to find, so a ring of seven shows 2 where 1 is true |

The search is tested against taking out each node and link in turn, on 300 random graphs. The alarm needs two nodes to agree, and a liar can hide only its own links.

The source grew by about 230 lines.

## Several losses together

The ring's wrong margin was later mended. Four ways were weighed, and the first three only on paper.

| Way | Why not |
|---|---|
| Try every set of nodes, up to some size | It proves a margin of 2 or 3 at most, and 100 nodes with one dead link have 33 |
| The vertex connectivity, less one | One node on a spur makes it 0, though the log does not need that node |
| Route all pairs, and count those that the busiest relays could part | It is never too high, but gives 1 for six gateways with a node behind each, where 2 is true |
| **Branch on the nodes of a backbone** | Taken |

A backbone is a small connected set of nodes that reaches enough voters. Any losses that stop the log must take one of its nodes, so the search tries only those, and ends early where there are more separate backbones than losses.
It agrees with trying every set on 300 random graphs. It is also exact for a ring of 7, lines of 31 and 100 nodes, ten sites behind gateways, and 1,000 nodes with a dead link each. Its work is limited, and it then gives what it has proved.
