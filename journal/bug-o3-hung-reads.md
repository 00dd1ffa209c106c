# O3. One hung read froze a node's whole API

Status: partly fixed.

## How it showed

A preloaded library made a node's `pread` calls hang. The node then answered nobody, not even at `/openapi.json`, though a submission is to be answered after `wait_ms` whatever the disk does.
With hung writes `wait_ms` was kept, but the reason given, "too many readings are waiting", was false.

## The cause

That first script also hung the read of `/proc/self/statm`, by which the API's thread learns the process's size. That is no disk, and it alone caused the freeze: with `/proc` spared, `01c2cc0` passes the script.
But the bug is real. Restart the node and ask for a recent page, and `01c2cc0` freezes with `/proc` spared too. There were five causes:

- The API's thread took the newest 8,192 entries to be in memory, which after a restart they are not. It could also read the index for a recent receipt, and `/metrics` asked the file system for its free room.
- Receipts and last numbers went to the disk's two threads even when memory had them, and waited there behind hung reads.
- Such a read had no time limit.
- A stop waited for those threads.
- While a call to the disk held up the protocol's thread, the API went on serving a log that stood still.

## The fix

The API's thread reads only through `Reader::in_memory`, which cannot reach the disk, and tries that first. What needs the disk is refused after three quarters of `limits.idle_s`, which is 30 s. The scrub looks at the free room.
A stop waits 5 s for reads. Once the protocol's thread has been in one turn for 5 s, the node does not serve. One hung read still stops the scans for old receipts, and two stop all reads of old history, so a node is
[`disk_stuck`](bug-n4-hung-disk.md) once any read has taken about 6 s, and fails `/livez` after a minute. The words for `overloaded` now say that time may have run out.

## The test

`node/tests/api/hung_reads.rs`. Its four tests of the fix failed with it taken out.

## Attempts to break it

With `/proc` spared and the node restarted, a recent page hangs. Beside it the oldest entry is refused after its 1.0 s, and the newest entry and `/openapi.json` are answered in under 3 ms.
The first script, unchanged, still freezes the node by way of `/proc`. To read that file with another call would only have hidden it from the script.
A second reader tried only its limits, on [paused nodes and slow disks](bug-n4-hung-disk.md#attempts-to-break-it), and found no false alarm.

## What it cost

`tidewatch_disk_free_bytes` can be 2 s old, and stands still while the scrub's read hangs. A node that is paused in the middle of a turn for over 5 s refuses clients until that turn has ended.

## What is left

The protocol's thread still writes the log's pieces and reads them for peers. If such a call blocks, the node counts as down and ignores SIGTERM. For the first 5 s it still answers from its log,
and a submission's first line, or its acknowledgement over CoAP, comes only when its wait is over. `known_issue_a_write_that_blocks_does_not_hold_up_the_protocols_thread` shows the cause.
The cure is to make those calls jobs, and to keep pieces in memory until they are written. That was not tried.

The first line and the acknowledgement also wait for the scan for an old entry, and so for a hung read. `known_issue_a_first_line_comes_at_once_though_a_read_hangs` shows that.

The outside check hung one node of four in its syncs, writes, reads and all three, under 150 gauges. It found only these late answers: 37 of about 51,000 that it timed. The eleven that it printed came within 2.1 s.
