# O3. One hung read froze a node's whole API

Status: fixed.

## How it showed

A preloaded library made a node's `pread` calls hang. The node then answered nobody, not even at `/openapi.json`, though a submission is to be answered after `wait_ms` whatever the disk does.
With hung writes `wait_ms` was kept, but the reason given, "too many readings are waiting", was false.

After a first fix, the outside check's plan `hung` still found late first lines, late CoAP answers, and a node that was `healthy` with a log 9.4 s old. A node whose write hung also ignored SIGTERM.

## The cause

That first script also hung the read of `/proc/self/statm`, by which the API's thread learns the process's size. That is no disk, and it alone caused the freeze: with `/proc` spared, `01c2cc0` passes the script.
But the bug is real. Restart the node and ask for a recent page, and `01c2cc0` freezes with `/proc` spared too. There were five causes:

- The API's thread took the newest 8,192 entries to be in memory, which after a restart they are not. It could also read the index for a recent receipt, and `/metrics` asked the file system for its free room.
- Receipts and last numbers went to the disk's two threads even when memory had them, and waited there behind hung reads.
- Such a read had no time limit.
- A stop waited for those threads.
- The protocol's thread wrote the log's pieces, read them for peers, mended them, and opened files. While such a call blocked, the API went on serving a log that stood still.

And an answer that needed an old receipt, its first line or acknowledgement included, waited for the scan until its whole wait was over.

## The fix

The API's thread reads only through `Reader::in_memory`, which cannot reach the disk, and tries that first. What needs the disk is refused after three quarters of `limits.idle_s`, which is 30 s. The scrub looks at the free room.
A stop waits 5 s for reads. Once the protocol's thread has been in one turn for 5 s, the node does not serve. One hung read still stops the scans for old receipts, and two stop all reads of old history, so a node is
[`disk_stuck`](bug-n4-hung-disk.md) once any read has taken about 6 s, and fails `/livez` after a minute. The words for `overloaded` now say that time may have run out.

The protocol's thread now makes no call to the disk after its start:

- **Writes.** A full piece stays in memory, and is served from there, until a job has written it. A checkpoint's job first writes what is left of the pieces that it covers, under the same lock, so no sync can overtake a write.
  Once 32 pieces wait, the log is *backed up*. The node then orders no further round, just as if a vertex were missing, and appends no fetched piece. So memory is bounded, and nothing is dropped.
- **Reads for peers,** and for the comparison with a shorter seal, wait in a queue for a job. Each peer may have eight there. A piece that is in memory is sent at once.
- **Mending** is a job, and the jobs open the files that they use.
- A read or a write that hangs is timed like a sync. The node is `disk_stuck` after 5 s, and stops with its message after five minutes. A stop waits 10 s for all its threads together.

Once a scan has stood in one read for 0.3 s, a line is sent after its first second, and receipts that are at hand after half of the wait. The old entries are then `overloaded`, but their search goes on, and a later line has what it finds. A disk that is only busy is waited for as before,
since after an outage thousands of gauges need their old receipts. Over CoAP, `/w` acknowledges an old entry after 0.1 s. After 1.5 s it and `/r` give the node's word, as documented, and the firmware then asks another node.

## The test

`node/tests/api/hung_reads.rs` has both former expected failures. The one for writes now gives its store threads, as a real node's has. `hung_log.rs` of the executions has the queue, the comparison, the backed-up log and the stop.
`store/src/tests/jobs.rs` cuts the power while pieces wait, reads all over such a log, and counts that the caller never reaches the disk. Four planted bugs are named `hung-…`.

## Attempts to break it

The outside check's plan `hung`, unchanged, with four nodes, 150 gauges and seed 5, had broken `in-time` and `coap-in-time`. Now every check held, with 53,396 answers timed, and again with seed 106.
`audit/run -power`, cut down to four nodes, 300 sensors and faults of 3 s, passed all 27 checks that had cases. These runs, and those below, were the author's, on a development build.

