# How could the last copy of a stretch still go unchecked?

[The rule for skips](../decisions/archives-begin-anywhere.md) says that a skip costs the valley no copy of what the archives have not served. A second reading asked who else sets a floor or ends a check, and found three ways around the rule. A test on real nodes showed each before it was mended.

| Fault | Why it was missed | Mend |
|---|---|---|
| When all holders were replaced in one change, the newcomers found the skipped entries "on no node" and ended their checks. `apply` then released the only nodes that held them | The test of releases replaced one node, so three holders stayed | Nodes that have left count as holders. A silent one is given up two minutes after any node last offered the entry |
| `restore node` skipped to a snapshot and noted no arrears, so its node told peers that all before was checked. Survivors that were emptied then skipped the last copies | Only the keeper wrote arrears, and the restore adopts a snapshot by itself | A restore notes all as unchecked. With no survivor, that ends as soon as all nodes have answered |
| With one archive away, a hole in the other, or a lie about one, made each emptied node pass over the stretch and serve | The path for one archive checked its snapshot's segment, and never asked who held the entries before it | The node waits for the other archive if at most f peers hold the stretch. It gives up after two minutes in which it has seen no holder, or no quorum that serves without it |

A fourth fault cost no entry. An archive that left the mark out of its snapshot ended the search if it was asked first, and so kept an empty node out beside an honest archive. An unmarked snapshot is now the last resort.

## Options that we turned down

| Option | Verdict |
|---|---|
| Count only the leavers of the last change | The change that replaces a broken archive would make the nodes forget them |
| End arrears early only once a check has failed | A restored valley with no survivor would read years of history before its next drop |
| Decide at each look whether the valley needs the node | Our first draft did. One slow answer from a peer then ended the wait for good |
| Wait for an absent archive whatever the valley's state | After a restore from one disk, no quorum would be left to take that archive off the roster |
| Wait for a silent *holder* for as long as a quorum serves, in place of two minutes | An emptied node can rejoin only through a quorum of others. One more fault during that wait would call for a restore, whereas passing over deletes nothing |

## A lost segment whose end the nodes hold

We looked for a snapshot at a node's floor, from which a new archive could begin. A floor keeps each sensor's number, but not its two hash chains, and a chain cannot be run backwards. Keeping them would change the checkpoint's format, and help no floor that is there already.
So the nodes still stop dropping. The manual now has a way out, with a test: copy one folder, and empty the nodes in turn.
