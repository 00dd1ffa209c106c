# A wiped valley could begin anew on the same roster

**Found by** an independent review of the known limits. [The salt](bug-rosters-that-differ-are-one-network.md) had mended only valleys that are assembled again.

## How it showed

After a trial, the data folders were deleted and `init --config` was run again. The trial's receipt for 9.9 m verified in the new valley. The same command after one lost disk let that node vote twice.

## The cause

`init` took an empty folder as proof that the node had never run. Only the manual forbade the rest.

## Options

| Option | Verdict |
|---|---|
| The first round draws an id for the log | A verifier that has only the roster cannot know which id is the true one |
| `verify` always asks the nodes | Receipts are promised to verify offline, and followers and firmware would still be misled |
| **`init` refuses if one of the node's stamps outside its folder shows a vote** | Chosen. Those stamps name the network, so a roster that is assembled again passes |

An independent test then showed that `init` can miss those stamps: the package keeps one on the data's disk, and a shell does not see the service's cache. So the node looks again at its first start, and takes such a journal as lost.
`a_first_journal_counts_as_lost_if_the_node_has_voted_before` failed without that. A later test got round it with `accept-move`, which now leaves such a folder unused.

## What it costs, and what is left

Scripts that reset a trial must assemble its roster again. `restore node` is not affected.
If the machines are wiped too, and get the same keys and roster, they hold the very bytes that they held before their first start. No program can tell that from a first start. `known_issue_a_valley_that_begins_anew_on_the_same_roster_refuses_its_old_receipts` now shows that case.

## Test

`other_rosters::a_node_that_has_voted_begins_no_second_log_under_the_same_roster` failed on the old program.
