# Rosters that differed were one network

**Found by** an independent review of the known limits, which showed each on four real nodes.

## How it showed

- A trial valley was wiped, and assembled again from the same parts. The trial's receipt for 9.9 m verified in the new valley. One node that had kept its folder then stopped the other three with a fork.
- A node whose roster had another authority and another allowance printed the same `Network`, and was healthy. At the first change it turned stale, and blamed its peers.
- A valley that was assembled with no holder's part could revoke no stolen key. `assemble` said so in one line, and exited with 0.

## The cause

The network's id hashed the name, the pace and the devices' keys. It had nothing random, and the authority and allowances had been left out so that older valleys could adopt them.

## Options

| Option | Verdict |
|---|---|
| Peers mix a hash of the whole first roster into their link keys | It would cover old valleys too. But an upgrade would cut off nodes that work today, and it does nothing for receipts |
| Hash the file's text | A changed address or a comment would make another valley |
| Cover gauges' names and places too | The manual lets users edit those, and no node acts on them. The `Names` line compares them |
| An option to assemble with no authority | The network covers the authority, so none could be adopted later. Whoever wants a fixed roster can destroy the holder's key |
| **A random salt, with which the network also covers the protocol, the authority, and each gauge's status and allowance** | Chosen |

## The fix

`assemble` and `init` draw the salt. A first roster that has one must have an authority, and gets a retention only by a signed change. A roster with no salt keeps its id, so old valleys, receipts and firmware are untouched.
A node with a differing file now has another network, which its folder, its peers and `status` all already explain.

## What it costs

Earlier programs cannot read a new valley's roster. Two runs of `assemble` no longer give the same file, so it must be copied.
A valley from before keeps both weaknesses, until its first change states the authority. A valley that is wiped and started on the very same file cannot be told from one that has lost every disk.

## Tests

Three in `other_rosters`, which failed on the old program: `a_valley_that_is_assembled_again_is_another_network`, `new_rosters_that_differ_in_what_nodes_act_on_are_never_one_network` and `no_valley_is_assembled_without_an_authority`.
