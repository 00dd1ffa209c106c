# G34. A receipt for each reading costs an interval's saving, and stalled on very slow disks

Status: partly fixed.

## How it showed

Both came in with [K4's fix](bug-k4-covered-readings.md), which has the measurements.

- If every node took over about 1.4 s for old receipts, the gauge settled none of them. The readings were logged, but stayed in the spool until it was full. With an interval, `01c2cc0` needed no old receipts.
- A reading with an interval took 1,300 bytes, where the aim is 250.

## The cause

Only its own receipt settles a reading. So each one costs a path, and with an interval most receipts come from the nodes' disks.
Both the gauge and the node gave a disk a fixed time, and a search ends with its request. So a slower disk gave no receipt, however often it was asked.

## The fix

The stall is gone. Each node that is left while it says that it is searching doubles the time for the next, and each prompt old receipt halves it. The gauge then sends an elective option, for which a node gives its disk 5 s.
That is as long as a node gives a disk before it takes it to hang. Other clients keep their 1.5 s. New readings no longer wait behind a request for a number that is known to be logged.

Logged readings in the spool no longer hold new ones back after a restart. A gauge cannot tell a node that searches its disk from one that drops its readings, so it went round about fourteen nodes before it waited for a disk,
and did so for each datagram of the spool. That took 10 s each time. A backlog now begins with its last entry alone, and the node's challenge says which others it lacks.
And while the gauge looks for a node, new readings go along with any request for a number from before its start.

## The test

`nodes_that_all_take_their_whole_wait_for_old_receipts_settle_an_interval`, in `crates/firmware/tests/firmware/link.rs`, was an expected failure. `however_slow_all_disks_are_a_gauge_keeps_up` goes up to 4.9 s.
`after_a_restart_new_readings_do_not_wait_for_slow_disks` was an expected failure too, and `no_spool_of_logged_readings_holds_new_ones_back_while_disks_are_slow` has spools of 1 to 100.
The node's half is `the_disk_has_5_s_for_an_old_receipt_if_the_gauge_asks`.

## Attempts to break it

With 20% loss and disks of 3 s, the first form fell behind, since a receipt that is lost takes the disk's time again. Each receipt now renews the time for the others.
Six seeds with an interval then settled 132 to 158 of 170 readings at 3 and 4.9 s, where prompt disks had 145. Without an interval, as few as 92 were settled at 4.9 s, though the scripted nodes keep no receipt in memory, which real ones do.

A second reader (a model) slowed every read of four real nodes, and started `gauge.c` on 30 readings that only their disks had. A real disk serves one search at a time, where the scripted ones serve all at once.

| Each read | A lone receipt | First settled after | Settled |
|--:|--:|--:|---|
| 50 ms | 0.9 s | 0.9 s | all in 7 s |
| 200 ms | 1.6 s | 34 s | all in 68 s |
| 400 ms | 3.2 s | 53 s | 15 in 150 s |

So the stall is gone on real nodes too, but a gauge does not keep up with disks that slow, as it does in the scripted test. The test that was an expected failure is unchanged but for its name.

The limit of 0.3 s for one read, which [kept old receipts from gauges over HTTP](bug-o9-old-receipts-on-slow-disks.md), is not the cause. A request over CoAP asks for one receipt, and always had its whole wait.
A like trial, in a log of 20,030 entries, gave the same times before and after that was fixed. At 200 ms a read, the first of 30 readings was settled after 33 and 32 s, and the last after 41 and 40 s. At 400 ms the first took 41 s both times, and the last 57 and 58 s.

## What it cost

After slow disks or an outage, a liar can hold an old receipt for over 5 s, where it had 1.5 s, and for longer while it gives others, until it has needed 64 repeats too many. Nodes that are not upgraded ignore the option.
Readings are reported in order, so a new one that is in the log is called saved only once the disks have given the older receipts.

## What is left

The aim of 250 bytes could not be met with the log of that time. After an interval, the gauge must tell a log that holds its reading N from one that holds a rival N of an earlier life, which a liar handed in. All its later readings can be the same in both,
so no chain of hashes in them helps. Only the path from that leaf to a sealed root differs, and in a busy valley two readings of one gauge share none of its twelve lowest hashes, which take 384 bytes.
It would take a log that seals a hash of each sensor's own entries. [The sealed chain](../decisions/one-proof-for-many-readings.md) has since brought that, and says what is still missed.
