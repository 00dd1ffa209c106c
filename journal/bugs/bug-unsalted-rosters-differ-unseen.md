# First rosters of an earlier release could differ unseen

**Found by** an independent review of the known limits. [The salt](bug-rosters-that-differ-are-one-network.md) had mended only new valleys.

## How it showed, and the cause

A node whose file had another authority and allowance was healthy, and turned stale at the first change. Such a valley's network covers neither, and must stay as it is, or no old receipt would verify.

## Options

| Option | Verdict |
|---|---|
| Such nodes do not hear each other, or the odd one stops | An upgrade would stop nodes that work today, perhaps a quorum, and so would `roster adopt` on one node at a time |
| Take the first change on the nodes' seal alone | A quorum of nodes could then replace the authority |
| **A node compares its file with its peers' at each start** | Chosen |

## The fix, and what is left

`/v1/roster` gives a hash of what the network leaves out. Once it serves, a node asks up to eight peers, and names those that differ in its status and its log. That costs eight requests, and ends with the valley's first change.
It tells the operator in good time, and no more: the rosters still have one network, as `known_issue_rosters_with_no_salt_differ_in_their_network_if_their_allowances_do` shows.

## Test

`other_rosters::a_node_whose_roster_has_no_salt_and_other_allowances_says_so` failed on the old program.
