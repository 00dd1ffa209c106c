# Officers and new followers needed every dropped segment

**Found by** an independent test of `48088cfe`.

## How it showed

- With 1,536 dropped segments in a bucket whose reads take 20 ms, `officer suspend` failed after 60 s and 5,100 reads, and blamed the quorum. A new follower had no rules, and so no alert at 4 m.
- One segment that was lost in both archives ended all officers' commands for good, though it had no statement. So did archives that were merely down, for as long as they were.
- Each request for a series read and checked all statements again.

## The cause

The book needs each officer's entries from index 0. Below the floor a node asked an archive, which read two ranges of every segment in turn, whether or not the officer had written in it. Nothing was kept.

## The fix

A node keeps every officer's entries in memory and in a file, and serves those below its floor from there. The officer's sealed state proves them, so the file needs no trust. A node that lacks some finds each by its number, which is a binary search over an archive's snapshots, and that search passes over damaged segments. Failing that it asks its peers. The book is made once for each new statement. The officer's command names the true error. [The decision](../decisions/live-work-needs-no-archive.md) has the options.

## The tests

In `crates/tidewatch/tests/cli/officers/old_history.rs`: `officers_sign_and_a_new_follower_alerts_while_every_archive_is_away` and `nodes_that_have_dropped_statements_unkept_fetch_them_past_lost_segments`.

## The cost

A node holds all statements in memory, at about 250 bytes for each entry, and writes an officer's whole file again after each new one.

## What is left

A statement is lost for good if its segment is lost in every archive and no node has kept it. That takes a drop under an earlier release, or a private log whose nodes were all emptied or replaced after the loss, since its nodes have no login at each other. No officer can then sign, because the book cannot be proved. `known_issue_officers_can_sign_though_a_statement_is_in_no_archive_and_on_no_node` shows it.

## A second cause, which the test found

With the statements at hand, a new follower of the log's rules still raised no alert. Once it has its rules, a light follower opens a cursor for their gauges at a past index, and that needs the states at an earlier mark. Nodes keep those every 16,384 entries or more, so a node that holds fewer asked the archives. It now works out the states at its first mark from the snapshot at its floor. A floor that `48088cfe` has set has no such snapshot until the next drop.

At first a node that lacked statements kept its clients waiting while it asked its peers. When all lacked them, each waited ten seconds for each of the others. A node now says that it lacks them before it asks a peer.
