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
