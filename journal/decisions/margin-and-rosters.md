# A true margin, and rosters that look alike

## The margin

It was the nodes heard from, less the quorum. A node with a wrong address for itself talks and never hears, so a valley of four said +1, and
one more stop stalled it. Nodes that are fenced or catching up talk too.

| Option | Result |
|---|---|
| Let each node say whether it votes | Not built. A node cannot know that its votes arrive |
| The signers of the newest seal | Not built. A certificate closes at a quorum, so it would say about 0 always |
| The signers of any recent certificate | Not built. A fenced node signs seals and no echoes, and one whose log is behind does the opposite |
| Those in both an echo certificate and a seal, within 3 s | Right in large valleys. With four nodes and no loss, every node counted three |
| **The same, and verify a late vote now and then** | Four nodes count four, at the median |

We had expected the large valleys to be the hard case. But their groups are drawn anew each round, so nearly everyone is needed soon. With four
nodes on steady links the farthest is never needed, and the alarm for a thin margin would have rung for ever. Late votes are verified ten times a second
at most, since liars can send any number.

Voters counted in the simulator, by every running node at two moments:

| Nodes | Loss | Able to vote | Least | Median | Most |
|--:|--:|--:|--:|--:|--:|
| 4 | none | 4 | 3 | 4 | 4 |
| 100 | none | 100 | 96 | 100 | 100 |
| 1,000 | none | 1,000 | 990 | 999 | 1,000 |
| 1,000 | 15% | 750 | 750 | 750 | 750 |

It is still too high for the 3 s after a node fails. No count made from past votes can avoid that.

## Rosters

A roster with `epoch = 2` printed the same network as the one with `epoch = 1`, and could neither talk to its nodes nor check its seals.

| Option | Why not |
|---|---|
| Hash the epoch into the network | Gauges sign the network, so a new epoch would void their spools. The name should outlast epochs |
| Print the epoch beside the name | A valley that changed it would still hold old seals that no longer verify |
| **Refuse any epoch but 1** | Nothing leads from one epoch to the next yet, so nothing is lost |

Rosters that differ in any other way already had different names, but nothing said so when they met. Now a node names the peers whose datagrams keep
failing to authenticate, which needed no change on the wire. HTTP answers name the network in a header. A receipt does not name its network,
so `verify` can only say that it is forged *or* from another roster.
