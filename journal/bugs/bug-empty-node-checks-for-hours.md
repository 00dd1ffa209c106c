# An empty node could take hours to vote

**Found by** us, by arithmetic, as the cost of [checking all that a node skips](bug-skipped-history-was-sampled.md). We had recorded it as a cost. It also broke the promise that a blank node votes within 30 s.

## How it showed, and the cause

A node adopted a snapshot only once each archive had served it all that its peers still held. For a week at 2,000 readings a second that is five hours, in which the valley has one voter fewer.
The wait protected nothing by itself. The node is empty whether it votes or not, and its peers check what they drop. Its use was to find flaws before the operator empties the last node that has a copy, and that does not need the node to be idle.

## Options

| Option | Verdict |
|---|---|
| Go back to samples | Nobody would then ever check a stretch whose holders are emptied in turn |
| Ask for more pieces at once | It is 82 GB from each archive, so the link is the limit |
| Skip at once, and check all afterwards | In a small valley the whole check takes seconds, and a node that meets a flaw first can still fetch that history from its peers |
| Vote, but call itself `rejoining` until the check ends | It would raise alarms for hours, hold up restarts in turn, and never end while an archive is down |
| **Check for 10 s, skip, and check the rest while voting** | Chosen |

## The fix

The snapshot still needs the signed word of enough archives, their agreement on it, and its last piece from each. Whatever the node itself holds must still be served in full first, since it gives up that copy.
The rest is noted in the file `unchecked`, and is worked off in the steps of a drop, across restarts. The node's status tells of it meanwhile.

## What it costs

A flaw that is found after the first 10 s raises the archives' alarm, but no longer makes this node fetch its own copy. An operator who empties every node without heeding their status can lose a segment that has rotted unseen in all archives.
The check is three times slower while the node votes, since it leaves room on the link.

## Tests

`skips::an_empty_node_votes_first_and_then_checks_all_that_it_has_skipped_though_it_is_killed` failed on the old program. `drops::a_blank_node_skips_only_what_an_archive_has_served_it` was loosened with this fix, to wait until the status had stopped telling of the check. It now asks again for all pieces before the node serves, which holds with quick archives.
With a slow one it does not, as `known_issue_an_empty_node_serves_only_once_a_slow_archive_has_served_all_that_it_skips` shows.
