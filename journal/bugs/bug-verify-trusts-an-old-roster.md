# With an old roster, `verify` passed what retired keys had forged

Status: fixed where any node answers at one of that roster's addresses. Offline, no fix is possible. An independent test also had a forgery pass on 256 kbit/s, where a change of 245 kB outlasts the 5 s. [That is mended too](bug-verify-gives-up-on-a-slow-roster.md).

## How it showed

[An earlier fix](bug-retired-keys-forge-evidence.md) had `verify` doubt the seals of nodes that have been replaced, and left this case. Three of four nodes were replaced. With the first roster, `verify` passed their keys' forgery, though the fourth node was in reach and could prove each change.

## The fix

`verify` was one of the few commands that never asked for a later roster. It now does, unless it has `--offline` or the valley has no authority. It gives the nodes 5 s for each change, and leaves the roster's file as it is.
`a_seal_of_retired_nodes_counts_only_once_the_present_log_bears_it_out` now runs with the first roster too.

At first it still read the rules under the file's roster. An independent test found that it then called true alerts of newer gauges false, as `an_alert_of_a_gauge_that_the_verifiers_roster_lacks_is_verified` shows.

That costs a request to a quorum, or 5 s if the nodes are silent. A true receipt of nodes that have since been replaced now needs the present log, as it does under the newest roster.

## Erasing keys was tried

A verifier that reaches no node has the same bytes whether the old nodes still serve or a thief has their keys. So the only further cure is that the keys no longer exist.
We tried that on real nodes, with a script that erased each leaver's key once `apply` had released it. Two of four nodes were replaced while the archive was not being copied, and then every disk was lost.

| The leavers' keys | The restore |
|---|---|
| Kept | It is sealed |
| Erased | "the seal has 2 signers and needs 3", and nothing can rebuild the valley |

A restore needs a quorum of the roster at which its archive ends. A node could wait for the archives that the roster names, but knows of no others, nor whether only an older backup of one will be left.
Nor would erasing close the hole. Operators are told to keep copies of the keys, and a node that is replaced because it was stolen or has drowned erases nothing. So it stays the operator's step, which `apply` names.
