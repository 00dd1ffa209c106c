# A change of all nodes stranded a running archive, and a newcomer that was down

**Found by** an independent test of the operator's tools, and earlier by the simulator's swarm.

## How it showed

All nodes were replaced, and stopped as soon as `apply` said so. A copier that had run throughout copied nothing more. And a node whose roster named none of the present nodes waited to join for ever, though it had a seat.

## The cause

Everyone learns of a change from a node that they already know. `apply` released the leavers within a second or two, and a copier calls every 10 s. A node cannot even read the datagrams of peers that it does not know.

## Options

| Option | Verdict |
|---|---|
| Clients ask for the roster every few seconds | It costs every quiet gauge radio bytes for ever, for an event that most valleys never have |
| `apply` asks the archives what they know | It knows only those of a retention, and no follower |
| `apply` waits for the longest period of any gauge | That can be a day |
| **`apply` waits 21 s if no more than f nodes stay, and names the longest period** | Chosen for clients |
| **Nodes show a silent peer the changes at its API, as `apply` does** | Chosen for nodes. The journal had called the blank node's case impossible. The node knows no live address, but its peers know its own |

Each node looks at one unheard peer every n seconds, and only once the nodes have changed. That is one request a second in the whole valley.

## What is left

A gauge or archive that calls less often than the leavers are kept needs the roster by hand. So does a node whose API asks for a login that its peers lack.

## Tests

`a_running_archive_outlives_the_release_of_every_node` and `a_newcomer_that_knows_none_of_the_present_nodes_is_fetched_by_them`, in `old_rosters`, failed on the old program.