| Four real nodes, one of which hangs in the log's files alone | Result |
|---|---|
| Its writes hang while 64,000 readings are saved | Its log stopped at 16,613 entries, and it went to `catching_up`, in 41 MB. It was level a second after the writes went on |
| Its reads hang while a wiped peer catches up | The peer was `healthy` after 8 s, and after 10 s with no hang |
| Both hang, and it gets SIGTERM | It exited with its message after 40 s. Restarted, it was level, and its log passed the audit |
| Nothing hangs, and a wiped node fetches 120,000 entries | 0.4 to 0.5 s, and 0.7 s before this fix |

Reading turned up one new fault, which is mended: a node that trusts its lost journal took its own backed-up log for entries that no peer has. `a_trusted_node_whose_log_is_backed_up_does_not_give_up_on_its_peers` covers it.

The first script, unchanged, still freezes the node by way of `/proc`. To read that file with another call would only have hidden it from the script.
A second reader (a model) tried the first fix's limits, on [paused nodes and slow disks](bug-n4-hung-disk.md#attempts-to-break-it), and found no false alarm.

Another reader tried the jobs, and broke nothing:

- The simulator was made to run writes, reads and mends as late jobs, for this trial only, with one to four pieces as the limit and one or two in memory. It ran 351 valleys of four or seven nodes at 800 readings a second, with slow disks,
  on all nodes in about half, and kills, power cuts, full disks, rot and wipes. Logs backed up in 333 of them. None stalled for good, lost a reading or served a false one. 1,631 seeds of the swarm passed in the same way.
- On four real nodes, `audit/run -power` passed with 600 sensors and seed 77, and so did the plans `disks` with `-slow` and seed 31, and `hung` with seed 32.
- By reading, a checkpoint cannot pass a write that waits or has failed, and the journal is pruned only after that checkpoint. The word "in the log" over CoAP speaks of the number alone, as documented.
  So it is also said of a reading whose number another holds, but no firmware, old or new, settles a reading by it.
- The test for a blocked write has the same assertion. Its store has the threads that a real node's has, and the test beside it keeps the store without them. The rig's checkpoint is skipped only while one is under way, which takes those threads. Both are as strict.

A third reader tried what that one had left:

- **Liars that fill the queue of reads** found a fault, which is mended. Reads were done in the order asked, so each liar could put eight ahead of a correct peer's. On a quick network a peer waits from 0.1 s to 0.8 s for a piece,
  so by arithmetic 33 liars and reads of 3 ms would outlast it. The next read is now for the peer that has gone longest without one.
  `a_peer_that_has_had_no_read_lately_goes_ahead_of_those_that_fill_the_queue` fails without that. It uses the puppet, and no real liar was run.
- **A clean stop with writes queued,** on four real nodes, once each. With 0.2 s for each write of the log, the node exited with 0 after 8 s, and its folder passed the audit with all 10,003 entries.
  With 1 s it gave up after 40 s with its message. The folder was sound, and the node had all 20,003 entries again when it was started with its peers paused.
- **The limit of 0.3 s, with every node's reads slow.** A gauge and `submit` asked for the oldest receipts of 20,003. With each read slow only the first time, as behind the kernel's cache, they took as long as with `65501da`:
  4.2 s at 0.7 s a read. With nothing cached, they got them at 0.25 s and 0.4 s a read, and not at 0.7 s. That was a new bug, the half of [O9](bug-o9-old-receipts-on-slow-disks.md) that is fixed.

A fourth reader went through the new order of reads for peers, by reading alone, and found no fault. The queue is reordered only between two reads, so no piece can go to the wrong request, and one peer's requests keep their order.
A liar that has had a read goes behind every peer that was waiting, so nobody starves. The table of turns has one row for each node, and choosing costs one pass over the queue, as joining it does.
One read for each liar can still outlast a peer's first wait: 333 liars at 3 ms a read take 1 s. The peer waits longer after each second failure, up to nine times as long.

## What it cost

A node has three more threads, and a read for a peer takes one more step. On a slow disk each liar can put one read ahead of a correct peer's. One read that hangs for five minutes now stops a node that could still have voted.
Firmware from before this fix takes the node's word for silence, and leaves when its own time is up. The simulator still writes and reads pieces at once, so only the tests above and real nodes run the new jobs.

`tidewatch_disk_free_bytes` can be 2 s old, and stands still while the scrub's read hangs. A node that is paused in the middle of a turn for over 5 s refuses clients until that turn has ended.
