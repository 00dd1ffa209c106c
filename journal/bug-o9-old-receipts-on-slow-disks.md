# O9. On a slow disk, an answer in lines lacks its old receipts, or its first line is late

Status: open.

## How it showed

The fix for [O3](bug-o3-hung-reads.md) brought this bug, and its file had it among the costs. On real nodes whose every read took 0.7 s, a gauge still waited for its old receipts after 20 s, where it had taken 8 s with `65501da`.
That breaks P40 of [the list](../docs/promise-list.md), by which an entry that is handed in again gives its receipt however old it is. It breaks P36 and P20 too. Nothing is lost: the readings are in the log, and stay in the spool.

At `3162572` one old entry was handed to the API's test rig with a wait of 30 s, on a disk that caches nothing.

| Each read takes | In lines, five times | As one answer, once |
|--:|---|---|
| 0.25 s | The receipt, after 0.5 s | The receipt, after 0.5 s |
| 0.4 s | The receipt, after 0.8 s | The receipt, after 0.8 s |
| 0.7 s | **No receipt.** The answer ended after 1.0 to 1.4 s | The receipt, after 2.4 s |
| 1.2 s | **No receipt.** The answer ended after 1.0 to 1.1 s | The receipt, after 4.4 s |

A disk that is slow and not taken to hang breaks P44 instead, by which the first line comes at once. With reads of 0.1 s and 24 old entries in as many pieces, it came after 4.0 s. That half is older than the fix.

## The cause

Old receipts are sought only for the first line, so that must either wait for them or give them up.
Once a scan has stood in one read for 0.3 s, the first line is sent after a second, and calls the old entries `overloaded`. Later lines are sent only when a waiting entry reaches the log, so the answer ends there, with 29 s of its wait to come.
What the scan then finds is thrown away, and the next try starts afresh. `tidewatch gauge` asks for lines.

## What was tried

Nothing yet. The answer could go on after its first line, and give the receipt in a later one. That needs an outcome for an entry whose receipt is still sought, which earlier clients must not misread.

## The test

`known_issue_an_old_receipt_comes_in_a_later_line_once_a_slow_read_ends`, in `node/tests/api/hung_reads.rs`, lets a read end just after the first line. `known_issue_a_first_line_comes_at_once_though_reads_are_slow` has the reads of 0.1 s. Both are expected failures.

## What is left

All of it. A missing receipt takes reads of over half a second, on every node that the gauge asks, and a kernel that does not keep what was read until the next try.
